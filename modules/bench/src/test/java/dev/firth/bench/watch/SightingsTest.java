package dev.firth.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.bench.check.Breach;
import dev.firth.bench.check.Version;
import dev.firth.bench.check.Violation;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.workload.WorkloadFile;
import dev.firth.runtime.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SightingsTest {
  private final Violations violations = new Violations();
  private final Sightings sightings;

  SightingsTest() throws IOException {
    sightings = new Sightings(new Scenario(WorkloadFile.demo(), "n", 0).busiestTable(), violations);
  }

  @Test
  void overlappingLoadsMayEndInAnyOrder() {
    Sightings.Newest before = sightings.newest();
    sightings.loaded(before, version(2, 20), "b", 100);
    sightings.loaded(before, version(1, 10), "a", 200);

    assertThat(violations.list()).isEmpty();
    assertThat(sightings.versions()).map(Version::seen).containsExactly(100L, 100L);
  }

  @Test
  void aLaterLoadMayNotFindAnEarlierVersion() {
    sightings.loaded(sightings.newest(), version(2, 20), "b", 100);
    sightings.loaded(sightings.newest(), version(1, 10), "a", 200);
    assertWentBackward();
  }

  @Test
  void aTableMayNotVanish() {
    sightings.absent(sightings.newest());
    sightings.loaded(sightings.newest(), version(1, 10), "a", 100);
    assertThat(violations.list()).isEmpty();
    sightings.absent(sightings.newest());
    assertWentBackward();
  }

  @Test
  void oneNumberMayNotNameTwoSnapshots() {
    sightings.loaded(sightings.newest(), version(1, 10), "a", 100);
    sightings.loaded(sightings.newest(), version(1, 11), "b", 200);
    assertWentBackward();
  }

  private void assertWentBackward() {
    assertThat(violations.list()).map(Violation::breach).containsExactly(Breach.BACKWARD_VERSION);
  }

  private static JsonNode version(long sequence, long id) {
    ObjectNode metadata = Json.MAPPER.createObjectNode().put("current-snapshot-id", id);
    metadata
        .putArray("snapshots")
        .addObject()
        .put("snapshot-id", id)
        .put("sequence-number", sequence);
    return metadata;
  }
}
