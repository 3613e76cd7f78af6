package dev.firth.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lets many callers share reads, while each still gets one that began after its call. At most one
 * read of a key runs at a time; those who call meanwhile share the next.
 */
public final class SharedReads<K, V> {
  private final Function<K, CompletableFuture<V>> source;
  private final Map<K, List<CompletableFuture<V>>> waitingForNext = new HashMap<>();

  public SharedReads(Function<K, CompletableFuture<V>> source) {
    this.source = source;
  }

  /** Callers of one key are answered in the order that they called. */
  public CompletableFuture<V> read(K key) {
    CompletableFuture<V> result = new CompletableFuture<>();
    List<CompletableFuture<V>> waiting = waitingForNext.get(key);
    if (waiting == null) {
      start(key, List.of(result));
    } else {
      waiting.add(result);
    }
    return result;
  }

  private void start(K key, List<CompletableFuture<V>> callers) {
    List<CompletableFuture<V>> next = new ArrayList<>();
    waitingForNext.put(key, next);
    CompletableFuture<V> read = Futures.done().thenCompose(_ -> source.apply(key));
    Runnable finish =
        () -> {
          callers.forEach(caller -> Futures.pipe(read, caller));
          waitingForNext.remove(key);
          if (!next.isEmpty()) {
            start(key, next);
          }
        };
    Futures.on(read, _ -> finish.run(), _ -> finish.run());
  }
}
