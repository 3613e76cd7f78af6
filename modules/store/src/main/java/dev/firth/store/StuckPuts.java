package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The kinds of put that are not landing: one is overdue or has failed, and none like it has been
 * answered since. On a link that is merely full, some always are. Keys are alike when their first
 * folder and their extension are.
 */
public final class StuckPuts {
  /** The latest put of a kind that has been stuck since the given time. */
  public record Stuck(String key, long sinceMs) {}

  private record Entry(Stuck stuck, CompletableFuture<?> put, long notedMs) {}

  private final Loop loop;
  private final Map<String, Entry> kinds = new LinkedHashMap<>();

  StuckPuts(Loop loop) {
    this.loop = loop;
  }

  /** A put that has failed, and has not been tried again for the given time, is forgotten. */
  public List<Stuck> all(long givenUpMs) {
    kinds.values().removeIf(e -> e.put().isDone() && loop.nowMs() - e.notedMs() > givenUpMs);
    return kinds.values().stream().map(Entry::stuck).toList();
  }

  void follow(String key, CompletableFuture<?> put) {
    Futures.on(put, _ -> answered(key), _ -> troubled(key, put));
  }

  /** Notes a put that is overdue or has failed. */
  void troubled(String key, CompletableFuture<?> put) {
    long nowMs = loop.nowMs();
    long sinceMs = kinds.get(kind(key)) instanceof Entry known ? known.stuck().sinceMs() : nowMs;
    kinds.put(kind(key), new Entry(new Stuck(key, sinceMs), put, nowMs));
  }

  private void answered(String key) {
    if (!kinds.isEmpty()) {
      kinds.remove(kind(key));
    }
  }

  private static String kind(String key) {
    int dot = key.lastIndexOf('.');
    String folder = key.substring(0, key.indexOf('/') + 1);
    return dot > key.lastIndexOf('/') ? folder + key.substring(dot) : folder;
  }
}
