package dev.firth.importer.input;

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

  private static final int TRIES = 10;
  private static final long FIRST_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 5_000;

  private final Function<String, Store> connect;
  private final Map<String, Store> buckets = new ConcurrentHashMap<>();

  /** The function is called once for each bucket, and gives a store whose root is that bucket. */
  public ObjectStores(Function<String, Store> connect) {
    this.connect = connect;
  }

  /**
   * Writes under a name that is never used twice. The body stays the caller's. The put is
   * conditional, since a try that landed late could change the ETag that a node has noted.
   */
  public void put(String uri, ByteBuf body) throws IOException {
    call(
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
    Optional<Blob> found = call(uri, (store, key) -> store.getRange(key, offset, length));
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
    List<Listed> page = call(prefix, (store, key) -> store.list(key, after));
    String root = SCHEME + bucket(prefix) + "/";
    return page.stream()
        .map(o -> new InputFile(root + o.key(), o.size(), o.modifiedMs(), o.etag()))
        .toList();
  }

  private <T> T call(String uri, BiFunction<Store, String, CompletableFuture<T>> request)
      throws IOException {
    Store store = buckets.computeIfAbsent(bucket(uri), connect);
    try {
      for (int tried = 1; ; tried++) {
        try {
          return request.apply(store, key(uri)).get();
        } catch (ExecutionException e) {
          Throwable cause = Futures.cause(e);
          if (tried == TRIES || !(cause instanceof StoreException failure && failure.retry())) {
            throw new IOException("The store failed on " + uri + ": " + cause.getMessage(), e);
          }
        }
        long ceilingMs = Math.min(MAX_BACKOFF_MS, FIRST_BACKOFF_MS << tried);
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
