package dev.firth.sim.load;

import dev.firth.cluster.Writes;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.sim.world.LentBytes;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Home;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One client's writes to the keys of one bucket, in order, and the checks of their answers. Its
 * {@link Sender} carries them through retries and doublings.
 */
public final class Stream {
  private static final long TIMEOUT_MS = 2_500;
  private static final int WINDOW = 64;

  final Clients clients;
  final World world;
  final boolean seeksOwner;
  StreamTable table;
  Sender sender;
  String node;
  int unanswered;
  private final int bucket;
  private final int buckets;
  private final List<Message> acknowledged = new ArrayList<>();
  private final List<Message> all = new ArrayList<>();
  private Consumer<StreamTable> lookedUp = this::describe;
  private @Nullable Write last;
  private boolean atHome = true;
  private boolean checkedByNode;
  private boolean pings;
  private long timeoutMs = TIMEOUT_MS;

  public Stream(Clients clients, StreamTable table, int bucket, boolean seeksOwner) {
    this.clients = clients;
    this.world = clients.world();
    this.table = table;
    this.bucket = bucket;
    this.buckets = table.layout().buckets();
    this.seeksOwner = seeksOwner;
    this.node = clients.api().anyNode();
    this.sender = new Sender(this, buckets);
  }

  /** An ID that is at home in a bucket, and otherwise like this one. */
  public static String atHome(String id, int bucket) {
    return withWriterEnding(id, Home.suffix(bucket));
  }

  private static String withWriterEnding(String id, String ending) {
    int end = id.contains(":") ? id.lastIndexOf(':') : id.length();
    return id.substring(0, end) + ending + id.substring(end);
  }

  public boolean full() {
    return unanswered >= WINDOW;
  }

  /**
   * Encodes later writes in this description's schema, unless it is an older one that has come
   * late. A repeat in that would lack a column that its first try had, and so be other rows.
   */
  public void describe(StreamTable found) {
    if (found.layout().schemaId() >= table.layout().schemaId()) {
      table = found;
    }
    sender.learn(found.layout().buckets());
  }

  /** Sends to this node, until it refuses or falls silent. */
  public Stream via(String name) {
    node = name;
    sender.redirect(this, name);
    return this;
  }

  /** Passes on what it looks up, so that all of a client's streams follow a change together. */
  public Stream tells(Consumer<StreamTable> client) {
    lookedUp = client;
    return this;
  }

  /** Uses IDs that are at home wherever their hash falls, so that most must be claimed there. */
  public Stream awayFromHome() {
    atHome = false;
    return this;
  }

  /**
   * Has the node that gets a write check it under the revision that it knows, as a server does if
   * none of the write's own columns has changed.
   */
  public Stream checkedByNode() {
    checkedByNode = true;
    return this;
  }

  /** Waits for every answer, as a Flight client does. */
  public Stream patient() {
    timeoutMs = 60_000;
    return this;
  }

  /** Waits for an answer until its node falls silent, as Firth's clients do. */
  public Stream pinging() {
    pings = true;
    return patient();
  }

  /** Waits for an answer for as long as a node holds a write, as a client of HTTP does. */
  Stream overHttp() {
    timeoutMs = Timeouts.HOLD_MS;
    return this;
  }

  /** The ID is made this stream's own, so several streams may be given the same. */
  public Write write(String id) {
    return write(id, (int) world.between(1, Write.MAX_ROWS));
  }

  public Write write(String id, int rows) {
    Write write = begin(atHome ? atHome(id, bucket) : withWriterEnding(id, "." + bucket), rows);
    Message message = new Message(List.of(this), List.of(write), schema());
    all.add(message);
    sender.submit(message);
    return write;
  }

  Write begin(String id) {
    return begin(id, (int) world.between(1, Write.MAX_ROWS));
  }

  Write begin(String id, int rows) {
    last = clients.ledger().newWrite(table.ref().uuid(), bucket, buckets, id, rows, last);
    return last;
  }

