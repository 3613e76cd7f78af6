package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Writes;
import dev.firth.sim.check.Write;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A long comment weighs what many columns do, and is quicker to simulate. */
class HeavySchemasStoriesTest {
  /** A node has room for two. */
  private static final int TABLES = 7;

  private static final String TABLE =
      """
      {"name": "%s", "properties": {"firth.bucket-key": "key", "firth.buckets": "1"},
       "schema": {"type": "struct", "fields": [
        {"id": 1, "name": "key", "type": "long", "required": true, "doc": "%s"},
        {"id": 2, "name": "value", "type": "long", "required": true},
        {"id": 3, "name": "check", "type": "int", "required": true}]}}""";

  private final Story story = new Story(1, 1, new Rig.Budgets(2 << 20, 1 << 20, 3_600_000));

  @Test
  void moreTablesThanFitTakeTheirWritesInTurnAlsoAfterACrash() {
    List<StreamTable> tables = IntStream.range(0, TABLES).mapToObj(n -> create("t" + n)).toList();
    List<Stream> streams =
        tables.stream().map(table -> new Stream(story.rig.clients(), table, 0, true)).toList();

    writeToAll(streams);
    for (Host host : story.rig.network().hosts()) {
      Writes node = host.node().writes();
      assertThat(tables).filteredOn(table -> node.holdsSchemas(table.ref())).hasSizeLessThan(3);
    }
    story.write(story.stream(0));
    story.faults.crash(story.owner(0), Story.FOREVER);
    writeToAll(streams);

    story.end();
  }

  private void writeToAll(List<Stream> streams) {
    List<Write> writes = streams.stream().map(story::send).toList();
    story.until(() -> writes.stream().allMatch(Write::acknowledged));
  }

  private StreamTable create(String name) {
    Api api = story.rig.clients().api();
    String body = TABLE.formatted(name, "x".repeat(70_000));
    Api.Reply made =
        story.await(then -> api.catalog("POST", "namespaces/fleet/tables", body, then));
    assertThat(made.ok()).isTrue();
    CompletableFuture<StreamTable> found = api.once(node -> node.writes().lookUp(Admin.name(name)));
    story.until(found::isDone);
    return found.join();
  }
}
