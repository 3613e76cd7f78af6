package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.api.ApiResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commits that are each well formed, but would leave a table that cannot be used. */
final class MetadataLimitsTest extends HistoryFixture {
  @Test
  void propertiesStopAtALimitAndCanBeRemovedAgain() {
    cluster.create(1);
    Map<String, String> many =
        IntStream.range(0, 8)
            .boxed()
            .collect(Collectors.toMap(i -> "a" + i, _ -> "x".repeat(1 << 20)));
    Map<String, String> more = Map.of("b", "x".repeat(9 << 20));
    assertThat(commit(Map.of("action", "set-properties", "updates", many)).status()).isEqualTo(200);

    assertThat(commit(Map.of("action", "set-properties", "updates", more)).status()).isEqualTo(413);
    commit(Map.of("action", "remove-properties", "removals", many.keySet()));
    assertThat(commit(Map.of("action", "set-properties", "updates", more)).status()).isEqualTo(200);
  }

  @Test
  void snapshotsStopAtALimitThoughSettingsCanStillBeChanged() {
    table = cluster.create(1);
    String large = "x".repeat(3 << 20);
    engine().newAppend().appendFile(newFile()).set("note", large).commit();

    assertThatThrownBy(() -> engine().newAppend().appendFile(newFile()).set("note", large).commit())
        .hasMessageContaining("Expire snapshots");
    engine().updateProperties().set("firth.recent-snapshots", "4").commit();
  }

  @Test
  void aPartitionFieldsIdIsNotGivenToAnother() {
    cluster.create(1);
    assertThat(addSpec(1, 2, "day", 1000).status()).isEqualTo(200);

    assertThat(addSpec(2, 2, "hour", 1000).status()).isEqualTo(400);
    assertThat(addSpec(2, 3, "identity", 1000).body()).asString().contains("Give it a new one");
    assertThat(addSpec(2, 2, "void", 1000).status()).isEqualTo(200);
    assertThat(addSpec(3, 2, "hour", 1001).status()).isEqualTo(200);
  }

  private ApiResponse addSpec(int id, int source, String transform, int fieldId) {
    Object field =
        Map.of("source-id", source, "field-id", fieldId, "name", "p" + id, "transform", transform);
    return commit(
        Map.of("action", "add-spec", "spec", Map.of("spec-id", id, "fields", List.of(field))));
  }

  private ApiResponse commit(Object update) {
    return cluster
        .node(0)
        .call(
            "POST",
            "v1/namespaces/fleet/tables/events",
            Map.of("requirements", List.of(), "updates", List.of(update)));
  }
}