  /** Sends an acknowledged write once more down the pipeline, among the new ones. */
  public void repeatInLine() {
    if (!acknowledged.isEmpty()) {
      sender.submit(world.chance(0.5) ? acknowledged.getLast() : world.pick(acknowledged));
    }
  }

  public void repeatInLine(Write old) {
    sender.submit(messageOf(old));
  }

  /** Sends an acknowledged write once more, in the newest schema, or asks whether it is written. */
  public void repeatAny() {
    if (!acknowledged.isEmpty() && world.chance(0.8)) {
      repeat(world.chance(0.3) ? acknowledged.getLast() : world.pick(acknowledged), _ -> {});
    } else if (last != null && sender.buckets() == buckets) {
      boolean old = !acknowledged.isEmpty() && world.chance(0.5);
      Message message = old ? acknowledged.getLast() : null;
      ask(message == null ? last : message.shares().get(message.streams().indexOf(this)));
    }
  }

  public void repeat(Write write, Consumer<Answer> then) {
    repeat(messageOf(write), then);
  }

  /** Sends rows of any bucket under the ID of an acknowledged write. They must not be taken. */
  public void reuseAnId() {
    if (acknowledged.isEmpty()) {
      return;
    }
    StreamLayout layout = table.layout();
    Share share =
        world
            .pick(acknowledged)
            .asOneShare(bucket, true, Place.ALONE)
            .part(bucket, 1, Rows.stranger(layout, world.random().nextLong()))
            .asSpread();
    submit(
        clients.api().anyNode(),
        share,
        answer -> {
          if (answer instanceof Answer.Ack && !dropped()) {
            world.fail("P2 once", "other rows under '" + share.id() + "' got " + answer);
          } else if (answer instanceof Answer.Refusal no && no.code() == ErrorCode.ID_REUSED) {
            world.mark("other keys under a used ID are refused");
          }
        });
  }

  int bucket() {
    return bucket;
  }

  Schema schema() {
    return table.layout().schema();
  }

  void answered(Message message) {
    unanswered--;
    acknowledged.add(message);
  }

  boolean dropped() {
    return clients.ledger().dropped(table.ref().uuid());
  }

  /** Tries under one ticket are one sending, and each without a ticket is its own. */
  void sendOnce(String to, Message message, Share share, long ticket, Consumer<Answer> then) {
    long sending = clients.ledger().sending(message.shares(), ticket);
    world.trace(() -> "client sends " + message.shares() + " at " + share.place() + " to " + to);
    boolean repeat = message.shares().stream().anyMatch(Write::acknowledged);
    submit(
        to,
        share.on(message.basis()),
        answer -> {
          if (answer instanceof Answer.Refusal no && no.code() == ErrorCode.STALE_REVISION) {
            turnedBack(to, message, repeat);
          }
          judge(message, share, sending, answer);
          then.accept(answer);
        });
  }

  private Message messageOf(Write write) {
    return List.of(all, acknowledged).stream()
        .flatMap(List::stream)
        .filter(each -> each.shares().contains(write))
        .findFirst()
        .orElseGet(() -> new Message(List.of(this), List.of(write), schema()));
  }

  /** Some repeats go on being split under the old N. */
  private void repeat(Message message, Consumer<Answer> then) {
    int under = sender.buckets() == buckets || world.chance(0.3) ? buckets : sender.buckets();
    List<Integer> touched = message.bucketsUnder(under);
    Share share = message.asOneShare(touched.getFirst(), touched.size() > 1, Place.ALONE);
    sendOnce(clients.api().anyNode(), message, share, Place.NO_TICKET, then);
  }

  private void ask(Write write) {
    boolean before = write.acknowledged();
    Futures.on(
        clients.api().once(n -> n.writes().written(table.ref(), bucket, List.of(write.id()))),
        // After a doubling the bucket need not know a write whose rows are all in its upper half.
        answers ->
            clients.ledger().toldWritten(write, before && !isAllAbove(write), answers.getFirst()),
        _ -> {});
  }

