package dev.firth.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks overdue and failed puts, to tell whether this node cannot write some kind of object. If
 * its link is merely full, or one of the store's machines has stalled, other puts of that kind
 * still land. Keys are of one kind when they have the same first folder and extension.
 */
public final class StuckPuts {
  /**
   * A kind of put of which none lands.
   *
   * @param key the first that got stuck
   * @param sinceMs when that was noticed, which takes longer the larger it is
   * @param keys how many of its kind are stuck. A large one may have been sent before the last that
   *     landed.
   */
  public record Stuck(String key, long sentMs, long sinceMs, int keys) {}

  private record Put(String key, long sentMs, long sinceMs, long notedMs, boolean failed) {}

  /**
   * Longer than any put is tried. A name with a dot in it is a kind of its own, so there are many.
   */
  private static final long LANDED_KEPT_MS = 120_000;

  private final Loop loop;
  private final Map<String, Put> troubled = new LinkedHashMap<>();

  /** The keys of those that have failed. They are few, even when thousands are overdue. */
  private final Set<String> failedKeys = new HashSet<>();

  /** For each kind, when the latest put that has landed was sent. */
  private final Map<String, Long> landedSentMs = new HashMap<>();

  /** For some prefixes, a time before which the puts that were sent are left out. */
  private final Map<String, Long> excusedBeforeMs = new HashMap<>();

  StuckPuts(Loop loop) {
    this.loop = loop;
  }

  /** Forgets the puts that have failed, and have not been tried again for so long. */
  public void forgetFailedAfter(long ms) {
    troubled.values().removeIf(put -> put.failed() && loop.nowMs() - put.notedMs() > ms);
    failedKeys.retainAll(troubled.keySet());
    landedSentMs.values().removeIf(sentMs -> loop.nowMs() - sentMs > LANDED_KEPT_MS);
  }

  /** Leaves out the puts under a prefix, as no node's would land. */
  public void excuse(String prefix) {
    excusedBeforeMs.put(prefix, Long.MAX_VALUE);
    troubled.keySet().removeIf(key -> key.startsWith(prefix));
  }

  /** Whether a put under this key would now be left out. */
  public boolean excuses(String key) {
    return excused(key, loop.nowMs());
  }

  /** The puts that are sent from now on count again. */
  public void stopExcusing(String prefix) {
    excusedBeforeMs.put(prefix, loop.nowMs());
  }

  /** All puts count again, also those that were sent meanwhile. */
  public void withdrawExcuse(String prefix) {
    excusedBeforeMs.remove(prefix);
  }

  /** The keys under a prefix whose puts have been overdue or failing for so long. */
  public List<String> overdueFor(long ms, String prefix) {
    return troubled.values().stream()
        .filter(put -> loop.nowMs() - put.sinceMs() >= ms && put.key().startsWith(prefix))
        .map(Put::key)
        .toList();
  }

  /** Whether a put under a prefix is overdue, and is still being tried. */
  public boolean stillTrying(String prefix) {
    return troubled.values().stream()
        .anyMatch(put -> !put.failed() && put.key().startsWith(prefix));
  }

  /** For how long the oldest put has been overdue, whatever became of others like it. */
  public long longestMs() {
    return troubled.values().stream().mapToLong(p -> loop.nowMs() - p.sinceMs()).max().orElse(0);
  }

  /** The put under a prefix that was first overdue after a time, whatever became of others. */
  public @Nullable Stuck firstOverdue(String prefix, long afterMs) {
    return troubled.values().stream()
        .filter(put -> put.key().startsWith(prefix) && put.sinceMs() > afterMs)
        .min(Comparator.comparingLong(Put::sinceMs))
        .map(put -> new Stuck(put.key(), put.sentMs(), put.sinceMs(), 1))
        .orElse(null);
  }

  /** Only trouble that began after a time counts, so that older trouble cannot hide it. */
  public List<Stuck> kinds(long afterMs) {
    return troubled.values().stream()
        .filter(put -> unmatched(put) && put.sinceMs() > afterMs)
        .collect(groupingBy(put -> kind(put.key()), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(
            puts ->
                new Stuck(
                    puts.getFirst().key(),
                    puts.getFirst().sentMs(),
                    puts.getFirst().sinceMs(),
                    count(kind(puts.getFirst().key()), afterMs)))
        .toList();
  }

  /**
   * Follows a put that is sent now. The answer is to be run whenever it is overdue.
   *
   * @param landed whether the put itself reached the store, if it ends well. A read may end it too.
   */
  Runnable follow(String key, CompletableFuture<?> put, BooleanSupplier landed) {
    long sentMs = loop.nowMs();
    Futures.on(
        put,
        _ -> {
          if (landed.getAsBoolean()) {
            troubled.remove(key);
            landedSentMs.merge(kind(key), sentMs, Math::max);
          } else {
            note(key, sentMs, true);
          }
        },
        _ -> note(key, sentMs, true));
    return () -> note(key, sentMs, put.isDone());
  }

  private boolean excused(String key, long sentMs) {
    return excusedBeforeMs.entrySet().stream()
        .anyMatch(excuse -> sentMs < excuse.getValue() && key.startsWith(excuse.getKey()));
  }

  private void note(String key, long sentMs, boolean failed) {
    if (excused(key, sentMs)) {
      return;
    }
    long nowMs = loop.nowMs();
    long sinceMs = troubled.get(key) instanceof Put known ? known.sinceMs() : failingSinceMs(key);
    troubled.put(key, new Put(key, sentMs, sinceMs, nowMs, failed));
    if (failed) {
      failedKeys.add(key);
    }
  }

  /** Work that fails is tried again under a new key, so a failure passes its age on to the next. */
  private long failingSinceMs(String key) {
    return failedKeys.stream()
        .flatMap(failed -> Stream.ofNullable(troubled.get(failed)))
        .filter(put -> put.failed() && unmatched(put) && kind(put.key()).equals(kind(key)))
        .mapToLong(Put::sinceMs)
        .reduce(loop.nowMs(), Math::min);
  }

  private int count(String kind, long afterMs) {
    return (int)
        troubled.values().stream()
            .filter(put -> put.sinceMs() > afterMs && kind(put.key()).equals(kind))
            .count();
  }

  private boolean unmatched(Put put) {
    return put.sentMs() > landedSentMs.getOrDefault(kind(put.key()), Long.MIN_VALUE);
  }

  private static String kind(String key) {
    int dot = key.lastIndexOf('.');
    String folder = key.substring(0, key.indexOf('/') + 1);
    return dot > key.lastIndexOf('/') ? folder + key.substring(dot) : folder;
  }
}
