package dev.firth.sim.load;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One client's pipeline to one bucket. After a refusal or a silence it sends everything that is
 * unacknowledged again, in order, to any node, while the earlier copies may still be on their way.
 * When it learns of a doubling, it passes each write's halves on to two streams of their own.
 */
public final class Stream {
  private static final long TIMEOUT_MS = 2_500;
  private static final int WINDOW = 64;

  private record Queued(Write write, Share share, long ticket) {}

  private final Clients clients;
  private final World world;
  private final int bucket;
  private final int buckets;
  private final boolean seeksOwner;
  private final List<Queued> queue = new ArrayList<>();
  private final Map<String, Schema> firstSchemas;
  private Map<String, WholeWrite> wholes = new HashMap<>();
  private Consumer<StreamTable> lookedUp = this::describe;
  private boolean inCompany;
  private final List<Write> acknowledged = new ArrayList<>();
  private List<Stream> halves = List.of();
  private StreamTable table;
  private String node;
  private String owner = "";
  private @Nullable Write last;
  private int sent;
  private int connection;
  private boolean backingOff;
  private boolean ticketed = true;
  private long timeoutMs = TIMEOUT_MS;

  public Stream(Clients clients, StreamTable table, int bucket, boolean seeksOwner) {
    this(clients, table, bucket, table.layout().buckets(), seeksOwner, new HashMap<>());
  }

  private Stream(
      Clients clients,
      StreamTable table,
      int bucket,
      int buckets,
      boolean seeksOwner,
      Map<String, Schema> firstSchemas) {
    this.buckets = buckets;
    this.firstSchemas = firstSchemas;
    this.clients = clients;
    this.world = clients.world();
    this.table = table;
    this.bucket = bucket;
    this.seeksOwner = seeksOwner;
    this.node = clients.api().anyNode();
  }

  public boolean full() {
    return queue.size() >= WINDOW || halves.stream().anyMatch(Stream::full);
  }

  /**
   * Encodes later writes in this description's schema, unless it is an older one that has come
   * late. A repeat in that would lack a column that its first try had, and so be other rows.
   */
  public void describe(StreamTable found) {
    if (found.layout().schemaId() >= table.layout().schemaId()) {
      table = found;
    }
    if (halves.isEmpty() && found.layout().buckets() > buckets) {
      split();
    }
    halves.forEach(half -> half.describe(found));
  }

  private void split() {
    halves = List.of(half(bucket), half(bucket + buckets));
    for (int which = 0; which < 2; which++) {
      for (Write old : acknowledged) {
        if (old.half(which).rowCount() > 0) {
          halves.get(which).acknowledged.add(old.half(which));
        }
      }
    }
    List<Queued> unanswered = List.copyOf(queue);
    queue.clear();
    sent = 0;
    unanswered.forEach(queued -> enqueue(queued.write()));
  }

  private Stream half(int number) {
    Stream half = new Stream(clients, table, number, 2 * buckets, seeksOwner, firstSchemas);
    // A client keeps its connection, and does not go back to a node that it has found silent.
    half.node = node;
    half.ticketed = ticketed;
    half.timeoutMs = timeoutMs;
    half.wholes = wholes;
    return inCompany ? half.tells(lookedUp) : half;
  }

  void enqueue(Write write) {
    if (halves.isEmpty()) {
      last = write;
      queue.add(new Queued(write, share(write), newTicket()));
      pump();
    }
    for (int which = 0; which < halves.size(); which++) {
      if (write.half(which).rowCount() > 0) {
        halves.get(which).enqueue(write.half(which));
      }
    }
  }

  /** Sends to this node, until it refuses or falls silent. */
  public Stream via(String name) {
    node = name;
    return this;
  }

  /** Passes on what it looks up, as streams that share writes must follow a doubling together. */
  public Stream tells(Consumer<StreamTable> client) {
    lookedUp = client;
    inCompany = true;
    return this;
  }

