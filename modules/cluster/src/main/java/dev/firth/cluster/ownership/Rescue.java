package dev.firth.cluster.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Stage;
import dev.firth.cluster.flush.FlushWriter;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.rows.LoggedRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.Flush;
import dev.firth.tables.Owners;
import dev.firth.tables.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a table's head cover the rows in a sealed log. Any number of nodes may do so at once, with
 * the log's own writer among them: the head's offsets take each row from only one.
 */
final class Rescue {
  private static final long SLOW_MS = 2_000;

  private final Context context;
  private final Owners owners;
  private final FlushWriter writer;

  /** Bounds the rows in memory, over all the logs that this node is rescuing. */
  private final Gate memory;

  private final Stage running;
  private long slowUntilMs = Long.MIN_VALUE;

  Rescue(Context context, Owners owners) {
    this.context = context;
    this.owners = owners;
    this.running = new Stage(context.loop(), SLOW_MS);
    this.writer = new FlushWriter(context);
    this.memory = new Gate(context.bufferBytes() / 3);
  }

  /** Answers with a head that covers the parts, or with nothing if the table has been dropped. */
  CompletableFuture<Optional<StreamTable>> run(DeadLog log, Estate estate) {
    return running.during(
        context.streams().load(estate.table()).thenCompose(head -> from(head, log, estate)));
  }

  /**
   * Whether rescues here are slow now, or were a moment ago. It is asked several times a second.
   */
  boolean slow() {
    long nowMs = context.loop().nowMs();
    slowUntilMs = running.behind() ? nowMs + SLOW_MS : slowUntilMs;
    return nowMs < slowUntilMs;
  }

  private CompletableFuture<Optional<StreamTable>> from(
      Optional<StreamTable> found, DeadLog log, Estate estate) {
    List<List<Part>> pieces = found.map(head -> pieces(head, estate.parts())).orElse(List.of());
    if (pieces.isEmpty()) {
      return completedFuture(found);
    }
    StreamTable head = found.orElseThrow();
    return Futures.both(
            Futures.map(pieces, piece -> flush(head, log, piece)),
            owners.committers(head.ref(), head.layout().buckets()),
            (flushes, committers) ->
                committers.isEmpty()
                    ? context.streams().commitHere(head.ref(), flushes)
                    : context.streams().commitUrgently(head.ref(), flushes))
        .thenCompose(
            next -> {
              if (next.isPresent() && next.get().committed().equals(head.committed())) {
                throw new IllegalStateException(
                    "The log's rows of " + head.ref() + " do not continue " + head.committed());
              }
              return from(next, log, estate);
            });
  }

  /** Groups the parts that hold uncommitted rows into flushes of a bounded size. */
  private static List<List<Part>> pieces(StreamTable head, List<Part> parts) {
    List<List<Part>> pieces = new ArrayList<>();
    long room = 0;
    for (Part part : parts) {
      if (part.entries().stream().anyMatch(e -> e.offset() >= head.committed().get(e.bucket()))) {
        if (room <= 0) {
          pieces.add(new ArrayList<>());
          room = FlushWriter.FLUSH_BYTES / 2;
        }
        pieces.getLast().add(part);
        room -= part.length();
      }
    }
    return pieces;
  }

  private CompletableFuture<Flush> flush(StreamTable head, DeadLog log, List<Part> piece) {
    long oldestMs = piece.getFirst().loggedWallMs();
    long throughMs = piece.getLast().loggedWallMs();
    return memory.run(
        piece.stream().mapToLong(Part::length).sum(),
        () ->
            Futures.map(piece, log::rows)
                .thenCompose(read -> writer.encode(head.layout(), () -> uncommitted(head, read)))
                .thenCompose(
                    encoded ->
                        writer.upload(head, log.incarnation(), encoded, oldestMs, throughMs)));
  }

  private static List<LoggedRows> uncommitted(StreamTable head, List<List<LoggedRows>> parts) {
    return parts.stream()
        .flatMap(List::stream)
        .filter(share -> share.offset() >= head.committed().get(share.bucket()))
        .toList();
  }
}
