package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

/** One node inherits more tables than it recovers at a time. */
class ManyTablesStoriesTest {
  private static final int TABLES = 800;

  private final Story story = new Story(1, 1);
  private final List<Request> requests = new ArrayList<>();

  @Test
  void aWaitingWritePassesTheOtherTablesWhichShareTheirRequests() {
    Host owner = leaveOneNode();
    List<Stream> streams = createTables();
    List<Write> earlier = streams.stream().map(story::send).toList();
    earlier.forEach(write -> story.until(write::acknowledged));
    Host heir = story.rig.start("node-3");
    story.until(heir::started);
    story.world.run(1_000);
    story.rig.store().intercept(exchange -> !requests.add(exchange.request()));

    story.faults.crash(owner, FOREVER);
    story.write(streams.get(TABLES / 2).via(heir.name()));

    assertThat(count(Step.CLAIM)).as("buckets handed on before the write").isLessThan(TABLES / 8);
    story.until(() -> !requests.isEmpty() && Step.of(requests.getLast()) == Step.RETIRE);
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