  /** Orders its writes by their IDs alone, as a client that has no tickets does. */
  public Stream withoutTickets() {
    ticketed = false;
    return this;
  }

  /** Waits for every answer, as a Flight client does. */
  public Stream patient() {
    timeoutMs = 60_000;
    return this;
  }

  public Write write(String id) {
    return write(id, (int) world.between(1, Write.MAX_ROWS));
  }

  public Write write(String id, int rows) {
    Write write = begin(id, rows);
    enqueue(write);
    return write;
  }

  Write begin(String id, WholeWrite whole) {
    wholes.put(id, whole);
    return begin(id, (int) world.between(1, Write.MAX_ROWS));
  }

  int buckets() {
    return buckets;
  }

  private Write begin(String id, int rows) {
    Write write = clients.ledger().newWrite(table.ref().uuid(), bucket, buckets, id, rows, last);
    last = write;
    firstSchemas.put(id, table.layout().schema());
    return write;
  }

  /** Sends an acknowledged write once more down the pipeline, among the new ones. */
  public void repeatInLine() {
    if (!halves.isEmpty()) {
      world.pick(halves).repeatInLine();
    } else if (ticketed && !acknowledged.isEmpty()) {
      repeatInLine(world.chance(0.5) ? acknowledged.getLast() : world.pick(acknowledged));
    }
  }

  public void repeatInLine(Write old) {
    queue.add(new Queued(old, share(old), newTicket()));
    pump();
  }

  /** Sends an acknowledged write once more, in the newest schema, or asks whether it is written. */
  public void repeatAny() {
    // Some repeats go on being split under the old N.
    if (!halves.isEmpty() && world.chance(0.7)) {
      world.pick(halves).repeatAny();
    } else if (!acknowledged.isEmpty() && world.chance(0.8)) {
      repeat(world.chance(0.3) ? acknowledged.getLast() : world.pick(acknowledged), _ -> {});
    } else if (last != null && halves.isEmpty()) {
      ask(acknowledged.isEmpty() || world.chance(0.5) ? last : acknowledged.getLast());
    }
  }

  public void repeat(Write write, Consumer<Answer> then) {
    send(clients.api().anyNode(), write, share(write), then);
  }

