package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.directory.BucketRecords;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.store.Marks;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node inherits more tables than it recovers at a time. */
@Tag("slow")
class ManyTablesStoriesTest {
  private static final int TABLES = 800;
  private static final int WANTED = 3;
  private static final String HEIR = "node-3";

  private Story story;
  private final List<String> records = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = 1)
  void waitingWritesPassTheOtherTablesWhichShareTheirRequests(long seed) {
    List<Stream> streams = loseTheOwner(seed);
    streams.subList(0, WANTED).forEach(stream -> story.send(stream.via(HEIR)));

    story.world.run(6_000);
    List<String> claims =
        requests.stream().filter(r -> Step.of(r) == Step.CLAIM).map(Request::key).toList();
    for (int i = 0; i < WANTED; i++) {
      assertThat(claims.indexOf(records.get(i)))
          .as("buckets handed on before it")
          .isBetween(0, TABLES / 8);
    }
    assertThat(count(Step.CLAIM)).isGreaterThanOrEqualTo(TABLES);
    assertThat(count(Step.IDS)).as("packs of write IDs").isLessThan(TABLES / 8);
    assertThat(requests)
        .filteredOn(r -> !r.writes() && r.key().startsWith(Marks.PREFIX + "buckets/"))
        .as("reads of the buckets' marks")
        .hasSizeLessThan(TABLES + TABLES / 8);
    story.end();
  }

  /** Hundreds of claims would otherwise land while a write's own segment is being stored. */
  @ParameterizedTest
  @ValueSource(longs = 1)
  void theyAreAcknowledgedWhileNoOtherBucketCanBeHandedOn(long seed) {
    List<Stream> streams = loseTheOwner(seed);
    List<Integer> wanted = List.of(0, TABLES / 2, TABLES - 1);
    List<String> free = wanted.stream().map(records::get).toList();
    story.faults.hold(r -> Step.of(r) == Step.CLAIM && !free.contains(r.key()), 2_100);
    List<Write> writes = wanted.stream().map(i -> story.send(streams.get(i).via(HEIR))).toList();

    story.world.run(2_000);

    assertThat(writes).allMatch(Write::acknowledged);
    story.end();
  }

  private List<Stream> loseTheOwner(long seed) {
    story = new Story(seed, 1);
    Host owner = leaveOneNode();
    List<Stream> streams = createTables();
    List<Write> earlier = streams.stream().map(story::send).toList();
    earlier.forEach(write -> story.until(write::acknowledged));
    story.until(story.rig.start(HEIR)::started);
    story.world.run(1_000);
    story.rig.store().intercept(exchange -> !requests.add(exchange.request()));
    story.faults.crash(owner, FOREVER);
    return streams;
  }

  private Host leaveOneNode() {
    story.stopReaders();
    List<Host> hosts = story.rig.running();
    hosts.stream().skip(1).forEach(host -> story.faults.crash(host, FOREVER));
    story.world.run(8_000);
    return hosts.getFirst();
  }

  private List<Stream> createTables() {
    Admin admin = new Admin(story.rig.clients());
    List<TableName> names = IntStream.range(0, TABLES).mapToObj(i -> Admin.name("t" + i)).toList();
    names.forEach(name -> admin.createWithDefaultRetention(name, 1));
    story.until(admin::idle);
    var tables = names.stream().map(story::load).toList();
    tables.forEach(table -> records.add(BucketRecords.key(table.ref(), 0)));
    return tables.stream().map(table -> new Stream(story.rig.clients(), table, 0, true)).toList();
  }

  private long count(Step step) {
    return requests.stream().filter(request -> Step.of(request) == step).count();
  }
}
