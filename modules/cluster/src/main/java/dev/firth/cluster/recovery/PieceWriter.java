package dev.firth.cluster.recovery;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.flush.FlushWriter;
import dev.firth.cluster.flush.LogFlushWriter;
import dev.firth.cluster.flush.UnwritableTables;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.PartRef;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Timing;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each piece of a {@link Rescue} as one flush. One small node needs seconds for a hot
 * table's tail, so the large pieces are dealt out among other nodes too. Those only store files.
 * This node writes a piece itself if its helper fails or is late.
 */
final class PieceWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PieceWriter.class);
  private static final String OPERATION = "takeover.piece";

  /**
   * What a helper is asked to write.
   *
   * @param throughMs the time of the last part, which may be that of a part before the piece
   * @param offsets the rows below these are left out
   */
  record Piece(
      TableRef table,
      String incarnation,
      List<PartRef> parts,
      long throughMs,
      List<Long> offsets) {}

  private final Context context;
  private final Health health;
  private final UnwritableTables unwritable;
  private final LogFlushWriter writer;

  /** Bounds the rows in memory, over all the logs that this node is rescuing. */
  private final Gate memory;

  PieceWriter(Context context, Health health, UnwritableTables unwritable) {
    this.context = context;
    this.health = health;
    this.unwritable = unwritable;
    this.writer = new LogFlushWriter(context);
    this.memory = new Gate(MemoryUse.RESCUES.of(context.bufferBytes()));
    context.loop().heap().watch(MemoryUse.RESCUES, memory::used);
  }

  /** Starts to help other nodes. */
  void start() {
    context.peers().serveJson(OPERATION, Piece.class, this::help);
  }

  /** A piece ends once it has so many bytes of rows. Smaller ones use more cores at once. */
  long pieceBytes() {
    return FlushWriter.flushBytes(context) / 2;
  }

  /** Writes the pieces' rows that the head lacks, and answers with their flushes in order. */
  CompletableFuture<List<Flush>> write(StreamTable head, DeadLog log, List<List<Part>> pieces) {
    int large = (int) pieces.stream().filter(this::isLarge).count();
    List<Member> helpers = large > 1 ? health.witnesses(context.self(), large - 1) : List.of();
    CompletableFuture<Void> late = new CompletableFuture<>();
    List<CompletableFuture<Flush>> all = new ArrayList<>();
    List<CompletableFuture<Flush>> own = new ArrayList<>();
    long startMs = context.loop().nowMs();
    int dealt = 0;
    for (List<Part> piece : pieces) {
      int turn = isLarge(piece) ? dealt++ % (helpers.size() + 1) : 0;
      if (turn == 0) {
        own.add(writeHere(head, log, piece));
        all.add(own.getLast());
      } else {
        all.add(handOut(helpers.get(turn - 1), head, log, piece, late));
      }
    }
    if (!helpers.isEmpty()) {
      LOG.info("The tail of {} is dealt out among {} other nodes", head.ref(), helpers.size());
      // A helper must first read the head and the indexes, and may then be half as fast.
      var _ =
          Futures.each(own, flush -> flush)
              .handle((_, _) -> context.loop().nowMs() - startMs + 3 * Timing.TRIP_MS)
              .thenAccept(ms -> context.life().after(ms, () -> late.complete(null)));
    }
    return Futures.map(all, flush -> flush);
  }

  /** A smaller one is not worth a helper's further trips to the store. */
  private boolean isLarge(List<Part> piece) {
    return bytes(piece) >= pieceBytes() / 2;
  }

  private CompletableFuture<Flush> handOut(
      Member helper,
      StreamTable head,
      DeadLog log,
      List<Part> parts,
      CompletableFuture<Void> late) {
    Piece piece =
        new Piece(
            head.ref(),
            log.incarnation(),
            parts.stream().map(Part::ref).toList(),
            parts.getLast().throughWallMs(),
            head.committed());
    CompletableFuture<Flush> written = new CompletableFuture<>();
    CompletableFuture<Void> unhelped = late.copy();
    Futures.on(
        context
            .peers()
            .callForRows(helper.url(), OPERATION, Json.write(piece), Timing.VISIBLE_MS)
            .thenApply(answer -> Json.read(answer, Flush.class)),
        written::complete,
        _ -> unhelped.complete(null));
    Futures.pipe(
        unhelped.thenCompose(
            _ -> {
              if (written.isDone()) {
                return written;
              }
              LOG.info("{} fails or is late with its piece of {}", helper.name(), head.ref());
              return writeHere(head, log, parts);
            }),
        written);
    return written;
  }

  private CompletableFuture<Flush> writeHere(StreamTable head, DeadLog log, List<Part> piece) {
    return write(head, log, piece, head.committed())
        .whenComplete((_, error) -> context.storage().damage().report(head.ref().name(), error));
  }

  /** It reports no damage, since the takeover may have ended and the log been erased. */
  private CompletableFuture<Flush> help(Piece piece) {
    DeadLog log = new DeadLog(context.loop(), context.storage(), piece.incarnation());
    return Futures.both(
        context.streams().load(piece.table()),
        log.named(piece.table(), piece.parts()),
        (head, named) -> {
          if (named.stream().anyMatch(Part::isUnreadable)) {
            throw new FirthException(ErrorCode.UNAVAILABLE, "A segment is damaged");
          }
          List<Part> parts = new ArrayList<>(named);
          parts.add(parts.removeLast().through(piece.throughMs()));
          StreamTable table = head.orElseThrow(() -> KnownTables.gone(piece.table()));
          return write(table, log, parts, piece.offsets());
        });
  }

  private CompletableFuture<Flush> write(
      StreamTable table, DeadLog log, List<Part> piece, List<Long> offsets) {
    return memory.run(
        bytes(piece),
        () -> {
          unwritable.requireWritable(table.ref());
          return writer.write(table, log, piece, offsets);
        });
  }

  private static long bytes(List<Part> piece) {
    return piece.stream().mapToLong(Part::length).sum();
  }
}