  /** Sends a share once, outside the pipeline. */
  CompletableFuture<Answer> post(Write write, Siblings siblings) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    send(node, write, share(write).among(siblings), answer::complete);
    return answer;
  }

  World world() {
    return world;
  }

  private void ask(Write write) {
    boolean before = write.acknowledged();
    Futures.on(
        clients.api().once(n -> n.writes().written(table.ref(), bucket, List.of(write.id()))),
        answers -> clients.ledger().toldWritten(write, before, answers.getFirst()),
        _ -> {});
  }

  private Share share(Write write) {
    Schema first = firstSchemas.computeIfAbsent(write.id(), _ -> table.layout().schema());
    return new Share(
        table.ref(),
        write.bucket(),
        write.id(),
        Place.ALONE,
        table.layout().schemaId(),
        write.rowCount(),
        Rows.encode(table.layout(), first, write),
        false,
        write.wholeFrom(),
        // Its columns keep their meaning through every change, so it need never be turned back.
        new Basis(table.layout().revision(), table.layout().spec().specId(), Basis.Claim.BEGUN));
  }

  long newTicket() {
    return ticketed ? Place.newTicket(world.random()) : Place.NO_TICKET;
  }

  private void pump() {
    for (; !backingOff && sent < queue.size(); sent++) {
      Queued next = queue.get(sent);
      Queued before = sent == 0 ? null : queue.get(sent - 1);
      Place place =
          before == null
              ? Place.first(next.ticket())
              : new Place(next.ticket(), before.write().id(), before.ticket());
      int sentOn = connection;
      WholeWrite whole = wholes.get(next.write().id());
      Share share = next.share().among(whole == null ? Siblings.NONE : whole.siblings(buckets));
      send(node, next.write(), share.at(place), answer -> answered(next, sentOn, answer));
    }
  }

  private void send(String to, Write write, Share share, Consumer<Answer> then) {
    long sending = clients.ledger().sending(write, share.place().ticket());
    world.trace(() -> "client sends " + write + " at " + share.place() + " to " + to);
    Futures.logFailure(
        clients
            .network()
            .submit(
                Network.CLIENTS,
                to,
                timeoutMs,
                share,
                (host, callback) -> host.node().writes().submit(share, callback))
            .thenAccept(
                answer -> {
                  if (answer instanceof Answer.Refusal refusal
                      && refusal.code() == ErrorCode.SHARE_PARTED) {
                    world.mark("a parted share is joined again");
                    send(to, write.parent(), share(write.parent()), then);
                  } else {
                    judge(write, sending, answer);
                    then.accept(answer);
                  }
                }),
        "A client's write");
  }

  private void judge(Write write, long sending, Answer answer) {
    world.trace(() -> "client's " + write + " gets " + answer);
    switch (answer) {
      case Answer.Ack ack -> {
        clients.ledger().acknowledged(write, sending, ack);
        if (wholes.get(write.id()) instanceof WholeWrite whole) {
          whole.begun();
        }
      }
      case Answer.Refusal(ErrorCode code, String message) -> {
        if (code == ErrorCode.OVERLOADED && wholes.containsKey(write.id())) {
          world.mark("a share of a whole write is turned back");
        }
        boolean gone = code == ErrorCode.NOT_FOUND || code == ErrorCode.STALE_TABLE;
        boolean staleSibling = wholes.get(write.id()) instanceof WholeWrite w && w.isSplit();
        if (code == ErrorCode.STALE_TABLE && (stale(write) || staleSibling)) {
          world.mark("a share that was split under an old N is refused");
          Futures.on(
              clients.api().once(any -> any.writes().reload(table.ref().name())),
              found -> {
                if (found.ref().equals(table.ref())) {
                  lookedUp.accept(found);
                }
              },
              _ -> {});
        } else if (gone ? !dropped() : !code.retry()) {
          world.fail("no wrong refusal", write + " was refused: " + message);
        }
        if (code == ErrorCode.OVERLOADED) {
          world.mark("a write is refused for overload");
        }
      }
      default -> world.fail("no wrong refusal", write + " got " + answer);
    }
  }

  private void answered(Queued queued, int sentOn, Answer answer) {
    int place = queue.indexOf(queued);
    if (!halves.isEmpty()) {
      return;
    }
    if (answer instanceof Answer.Ack ack && place >= 0) {
      queue.remove(place);
      sent -= place < sent ? 1 : 0;
      acknowledged.add(queued.write());
      owner = "";
      node = seeksOwner && !ack.owner().equals(Answer.Ack.FORMER_OWNER) ? ack.owner() : node;
    } else if (answer instanceof Answer.Refusal refusal && sentOn == connection && !dropped()) {
      if (refusal.code() == ErrorCode.OUT_OF_ORDER) {
        world.mark("a stream is told that it is out of order");
      }
      resend(refusal.code() != ErrorCode.OVERLOADED && refusal.code() != ErrorCode.OUT_OF_ORDER);
    }
  }

  private void resend(boolean elsewhere) {
    connection++;
    sent = 0;
    backingOff = true;
    Futures.on(
        clients.api().once(any -> any.buckets(table.ref().name())),
        map -> owner = map.uuid().equals(table.ref().uuid()) ? map.buckets().get(bucket).url() : "",
        _ -> {});
    world.after(
        world.between(0, 300),
        () -> {
          node = elsewhere ? clients.api().otherNode(node, owner) : owner.isEmpty() ? node : owner;
          backingOff = false;
          pump();
        });
  }

  /** Whether some of its rows now belong to another bucket. */
  private static boolean stale(Write write) {
    return write.isSplit() && (write.half(1).rowCount() > 0 || stale(write.half(0)));
  }

  private boolean dropped() {
    return clients.ledger().dropped(table.ref().uuid());
  }
}
