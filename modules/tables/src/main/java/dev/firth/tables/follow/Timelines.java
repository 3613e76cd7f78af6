package dev.firth.tables.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.tables.Head;
import dev.firth.tables.StreamTable;
import dev.firth.tables.head.Heads;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads tables' timelines, and keeps the latest of each for a while. Used on the loop. */
final class Timelines {
  private final Loop loop;
  private final Heads heads;
  private final Cache<TableRef, Known> latest;

  /** Callers that have read the same head share one timeline. */
  private final Map<HeadId, CompletableFuture<Known>> building = new HashMap<>();

  private record HeadId(TableRef table, long counter) {}

  private static final class Known {
    final long counter;
    final long definition;
    final Timeline timeline;

    /** When the last read of the head began that showed nothing later. */
    long confirmedMs = Long.MIN_VALUE;

    CompletableFuture<?> renewal = Futures.done();

    Known(long counter, long definition, Timeline timeline) {
      this.counter = counter;
      this.definition = definition;
      this.timeline = timeline;
    }
  }

  Timelines(Loop loop, Heads heads, long memoryBytes) {
    this.loop = loop;
    this.heads = heads;
    this.latest = new Cache<>(loop, memoryBytes, known -> known.timeline.memoryBytes());
  }

  /** By a head that is read after this call. */
  CompletableFuture<Timeline> load(TableRef table) {
    long startMs = loop.nowMs();
    return heads
        .head(table.name())
        .thenCompose(head -> atLeast(table, head))
        .thenApply(
            known -> {
              known.confirmedMs = Math.max(known.confirmedMs, startMs);
              return known.timeline;
            });
  }

  /**
   * The timeline, if a head has shown it within so long, and this node knows of no later schema and
   * no drop. It is renewed from half that age on, so that a steady follower never waits for it.
   */
  Optional<Timeline> recent(TableRef table, long withinMs) {
    Known known = latest.ready(table);
    Optional<Long> definition =
        heads.cached(table.name()).head().visible(table.uuid()).map(Head.Table::definition);
    if (known == null
        || known.confirmedMs <= loop.nowMs() - withinMs
        || !definition.equals(Optional.of(known.definition))) {
      return Optional.empty();
    }
    if (known.confirmedMs < loop.nowMs() - withinMs / 2 && known.renewal.isDone()) {
      known.renewal = load(table);
    }
    return Optional.of(known.timeline);
  }

  Cache<?, ?> cache() {
    return latest;
  }

  private CompletableFuture<Known> atLeast(TableRef table, Head head) {
    if (latest.ready(table) instanceof Known known && known.counter >= head.counter()) {
      return latest.find(table).orElseThrow();
    }
    HeadId id = new HeadId(table, head.counter());
    return building
        .computeIfAbsent(id, _ -> build(table, head))
        .whenComplete((_, _) -> building.remove(id));
  }

  private CompletableFuture<Known> build(TableRef ref, Head head) {
    Head.Table table = head.visible(ref.uuid()).orElse(null);
    if (table == null) {
      return failedFuture(new FirthException(ErrorCode.STALE_TABLE, ref + " has been dropped"));
    }
    Timeline earlier = latest.ready(ref) instanceof Known known ? known.timeline : null;
    return Futures.both(
            heads.definition(ref.name(), table, heads.forReaders()),
            heads.checkpoint(ref.name(), table, heads.forReaders()),
            (definition, checkpoint) ->
                loop.serve(
                    () ->
                        new Timeline(
                            StreamTable.of(definition, table.progress()),
                            checkpoint.append(table.history().tail()),
                            earlier)))
        .thenCompose(
            timeline -> keep(ref, new Known(head.counter(), table.definition(), timeline)));
  }

  private CompletableFuture<Known> keep(TableRef table, Known built) {
    if (latest.ready(table) instanceof Known known && known.counter < built.counter) {
      latest.remove(table);
    }
    return latest.get(table, () -> completedFuture(built));
  }
}
