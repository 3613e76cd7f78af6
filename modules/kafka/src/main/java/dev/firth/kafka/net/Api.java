package dev.firth.kafka.net;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** One of Kafka's request types, with the versions of it that are served and their handler. */
public record Api<Q extends ApiMessage>(
    ApiKeys key, int minVersion, int maxVersion, Class<Q> type, Handler<Q> handler) {

  /** Answers one type of request. */
  public interface Handler<Q> {
    /**
     * Called on the connection's thread, in the order of arrival, without waiting for earlier
     * answers. It must not block. The request lies on the heap and stays valid. Any thread may
     * complete the answer. A failure closes the connection, so errors that clients should see go
     * into the answer.
     */
    CompletableFuture<? extends ApiMessage> handle(Q request, Call call);
  }

  boolean serves(int version) {
    return version >= minVersion && version <= maxVersion;
  }

  CompletableFuture<? extends ApiMessage> handle(ApiMessage request, Call call) {
    return handler.handle(type.cast(request), call);
  }
}
