package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.wire.ProducerIds;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One search for the batches of {@link BucketIds#lastDigests}. */
final class UnansweredBatches {
  private final IdKey batches;
  private final IdKey resumptions;
  private final Function<IdKey, CompletableFuture<Long>> highestUpTo;
  private final NavigableSet<Long> found = new TreeSet<>();

  /** {@code highestUpTo} gives a writer's highest number up to a key's own, or else 0. */
  UnansweredBatches(String id, Function<IdKey, CompletableFuture<Long>> highestUpTo) {
    this.batches = IdKey.of(id);
    this.resumptions = IdKey.of(ProducerIds.resumptionId(id));
    this.highestUpTo = highestUpTo;
  }

  CompletableFuture<List<IdKey>> find() {
    return addConnections(Long.MAX_VALUE, ProducerIds.EARLIER_CONNECTIONS)
        .thenApply(_ -> found.reversed().stream().map(number -> at(batches, number)).toList());
  }

  private CompletableFuture<Void> addConnections(long upTo, int earlier) {
    return addBatches(upTo, ProducerIds.MOST_UNANSWERED)
        .thenCompose(_ -> highestUpTo.apply(at(resumptions, upTo)))
        .thenCompose(
            resumed ->
                earlier > 0 && isInLastEpoch(resumed)
                    ? addConnections(resumed - 1, earlier - 1)
                    : Futures.done());
  }

  private boolean isInLastEpoch(long number) {
    return number != 0
        && !found.isEmpty()
        && ProducerIds.epoch(number) == ProducerIds.epoch(found.last());
  }

  private CompletableFuture<Void> addBatches(long upTo, int count) {
    return highestUpTo
        .apply(at(batches, upTo))
        .thenCompose(
            number -> {
              if (number != 0) {
                found.add(number);
              }
              return number == 0 || count == 1 ? Futures.done() : addBatches(number - 1, count - 1);
            });
  }

  private static IdKey at(IdKey writer, long number) {
    return new IdKey(writer.high(), writer.low(), number);
  }
}
