package dev.firth.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.flush.Backlog;
import dev.firth.cluster.flush.LogFlushWriter;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.runtime.Timing;
import dev.firth.tables.BucketLogs;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Commits a table's rows from a sealed log. Any number of nodes may do so at once, including the
 * log's own writer. A commit must continue the head's offsets exactly, so each row is committed
 * once.
 */
final class Rescue {

  /**
   * A rescue up to its commit.
   *
   * @param head nothing if the table has been dropped
   * @param flushes the rows that the head lacks, of the table's parts up to {@code lastSlot}
   */
  record Begun(Optional<StreamTable> head, long lastSlot, CompletableFuture<List<Flush>> flushes) {}

  /**
   * What the buckets' records add to a sealed log's rows.
   *
   * @param ends of the buckets, through a time at which none had changed hands
   * @param earlier the offsets up to which other logs hold rows that may come before these
   */
  record Records(BucketLogs.Ends ends, List<BucketLogs.End> earlier) {}

  /** A log's rows of a table whose head has been awaited since some time, so may lack them. */
  private record Unjudged(long askedMs, long lastLoggedWallMs) {}

  private final Context context;
  private final PieceWriter writer;
  private final Backlog backlog;

  /** By incarnation and table, when the oldest row that the head lacked was logged. */
  private final Map<String, Map<TableRef, Long>> oldestWallMs = new HashMap<>();

  private final Map<Map.Entry<String, TableRef>, Unjudged> unjudged = new HashMap<>();

  Rescue(Context context, Backlog backlog, PieceWriter writer) {
    this.context = context;
    this.backlog = backlog;
    this.writer = writer;
  }

  /**
   * Answers once the head has been read. It writes files but changes no table, so the log need not
   * be sealed yet.
   */
  CompletableFuture<Begun> begin(DeadLog log, TableRef table, List<Part> parts) {
    Map.Entry<String, TableRef> key = Map.entry(log.incarnation(), table);
    if (!parts.isEmpty()) {
      unjudged.putIfAbsent(
          key, new Unjudged(context.loop().nowMs(), parts.getLast().loggedWallMs()));
    }
    return context
        .streams()
        .load(table)
        .thenApply(
            head -> {
              unjudged.remove(key);
              return begin(log, head, parts);
            });
  }

  /** Answers with a head that covers the parts, or with nothing if the table has been dropped. */
  CompletableFuture<Optional<StreamTable>> finish(
      DeadLog log, List<Part> parts, Begun begun, Records records) {
    if (begun.head().isEmpty()) {
      return completedFuture(begun.head());
    }
    StreamTable head = begun.head().get();
    return writer
        .write(head, log, pieces(head, parts, begun.lastSlot()))
        .thenCombine(
            begun.flushes(), (more, first) -> Stream.concat(first.stream(), more.stream()).toList())
        .thenCompose(
            flushes ->
                flushes.isEmpty()
                    ? completedFuture(begun.head())
                    : offer(head, log, flushes, records)
                        .thenApply(
                            next -> {
                              backlog.rescued();
                              return next;
                            })
                        .thenCompose(next -> finish(log, parts, begin(log, next, parts), records)));
  }

  /** Fails if a rescue of the table would fail whatever its log holds. */
  CompletableFuture<Void> requirePossible(TableRef table) {
    return context
        .streams()
        .load(table)
        .thenAccept(head -> head.ifPresent(_ -> backlog.unwritable().requireWritable(table)));
  }

  /** The age of the oldest row that is still to be rescued, or 0. */
  long oldestInvisibleMs() {
    long nowMs = context.loop().wallMs();
    return Stream.concat(
            oldestWallMs.values().stream().flatMap(tables -> tables.values().stream()),
            unjudged.values().stream()
                .filter(rows -> context.loop().nowMs() - rows.askedMs() > Timing.TAKEOVER_MS)
                .map(Unjudged::lastLoggedWallMs))
        .reduce(0L, (most, loggedMs) -> Math.max(most, nowMs - loggedMs));
  }

  void recovered(String incarnation, TableRef table) {
    unjudged.remove(Map.entry(incarnation, table));
    Long loggedMs = oldestWallMs.getOrDefault(incarnation, new HashMap<>()).remove(table);
    if (loggedMs != null) {
      context.counters().visibleTimes().observe(context.loop().wallMs() - loggedMs);
    }
  }

  void forgetExcept(List<String> incarnations) {
    oldestWallMs.keySet().retainAll(incarnations);
    unjudged.keySet().removeIf(key -> !incarnations.contains(key.getKey()));
  }

  private Begun begin(DeadLog log, Optional<StreamTable> found, List<Part> parts) {
    long lastSlot = parts.isEmpty() ? -1 : parts.getLast().slot();
    if (found.isEmpty()) {
      return new Begun(found, lastSlot, completedFuture(List.of()));
    }
    StreamTable head = found.get();
    List<List<Part>> pieces = pieces(head, parts, -1);
    if (pieces.isEmpty()) {
      recovered(log.incarnation(), head.ref());
    } else {
      oldestWallMs
          .computeIfAbsent(log.incarnation(), _ -> new HashMap<>())
          .put(head.ref(), pieces.getFirst().getFirst().loggedWallMs());
    }
    return new Begun(found, lastSlot, writer.write(head, log, pieces));
  }

  /** Offers the flushes until the head holds them, or has taken some of their rows from others. */
  private CompletableFuture<Optional<StreamTable>> offer(
      StreamTable head, DeadLog log, List<Flush> flushes, Records records) {
    boolean followsOthers =
        records.earlier().stream().anyMatch(end -> head.committed(end.bucket()) < end.offset());
    return context
        .streams()
        .rescue(head.ref(), flushes, log.incarnation(), records.ends())
        .thenCompose(
            next -> {
              List<Long> offsets = next.map(StreamTable::committed).orElse(null);
              if (offsets == null
                  || flushes.stream().allMatch(flush -> flush.isBelow(offsets))
                  || flushes.stream().anyMatch(flush -> flush.isSplitBy(offsets))) {
                return completedFuture(next);
              } else if (!followsOthers && offsets.equals(head.committed())) {
                throw new IllegalStateException(
                    "The log's rows of " + head.ref() + " do not continue " + head.committed());
              }
              CompletableFuture<Void> later = new CompletableFuture<>();
              context.life().after(Timing.TRIP_MS, () -> later.complete(null));
              return later.thenCompose(_ -> offer(next.orElseThrow(), log, flushes, records));
            });
  }

  /** Groups the parts after a slot that hold uncommitted rows into flushes of a bounded size. */
  private List<List<Part>> pieces(StreamTable head, List<Part> parts, long afterSlot) {
    List<List<Part>> pieces = new ArrayList<>();
    for (List<Part> run : LogFlushWriter.runsFrom(parts, head.committed())) {
      long room = 0;
      for (Part part : run.stream().filter(it -> it.slot() > afterSlot).toList()) {
        if (room <= 0) {
          pieces.add(new ArrayList<>());
          room = writer.pieceBytes();
        }
        pieces.getLast().add(part);
        room -= part.length();
      }
    }
    return pieces;
  }
}
