package dev.firth.sim.load;

import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.sim.check.Ledger;
import dev.firth.sim.check.Write;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.ProducerBatch;
import dev.firth.wire.ProducerIds;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One producer's batches to one bucket. They have no tickets, so their order rests on sequence
 * numbers alone. Each try is encoded in the latest schema, as a node would convert it.
 */
final class ProducerPartition {
  private static final int IN_FLIGHT = 5;
  private static final long TIMEOUT_MS = 2_000;

  private record Batch(Write write, short epoch, long digest) {}

  private final Clients clients;
  private final World world;
  private final Ledger ledger;
  private final long producerId;
  private final int bucket;
  private final ArrayDeque<Batch> unanswered = new ArrayDeque<>();
  private final List<Batch> past = new ArrayList<>();

  /** An acknowledged offset of each epoch. */
  private final TreeMap<Short, Long> offsets = new TreeMap<>();

  private StreamTable table;
  private String node;
  private short epoch;
  private int sequence;
  private @Nullable Write last;

  /** Rises with each failure, so that the other failures of that round are ignored. */
  private int round;

  ProducerPartition(Clients clients, StreamTable table, long producerId, int bucket) {
    this.clients = clients;
    this.world = clients.world();
    this.ledger = clients.ledger();
    this.table = table;
    this.producerId = producerId;
    this.bucket = bucket;
    this.node = clients.api().anyNode();
  }

  boolean isOf(StreamTable other) {
    return table.ref().equals(other.ref());
  }

  void write() {
    if (unanswered.size() < IN_FLIGHT) {
      unanswered.add(nextBatch());
      send(unanswered.getLast());
    }
  }

  /** Gives up the unanswered batches, and one that no node has had yet. They may still arrive. */
  void bumpEpoch() {
    unanswered.add(nextBatch());
    unanswered.forEach(batch -> ledger.abandoned(batch.write()));
    past.addAll(unanswered);
    unanswered.clear();
    epoch++;
    sequence = 0;
    last = null;
    write();
  }

  /** Sends an acknowledged or abandoned batch to any node, as one that wakes up would. */
  void repeatAny() {
    if (past.isEmpty()) {
      return;
    }
    Batch batch = world.pick(past);
    boolean acknowledged = batch.write().acknowledged();
    tryOnce(
        batch,
        clients.api().anyNode(),
        answer -> {
          if (answer instanceof Answer.Refusal refusal && !refusal.code().retry()) {
            if (acknowledged || refusal.code() == ErrorCode.ID_REUSED) {
              failWrongRefusal(batch, refusal);
            }
            world.mark("an abandoned batch gets " + refusal.code().text());
          }
        });
    if (!acknowledged) {
      ledger.abandoned(batch.write());
    }
  }

  /** Sends other records under a used ID, or a batch that leaves a gap. Neither may be taken. */
  void sendWrongBatch() {
    String id =
        !past.isEmpty() && world.pick(past).write() instanceof Write used && used.acknowledged()
            ? used.id()
            : ProducerIds.sequenced("", producerId, bucket, epoch, sequence + 1_000_000, 1);
    submit(
        share(id, world.random().nextLong(), 1, Rows.stranger(table.layout(), 0)),
        clients.api().anyNode(),
        answer -> {
          if (!(answer instanceof Answer.Refusal refusal)) {
            world.fail("P2 once", "the wrong batch " + id + " got " + answer);
          } else if (!refusal.code().retry()) {
            world.mark("a wrong batch gets " + refusal.code().text());
          }
        });
  }

  private Batch nextBatch() {
    int rows = (int) world.between(1, Write.MAX_ROWS);
    String id = ProducerIds.sequenced("", producerId, bucket, epoch, sequence, rows);
    sequence += rows;
    last = ledger.newBatch(table.ref().uuid(), bucket, id, rows, last);
    return new Batch(last, epoch, world.random().nextLong());
  }

  private void send(Batch batch) {
    int sentIn = round;
    boolean wasNext = batch.equals(unanswered.getFirst());
    tryOnce(
        batch,
        node,
        answer -> {
          if (!unanswered.contains(batch)) {
            return;
          }
          if (!(answer instanceof Answer.Refusal refusal)) {
            unanswered.remove(batch);
            past.add(batch);
          } else if (!refusal.code().retry()
              && (wasNext || refusal.code() != ErrorCode.OUT_OF_SEQUENCE)) {
            failWrongRefusal(batch, refusal);
          } else if (sentIn == round && !ledger.dropped(table.ref().uuid())) {
            round++;
            world.after(world.between(20, 300), this::retry);
          }
        });
  }

  private void retry() {
    node = clients.api().otherNode(node, "");
    Futures.on(
        clients
            .network()
            .call(
                Network.CLIENTS,
                node,
                TIMEOUT_MS,
                host -> host.node().writes().table(table.ref().name())),
        found -> {
          if (isOf(found) && found.layout().revision() > table.layout().revision()) {
            table = found;
          }
        },
        _ -> {});
    List.copyOf(unanswered).forEach(this::send);
  }

  private void tryOnce(Batch batch, String to, Consumer<Answer> then) {
    Write write = batch.write();
    long sending = ledger.sending(List.of(write), Place.NO_TICKET);
    ByteBuffer rows = Rows.encode(table.layout(), table.layout().schema(), write);
    submit(
        share(write.id(), batch.digest(), write.rowCount(), rows),
        to,
        answer -> {
          if (answer instanceof Answer.Ack ack) {
            checkOffset(batch, ack);
            ledger.acknowledged(List.of(write), sending, ack);
          }
          then.accept(answer);
        });
  }

  private void checkOffset(Batch batch, Answer.Ack ack) {
    long offset = ack.offset();
    if (offset == Answer.Ack.NO_OFFSET) {
      world.fail("P3 offset", batch.write() + " got no offset");
    } else if (!ledger.dropped(table.ref().uuid())
        && offsets.tailMap(batch.epoch(), false).values().stream().anyMatch(at -> at < offset)) {
      world.fail("epochs fence", batch.write() + " lies behind a batch of a later epoch");
    }
    offsets.putIfAbsent(batch.epoch(), offset);
  }

  private Share share(String id, long digest, int rowCount, ByteBuffer rows) {
    StreamLayout layout = table.layout();
    return new Share(table.ref(), bucket, id, Place.ALONE, layout.schemaId(), rowCount, rows)
        .on(new Basis(layout.revision(), layout.spec().specId(), Basis.Claim.NEW))
        .named(id, digest)
        .withBatch(new ProducerBatch(digest, 0, false, ByteBuffer.allocate(0)));
  }

  private void submit(Share share, String to, Consumer<Answer> then) {
    var _ =
        clients
            .network()
            .submit(
                Network.CLIENTS,
                to,
                TIMEOUT_MS,
                share,
                (host, callback) -> host.node().writes().submit(share, callback))
            .thenAccept(
                answer -> {
                  world.trace(() -> "producer" + share.id() + " via " + to + " -> " + answer);
                  then.accept(answer);
                });
  }

  private void failWrongRefusal(Batch batch, Answer.Refusal refusal) {
    if (!ledger.dropped(table.ref().uuid())) {
      world.fail("no wrong refusal", batch.write() + " got " + refusal);
    }
  }
}
