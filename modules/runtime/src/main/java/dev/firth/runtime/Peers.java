package dev.firth.runtime;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Lease;
import dev.firth.wire.Request;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls to other nodes, each named by its HTTP URL. They only ever save time: a call may be lost,
 * delayed or delivered twice, and safety rests on the store alone. Used on the loop.
 */
public interface Peers {
  /**
   * Calls the handler that the other node registered with {@link #serve}. Fails with the handler's
   * {@link FirthException}, or with {@link ErrorCode#UNAVAILABLE} when there is no answer in time.
   */
  CompletableFuture<byte[]> call(String url, String operation, byte[] request, long timeoutMs);

  /**
   * As {@link #call}, on a connection apart, so that no other call queues behind its rows. The
   * request must stay valid until the call ends, and for as long as its lease is retained. It need
   * not be released.
   */
  default CompletableFuture<byte[]> callWithRows(
      String url, String operation, ByteBuf request, Lease lease, long timeoutMs) {
    return call(url, operation, ByteBufUtil.getBytes(request), timeoutMs);
  }

  /** As {@link #call}, on a connection apart, so that no write waits behind a reader's rows. */
  default CompletableFuture<byte[]> callForRows(
      String url, String operation, byte[] request, long timeoutMs) {
    return call(url, operation, request, timeoutMs);
  }

  /** Registers the handler of an operation, replacing any other. It runs on the loop. */
  void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler);

  /**
   * As {@link #serve}, for requests that are not worth copying: the handler retains one that it
   * needs after the call.
   */
  default void serveWithRows(
      String operation, Function<ByteBuf, CompletableFuture<byte[]>> handler) {
    serve(operation, request -> handler.apply(Unpooled.wrappedBuffer(request)));
  }

  /** As {@link #serve}, for a request and an answer in JSON. */
  default <A> void serveJson(
      String operation, Class<A> type, Function<A, CompletableFuture<?>> handler) {
    serve(operation, request -> handler.apply(Json.read(request, type)).thenApply(Json::write));
  }

  /** As {@link #serve}, for a message in JSON that has no answer. */
  default <A> void listen(String operation, Class<A> type, Consumer<A> handler) {
    serve(
        operation,
        request -> {
          handler.accept(Json.read(request, type));
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /**
   * Passes an ask or a detached share to a node that must not forward it again. Requests for one
   * node arrive in the order sent. The callback runs once, with {@link ErrorCode#UNAVAILABLE} if
   * the connection fails or the node is silent or cannot serve: see {@link dev.firth.wire.Silence}.
   */
  void forward(String url, Request request, Consumer<Answer> callback);

  /** Closes every connection to an address, so that the next request goes where it leads then. */
  default void hangUp(String url) {}

  /**
   * Whether a connection for shares is open, or opens within {@link #DIAL_TIMEOUT_MS}. An answered
   * call does not show that: calls have their own connection, which may outlive the node's ability
   * to take new ones.
   */
  default CompletableFuture<Boolean> canForward(String url) {
    return CompletableFuture.completedFuture(true);
  }

  /** The cause of a failed call when it is known that no node of this cluster listens there. */
  sealed class Refused extends Exception {
    private static final long serialVersionUID = 1L;

    public Refused() {
      this("the connection was refused");
    }

    private Refused(String message) {
      super(message, null, false, false);
    }
  }

  /** What listens there is a node of another store or release. */
  final class Stranger extends Refused {
    private static final long serialVersionUID = 1L;

    public Stranger() {
      super("it is a node of another store, or of another release");
    }
  }

  long FORWARD_TIMEOUT_MS = Timeouts.SILENT_MS;
  long DIAL_TIMEOUT_MS = 3_000;
}
