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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node inherits more tables than it recovers at a time. */
class ManyTablesStoriesTest {
  private static final int TABLES = 800;
  private static final int WANTED = 3;

  private Story story;
  private final List<Request> requests = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = 1)
  void waitingWritesPassTheOtherTablesWhichShareTheirRequests(long seed) {
    story = new Story(seed, 1);
    Host owner = leaveOneNode();
    List<Stream> streams = createTables();
    List<Write> earlier = streams.stream().map(story::send).toList();
    earlier.forEach(write -> story.until(write::acknowledged));
    Host heir = story.rig.start("node-3");
    story.until(heir::started);
    story.world.run(1_000);
    story.rig.store().intercept(exchange -> !requests.add(exchange.request()));

    story.faults.crash(owner, FOREVER);
    List<Stream> wanted = streams.subList(0, WANTED);
    wanted.forEach(stream -> story.send(stream.via(heir.name())));

    story.world.run(6_000);
    List<String> claims =
        requests.stream().filter(r -> Step.of(r) == Step.CLAIM).map(Request::key).toList();
    for (int i = 0; i < WANTED; i++) {
      String record = BucketRecords.key(story.load(Admin.name("t" + i)).ref(), 0);
      assertThat(claims.indexOf(record)).as("buckets handed on before it").isBetween(0, TABLES / 8);
    }
    assertThat(count(Step.CLAIM)).isGreaterThanOrEqualTo(TABLES);
    assertThat(count(Step.IDS)).as("packs of write IDs").isLessThan(TABLES / 8);
    assertThat(requests)
        .filteredOn(r -> !r.writes() && r.key().startsWith(Marks.PREFIX + "buckets/"))
        .as("reads of the buckets' marks")
        .hasSizeLessThan(TABLES + TABLES / 8);
    story.end();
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
    return names.stream()
        .map(name -> new Stream(story.rig.clients(), story.load(name), 0, true))
        .toList();
  }

  private long count(Step step) {
    return requests.stream().filter(request -> Step.of(request) == step).count();
  }
}