  private static boolean isAllAbove(Write write) {
    return write.rowCount() == 0 || (write.isSplit() && isAllAbove(write.half(0)));
  }

  private void submit(String to, Share share, Consumer<Answer> then) {
    CompletableFuture<Answer> answer =
        clients
            .network()
            .submit(
                Network.CLIENTS,
                to,
                timeoutMs,
                share,
                (host, callback) -> arrive(host.node().writes(), share, callback));
    if (pings) {
      ping(to, answer, world.nowMs());
    }
    Futures.logFailure(answer.thenAccept(then), "A client's write");
  }

  private void ping(String to, CompletableFuture<Answer> answer, long heardMs) {
    if (world.nowMs() - heardMs >= Timeouts.SILENT_MS) {
      answer.complete(new Answer.Refusal(ErrorCode.UNAVAILABLE, to + " is silent"));
    } else if (!answer.isDone()) {
      boolean heard =
          clients.network().hosts().stream()
              .anyMatch(host -> host.name().equals(to) && clients.network().answers(host));
      long lastMs = heard ? world.nowMs() : heardMs;
      world.after(Timeouts.REASSURE_MS, () -> ping(to, answer, lastMs));
    }
  }

  private void arrive(Writes node, Share share, Consumer<Answer> callback) {
    if (!checkedByNode) {
      LentBytes.lend(share, lent -> node.submit(lent, callback));
      return;
    }
    Futures.on(
        node.table(table.ref().name()).thenApply(StreamTable::layout),
        layout ->
            LentBytes.lend(share.on(Message.basisFor(layout)), lent -> node.submit(lent, callback)),
        error -> callback.accept(new Answer.Refusal(ErrorCode.UNAVAILABLE, error.toString())));
  }

  private void judge(Message message, Share share, long sending, Answer answer) {
    world.trace(() -> "client's " + message.shares() + " gets " + answer);
    switch (answer) {
      case Answer.Ack ack -> clients.ledger().acknowledged(message.shares(), sending, ack);
      case Answer.Refusal(ErrorCode code, String text, _) -> {
        boolean gone = code == ErrorCode.NOT_FOUND || code == ErrorCode.STALE_TABLE;
        if (code == ErrorCode.STALE_TABLE && !share.spread() && isStale(message, share.bucket())) {
          world.mark("a share that was split under an old N is refused");
          lookUp(clients.api().anyNode());
        } else if (code == ErrorCode.ID_REUSED) {
          clients.ledger().lostRace(message.shares());
        } else if (gone ? !dropped() : !code.retry()) {
          world.fail("no wrong refusal", message.shares() + " was refused: " + text);
        }
        if (code == ErrorCode.OVERLOADED) {
          world.mark("a write is refused for overload");
        }
      }
      default -> world.fail("no wrong refusal", message.shares() + " got " + answer);
    }
  }

  /** That answer says that the table has changed, and also that the write's ID is new. */
  private void turnedBack(String by, Message message, boolean wasAcknowledged) {
    if (wasAcknowledged) {
      world.fail("no wrong refusal", message.shares() + " was acknowledged, and is called new");
    }
    world.mark("a write for an earlier revision is turned back");
    lookUp(by);
  }

  private void lookUp(String at) {
    world.trace(() -> "client looks " + table.ref() + " up at " + at);
    Futures.on(
        clients.api().onceAt(at, node -> node.writes().reload(table.ref().name())),
        found -> {
          if (found.ref().equals(table.ref())) {
            lookedUp.accept(found);
          }
        },
        _ -> {});
  }

  /** Whether some of its rows now belong to another bucket than the one that it was sent to. */
  private static boolean isStale(Message message, int sentTo) {
    return message.shares().stream().flatMap(Write::pieces).anyMatch(p -> p.bucket() != sentTo);
  }
}
