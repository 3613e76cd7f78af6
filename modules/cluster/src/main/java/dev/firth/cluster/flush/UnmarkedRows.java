package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One table's rows that are committed, but whose version the head's mark may not have reached. The
 * log keeps them, so that they are committed again if the store loses that version.
 */
public final class UnmarkedRows {
  /** By then the committer has raised the mark, and one read shows it. */
  private static final long WAIT_MS = 2 * Timing.TRIP_MS;

  private record Commit(List<Long> slots, long atMs) {}

  private final Context context;
  private final TableRef table;
  private final List<Commit> commits = new ArrayList<>();
  private boolean waiting;

  UnmarkedRows(Context context, TableRef table) {
    this.context = context;
    this.table = table;
  }

  /** Takes the slots of a flush that has just been committed, in order. */
  void add(List<Long> slots) {
    commits.add(new Commit(slots, context.loop().nowMs()));
    markSoon();
  }

  void clear() {
    commits.clear();
  }

  /** The segments that hold the rows, in order. */
  public Stream<Long> slots() {
    return commits.stream().flatMap(commit -> commit.slots().stream());
  }

  /** The first of {@link #slots}, or a number above all slots. */
  public long firstSlot() {
    return commits.isEmpty() ? Long.MAX_VALUE : commits.getFirst().slots().getFirst();
  }

  /** For how long the oldest has been committed, or 0. */
  public long ageMs() {
    return commits.isEmpty() ? 0 : context.loop().nowMs() - commits.getFirst().atMs();
  }

  /** Completes once the mark covers all the rows so far, and raises it if need be. */
  public CompletableFuture<Void> mark() {
    if (commits.isEmpty()) {
      return Futures.done();
    }
    Commit newest = commits.getLast();
    return context
        .streams()
        .marked(table)
        .thenRun(() -> commits.subList(0, commits.indexOf(newest) + 1).clear());
  }

  private void markSoon() {
    if (!waiting && !commits.isEmpty()) {
      waiting = true;
      context.life().after(WAIT_MS, this::markAndGoOn);
    }
  }

  private void markAndGoOn() {
    Futures.logFailure(
        mark()
            .whenComplete(
                (_, _) -> {
                  waiting = false;
                  markSoon();
                }),
        "Raising the mark of " + table);
  }
}
