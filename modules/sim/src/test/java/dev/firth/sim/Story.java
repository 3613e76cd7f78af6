package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Faults;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Moves;
import dev.firth.sim.load.Reader;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.World;
import dev.firth.store.Level;
import dev.firth.store.Store;
import dev.firth.tables.Head;
import dev.firth.tables.StreamTable;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stage for a scripted scenario: three nodes, one table and a reader, with the shortest
 * retention and by default no grace period. Every check of the simulation runs throughout.
 */
final class Story {
  static final TableName TABLE = Admin.name("frames");
  static final long FOREVER = Faults.UNTIL_HEALED;
  static final long DAY_MS = 86_400_000;

  final World world;
  final Rig rig;
  final Faults faults;
  final StreamTable table;
  private final List<Reader> readers = new ArrayList<>();
  private int ids;

  Story(long seed, int buckets) {
    this(seed, buckets, 0);
  }

  Story(long seed, int buckets, long graceMs) {
    this(seed, buckets, new Rig.Budgets(64 << 20, 1 << 20, graceMs));
  }

  Story(long seed, int buckets, Rig.Budgets budgets) {
    this(seed, buckets, budgets, Level.ofThisRelease());
  }

  /** All three nodes are of the release before this one, so the cluster is a level lower. */
  static Story ofEarlierRelease(long seed, int buckets) {
    return new Story(seed, buckets, new Rig.Budgets(64 << 20, 1 << 20, 0), Level.LOWEST);
  }

  private Story(long seed, int buckets, Rig.Budgets budgets, int release) {
    world = new World(seed, Boolean.getBoolean("firth.sim.trace") ? System.out : null);
    rig = new Rig(world, budgets);
    rig.setRelease(release);
    faults = rig.faults();
    List<Host> hosts = List.of(rig.start("node-0"), rig.start("node-1"), rig.start("node-2"));
    Admin admin = new Admin(rig.clients());
    admin.create(TABLE, buckets, false, true);
    until(() -> admin.idle() && hosts.stream().allMatch(Host::started));
    world.run(2_000);
    table = load(TABLE);
    watch(TABLE);
  }

  static Predicate<Request> at(Host host, Step step) {
    return request -> request.from() == host && Step.of(request) == step;
  }

  void watch(TableName name) {
    readers.add(new Reader(rig.clients(), name, false));
  }

  void stopReaders() {
    readers.forEach(Reader::stop);
  }

  Stream stream(int bucket) {
    return new Stream(rig.clients(), table, bucket, false);
  }

  /** A stream to a new table of one bucket. */
  Stream another(String name) {
    return another(name, 1).getFirst();
  }

  /** A stream to each bucket of a new table. */
  List<Stream> another(String name, int buckets) {
    return another(name, buckets, null);
  }

  /** The transform, if there is one, partitions the table. */
  List<Stream> another(String name, int buckets, @Nullable String transform) {
    Admin admin = new Admin(rig.clients());
    admin.create(Admin.name(name), buckets, transform, true);
    until(admin::idle);
    StreamTable made = load(Admin.name(name));
    return IntStream.range(0, buckets)
        .mapToObj(bucket -> new Stream(rig.clients(), made, bucket, true))
        .toList();
  }

  StreamTable load(TableName name) {
    CompletableFuture<StreamTable> loaded = rig.clients().api().once(n -> n.writes().table(name));
    until(loaded::isDone);
    return loaded.join();
  }

  Write send(Stream stream) {
    return stream.write("story:" + ids++);
  }

  /** Sends a write, and waits for its acknowledgement. */
  Write write(Stream stream) {
    Write write = send(stream);
    until(write::acknowledged);
    return write;
  }

  /** Keeps a stream busy for a while. */
  void writeFor(Stream stream, long ms) {
    for (long endMs = world.nowMs() + ms; world.nowMs() < endMs; world.run(300)) {
      send(stream);
    }
  }

  /** Keeps streams busy for a while, each as far as it has room. */
  void writeFor(List<Stream> streams, long ms) {
    for (long endMs = world.nowMs() + ms; world.nowMs() < endMs; world.run(100)) {
      streams.stream().filter(stream -> !stream.full()).forEach(this::send);
    }
  }

  Host owner(int bucket) {
    return host(bucketRecord(bucket).owner().name());
  }

  /** Has a bucket's owner hand it to another node, and waits until its record says so. */
  void move(int bucket, Host to) {
    Host from = owner(bucket);
    until(
        () ->
            from.node().status().tables().stream()
                .flatMap(t -> t.owned().stream())
                .anyMatch(b -> b.bucket() == bucket));
    Moves.order(from, to, table.ref(), List.of(bucket));
    until(() -> owner(bucket) == to);
  }

  BucketRecord bucketRecord(int bucket) {
    byte[] record = rig.store().peek("buckets/" + table.ref().uuid() + "/" + bucket);
    return Json.read(record, BucketRecord.class);
  }

  /** The ID of the incarnation that owns a bucket. */
  String incarnation(int bucket) {
    return owner(bucket).node().status().self().id();
  }

  NodeRecord record(String incarnation) {
    return Json.read(rig.store().peek(NodeRecord.key(incarnation)), NodeRecord.class);
  }

  /** Freezes an incarnation's record, as an heir would. */
  void freeze(String incarnation) {
    String key = NodeRecord.key(incarnation);
    NodeRecord live = record(incarnation);
    NodeRecord frozen =
        new NodeRecord(
            live.format(),
            live.counter() + 1,
            "frozen",
            live.member(),
            NodeRecord.State.FROZEN,
            live.progress());
    Store store = rig.store().outsider();
    until(
        store
                .get(key)
                .thenCompose(
                    found ->
                        store.putIf(
                            key,
                            found.orElseThrow().etag(),
                            Unpooled.wrappedBuffer(Json.write(frozen))))
            ::isDone);
  }

  Head head() {
    return Json.read(rig.store().peek(Keys.head(TABLE)), Head.class);
  }

  Host committer() {
    return host(head().committer().name());
  }

  Host host(String name) {
    return rig.network().hosts().stream()
        .filter(h -> h.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** Waits for whatever is given to the consumer. */
  <T> T await(Consumer<Consumer<T>> action) {
    List<T> results = new ArrayList<>();
    action.accept(results::add);
    until(() -> !results.isEmpty());
    return results.getFirst();
  }

  Api.Reply imports(String method, String path, String body) {
    return await(then -> rig.clients().api().imports(method, path, body, then));
  }

  void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60_000)).as("it happens within a minute").isTrue();
  }

  void untilMarked(String situation) {
    long before = count(situation);
    until(() -> count(situation) > before);
  }

  long count(String situation) {
    return world.marks().getOrDefault(situation, 0L);
  }

  /** A counter, summed over the running nodes. */
  long total(String counter) {
    return rig.running().stream()
        .mapToLong(host -> host.node().status().counters().get(counter))
        .sum();
  }

  /** From now on, the 10 s and the 15 s must hold whatever happens. */
  void keepTime() {
    rig.ledger().deadlines().enforceAfter(0);
  }

  /** Heals, lets whatever was held land, and requires that everything comes to rest. */
  void end() {
    faults.heal();
    rig.ledger().deadlines().enforceAfter(0);
    world.run(3_000);
    stopReaders();
    rig.healAndSettle(0);
  }
}
