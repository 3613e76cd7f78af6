package dev.firth.importworker.input;

import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Blocking access by {@code s3://} URI to any bucket, with retries. Safe for any thread. */
public final class ObjectStores {
  public static final String SCHEME = "s3://";

  private static final Duration OUTAGE = Duration.ofMinutes(2);
  private static final long FIRST_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 5_000;

  /** The stores of some buckets, and what to tell a user if one refuses a request for good. */
  private record Buckets(Function<String, Store> connect, Map<String, Store> open, String advice) {
    Store of(String uri) {
      return open.computeIfAbsent(bucket(uri), connect);
    }
  }

  private final Buckets inputs;
  private final Buckets outputs;

  /** For inputs that lie in the cluster's store. */
  public ObjectStores(Function<String, Store> connect) {
    this(connect, connect);
  }

  /**
   * Each function is called once for a bucket, and gives a store whose root is that bucket.
   *
   * @param inputs for what is read
   * @param outputs for what is written
   */
  public ObjectStores(Function<String, Store> inputs, Function<String, Store> outputs) {
    this.inputs =
        new Buckets(
            inputs,
            new ConcurrentHashMap<>(),
            " (for inputs in another region or store, give --input-region, --input-endpoint or"
                + " --input-profile)");
    this.outputs = new Buckets(outputs, new ConcurrentHashMap<>(), "");
  }

  /**
   * Writes under a name that is never used twice. The body stays the caller's. The put is
   * conditional, since a try that landed late could change the ETag that a node has noted.
   */
  public void put(String uri, ByteBuf body) throws IOException {
    call(
        outputs,
        uri,
        (store, key) ->
            store
                .putIf(key, null, body)
                .thenAccept(
                    result -> {
                      if (result instanceof PutResult.Unknown unknown) {
                        throw unknown.asFailure();
                      }
                    }));
  }

  byte[] read(String uri, long offset, int length) throws IOException {
    Optional<Blob> found = call(inputs, uri, (store, key) -> store.getRange(key, offset, length));
    return found.orElseThrow(() -> new NoSuchFileException(uri)).bytes();
  }

  /** The object with exactly this URI. */
  Optional<InputFile> find(String uri) throws IOException {
    return page(uri, "").stream().findFirst().filter(file -> file.uri().equals(uri));
  }

  /** The first objects whose URIs start so, or none if the store refuses to list them. */
  List<InputFile> firstIfAllowed(String prefix) throws IOException {
    try {
      return page(prefix, "");
    } catch (IOException e) {
      if (e.getCause() != null
          && Futures.cause(e.getCause()) instanceof StoreException refusal
          && !refusal.retry()) {
        return List.of();
      }
      throw e;
    }
  }

  /** Every object whose URI starts so, in order. */
  List<InputFile> list(String prefix) throws IOException {
    List<InputFile> page = page(prefix, "");
    List<InputFile> all = new ArrayList<>(page);
    while (page.size() == Store.PAGE) {
      page = page(prefix, key(page.getLast().uri()));
      all.addAll(page);
    }
    return all;
  }

  private List<InputFile> page(String prefix, String after) throws IOException {
    List<Listed> page = call(inputs, prefix, (store, key) -> store.list(key, after));
    String root = SCHEME + bucket(prefix) + "/";
    return page.stream()
        .map(o -> new InputFile(root + o.key(), o.size(), o.modifiedMs(), o.etag()))
        .toList();
  }

  private <T> T call(
      Buckets buckets, String uri, BiFunction<Store, String, CompletableFuture<T>> request)
      throws IOException {
    Store store = buckets.of(uri);
    long startNanos = System.nanoTime();
    try {
      for (int tried = 1; ; tried++) {
        // The last try begins after the longest outage has ended.
        boolean last = System.nanoTime() - startNanos > OUTAGE.toNanos();
        try {
          return request.apply(store, key(uri)).get();
        } catch (ExecutionException e) {
          Throwable cause = Futures.cause(e);
          if (last || !(cause instanceof StoreException failure && failure.retry())) {
            throw new IOException(
                "The store failed on "
                    + uri
                    + ": "
                    + cause.getMessage()
                    + (last ? "" : buckets.advice()),
                e);
          }
        }
        long ceilingMs = Math.min(MAX_BACKOFF_MS, FIRST_BACKOFF_MS << Math.min(tried, Byte.SIZE));
        Thread.sleep(ThreadLocalRandom.current().nextLong(ceilingMs));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Stopped while waiting for " + uri);
    }
  }

  private static String bucket(String uri) {
    return uri.substring(SCHEME.length()).split("/", 2)[0];
  }

  private static String key(String uri) {
    return uri.substring(Math.min(uri.length(), SCHEME.length() + bucket(uri).length() + 1));
  }
}
