package dev.firth.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Bulk;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api.Reply;
import dev.firth.sim.load.Planner;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.Worker;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Imports with overlapping files, and some that replace the table, race while their planners and
 * workers misbehave and nodes are killed. The checks of every version require each import to be
 * whole or absent, each file to be there once, and every streamed row to stay.
 */
class RacingLoadsStoriesTest {
  private static final TableName HISTORY = Admin.name("history");
  private static final int SEEDS = Integer.getInteger("firth.sim.loads", 8);

  static LongStream seeds() {
    return LongStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void importsRaceIntoATableWithoutStreams(long seed) {
    Story story = new Story(seed, 1);
    JsonNode schema =
        Json.read(Planner.plan(HISTORY, 1, true).getBytes(UTF_8), JsonNode.class).get("schema");
    String table = "{\"name\": \"history\", \"schema\": " + schema + "}";
    String path = "namespaces/" + HISTORY.namespace() + "/tables";
    story.<Reply>await(then -> story.rig.clients().api().catalog("POST", path, table, then));
    story.watch(HISTORY);

    assertThat(race(story, HISTORY, () -> {})).anyMatch(Bulk::visible);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void importsRaceWithTheFirstStreamedRows(long seed) {
    Story story = new Story(seed, 1);
    Stream stream = story.stream(0);
    long fromMs = story.world.nowMs() + story.world.between(5_000, 40_000);

    Runnable write =
        () -> {
          if (story.world.nowMs() > fromMs && !stream.full()) {
            story.send(stream);
          }
        };
    assertThat(race(story, Story.TABLE, write)).anyMatch(Bulk::visible);
  }

  private static List<Bulk> race(Story story, TableName table, Runnable eachSecond) {
    List<Bulk> bulks = new ArrayList<>();
    List<Planner> planners = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      for (int i = 0; second % 10 == 0 && i < 3; i++) {
        boolean replaces = story.world.chance(0.3);
        int first = (int) story.world.between(0, 8);
        List<String> files = List.of("/in/" + first, "/in/" + (first + 1));
        bulks.add(story.rig.ledger().newImport(Worker.PART_ROWS).loading(files, replaces));
        Map<String, Object> plan = new TreeMap<>(Map.of("table", table.toString(), "parts", 1));
        plan.put("inputs", List.of(files));
        plan.putAll(replaces ? Map.of("replace", "table") : Map.of("new_files", true));
        planners.add(
            new Planner(story.rig.clients(), bulks.getLast(), new String(Json.write(plan), UTF_8)));
      }
      if (second % 8 == 4) {
        story.faults.trap(
            request ->
                request.writes()
                    && (Step.of(request) == Step.HEAD || request.key().contains("/_loaded/")),
            story.world.oneOf(Mishap.values()),
            3_000);
      }
      if (second % 15 == 9 && !story.rig.running().isEmpty()) {
        story.faults.crash(story.world.pick(story.rig.running()), 2_000);
      }
      eachSecond.run();
      story.world.run(1_000);
    }
    story.faults.heal();
    story.until(() -> planners.stream().allMatch(Planner::over));
    story.end();
    return bulks;
  }
}
