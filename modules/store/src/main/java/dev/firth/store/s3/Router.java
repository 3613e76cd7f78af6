package dev.firth.store.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Json;
import dev.firth.store.StoreException;
import dev.firth.store.http.Reply;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * Learns from replies what the store is. A request goes to the configured endpoint, unless the
 * store offers a {@link Layout}. A layout only saves a hop: any process answers for any key.
 */
final class Router {
  private static final long PATIENCE_MS = 5_000;

  private final URI origin;
  private final S3Caller caller;
  private final AtomicBoolean asked = new AtomicBoolean();
  private volatile Layout layout;
  private volatile boolean heard;
  private volatile boolean padded;
  private volatile CompletableFuture<?> learning = completedFuture(null);
  private @Nullable CompletableFuture<Reply> probe;

  Router(URI origin, S3Caller caller) {
    this.origin = origin;
    this.caller = caller;
    this.layout = new Layout(List.of(origin), Pattern.compile(""));
  }

  Layout layout() {
    return layout;
  }

  /**
   * Whether puts need {@link Padding}. That takes a reply from the store, so if none has come yet,
   * this sends a request that changes nothing. It also waits for a layout that is on its way, or a
   * new client's first puts would all pass through one process.
   */
  CompletableFuture<Boolean> padded(String key, Supplier<S3Request> harmless) {
    if (heard) {
      return learning.thenApply(_ -> padded);
    }
    return probe(key, harmless)
        .thenCompose(
            reply -> {
              if (!heard) {
                throw new StoreException("HTTP " + reply.status(), true);
              }
              return learning.thenApply(_ -> padded);
            });
  }

  /** Puts that start together share one probe, as a store may throttle a burst of them. */
  private synchronized CompletableFuture<Reply> probe(String key, Supplier<S3Request> harmless) {
    if (probe == null || probe.isDone()) {
      probe = send(key, harmless.get(), PATIENCE_MS);
    }
    return probe;
  }

  /** Sends a request that concerns this key, or keys that start with it. */
  CompletableFuture<Reply> send(String key, S3Request request, long patienceMs) {
    Layout known = layout;
    URI endpoint = known.endpoints().get(known.holder(key));
    return caller
        .send(endpoint, request, patienceMs)
        .thenApply(
            reply -> {
              if (reply.headers().contains(Layout.HEADER) && asked.compareAndSet(false, true)) {
                learning = learn();
              }
              recognise(reply);
              return reply;
            });
  }

  /**
   * A proxy may make up a 429 or a server error, which then says nothing of the store. A store that
   * is starting offers its layout with a 503, so the first telling reply may come from any process.
   */
  private void recognise(Reply reply) {
    if (!padded && reply.isMinio()) {
      padded = true;
    }
    if (reply.status() < 500 && reply.status() != 429) {
      heard = true;
    }
  }

  /** Never fails: the next reply asks again. */
  private CompletableFuture<?> learn() {
    return caller
        .send(origin, new S3Request(SdkHttpMethod.GET, Layout.PATH), PATIENCE_MS)
        .thenAccept(
            reply -> {
              Outcomes.requireSuccess(reply);
              Layout offered = Json.read(reply.body(), Layout.class);
              // A store must not talk its client out of TLS.
              if (offered.endpoints().stream()
                  .allMatch(e -> origin.getScheme().equals(e.getScheme()))) {
                caller.shareConnectionsAmong(offered.endpoints().size());
                layout = offered;
              }
            })
        .exceptionally(
            _ -> {
              asked.set(false);
              return null;
            });
  }
}
