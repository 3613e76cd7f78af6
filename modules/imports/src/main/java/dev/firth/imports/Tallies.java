package dev.firth.imports;

import dev.firth.imports.Tally.Count;
import dev.firth.runtime.Futures;
import dev.firth.runtime.SharedReads;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps count of imports' parts. Every worker asks for the status, so callers share a listing, and
 * only the records that are new since the last one are read.
 */
final class Tallies {
  /** About 10 MB, or ten imports of the largest size. */
  private static final int REMEMBERED_PARTS = 100_000;

  private final Records records;
  private final SharedReads<String, SortedMap<Integer, Count>> scans =
      new SharedReads<>(this::scan);

  /** By their plans' nonces, the least recently used first. */
  private final SequencedMap<String, Map<Integer, Count>> last = new LinkedHashMap<>();

  private int rememberedParts;

  Tallies(Records records) {
    this.records = records;
  }

  /** Counts every part whose record was created before this call. */
  CompletableFuture<Tally> of(Plan plan) {
    return scans.read(plan.nonce()).thenApply(parts -> new Tally(plan, parts));
  }

  private CompletableFuture<SortedMap<Integer, Count>> scan(String nonce) {
    Map<Integer, Count> before = last.getOrDefault(nonce, Map.of());
    SortedMap<Integer, Count> parts = new TreeMap<>();
    return records
        .listParts(nonce)
        .thenCompose(
            listed ->
                Futures.each(
                    listed.entrySet(),
                    one -> {
                      if (before.get(one.getKey()) instanceof Count known
                          && known.isOf(one.getValue())) {
                        parts.put(one.getKey(), known);
                        return Futures.done();
                      }
                      return records
                          .part(one.getValue())
                          .thenAccept(
                              read -> parts.put(one.getKey(), Count.of(one.getValue(), read)));
                    }))
        .thenApply(_ -> remember(nonce, parts));
  }

  private SortedMap<Integer, Count> remember(String nonce, SortedMap<Integer, Count> parts) {
    if (last.remove(nonce) instanceof Map<Integer, Count> replaced) {
      rememberedParts -= replaced.size();
    }
    if (!parts.isEmpty()) {
      last.put(nonce, parts);
      rememberedParts += parts.size();
    }
    while (rememberedParts > REMEMBERED_PARTS) {
      rememberedParts -= last.pollFirstEntry().getValue().size();
    }
    return parts;
  }
}
