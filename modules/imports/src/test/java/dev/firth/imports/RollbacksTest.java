package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table remembers the files of just those imports that its current version comes from. */
class RollbacksTest {
  private static final int FILES = 8;

  private final Jobs jobs = new Jobs();

  private record Version(long snapshot, Set<Integer> files) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void throughLoadsReplacementsAndMovesInBothDirections(int seed) {
    Random random = new Random(seed);
    List<Version> versions = new ArrayList<>();
    Set<Integer> files = Set.of();
    jobs.create("");
    for (int step = 0; step < 25; step++) {
      if (step > 1 && random.nextInt(5) < 2) {
        Version chosen = versions.get(random.nextInt(versions.size()));
        moveTo(chosen.snapshot());
        files = chosen.files();
      } else {
        int file = random.nextInt(FILES);
        boolean replaces = random.nextInt(5) == 0;
        String how = files.contains(file) ? "'append': true" : "'new_files': true";
        long snapshot = load("i" + step, file, replaces ? "'replace': 'table'" : how);
        files = new TreeSet<>(replaces ? Set.of() : files);
        files.add(file);
        versions.add(new Version(snapshot, files));
      }
      if (random.nextInt(4) > 0) {
        assertThat(loaded()).as("step %d", step).containsExactlyElementsOf(files);
      }
    }
  }

  @Test
  void aCommitSeesAMoveForwardThatCameAfterItsPlan() {
    jobs.create("");
    long monday = load("monday", 0, "'new_files': true");
    long tuesday = load("tuesday", 1, "'new_files': true");
    moveTo(monday);
    jobs.prepare("again", "'new_files': true, 'inputs': ['/1']", "tue");
    moveTo(tuesday);

    refused(() -> jobs.node.ask("POST again/commit"), "/1");
  }

  @Test
  void aLostOutcomeMakesNoFileNew() {
    jobs.create("");
    long monday = load("monday", 0, "'new_files': true");
    load("tuesday", 1, "'new_files': true");
    jobs.loop.advance(5_000);
    jobs.store.delete(List.of("imports/outcomes/monday")).join();
    moveTo(monday);

    refused(this::loaded, "lacks 1 of its imports");
    load("afresh", 2, "'replace': 'table'");
    assertThat(loaded()).containsExactly(2);
  }

  private long load(String id, int file, String how) {
    jobs.load(id, how + ", 'inputs': ['/" + file + "']", "mon");
    return jobs.node.table("GET").at("/metadata/current-snapshot-id").asLong();
  }

  private void moveTo(long snapshot) {
    String move =
        "{'requirements': [], 'updates': [{'action': 'set-snapshot-ref', 'ref-name': 'main', 'type': 'branch', 'snapshot-id': %d}]}";
    JsonNode answer =
        jobs.node.catalog("POST", "/fleet/tables/history", json(move.formatted(snapshot)));
    assertThat(answer.get("error")).isNull();
  }

  private List<Integer> loaded() {
    List<String> names = IntStream.range(0, FILES).mapToObj("'/%d'"::formatted).toList();
    JsonNode answer =
        jobs.node.ask("POST fleet.history/loaded-files", json("{'files': " + names + "}"));
    return answer.path("loaded").valueStream().map(JsonNode::asInt).toList();
  }
}
