package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner may learn of a new partition spec from nothing but its committer's answer. */
final class NewSpecTest {
  private static final String BY_FIRST_COLUMN =
      """
      {"requirements": [], "updates": [
        {"action": "add-spec", "spec": {"spec-id": 1, "fields": [
          {"source-id": 1, "field-id": 1000, "name": "p", "transform": "identity"}]}},
        {"action": "set-default-spec", "spec-id": -1}]}""";

  @Test
  void itsNextFlushIsCommittedUnderThatSpec() {
    TestCluster cluster = new TestCluster(1, 3);
    StreamTable first = cluster.create(2);
    cluster.commit(0, first, cluster.flush(first, 0, 0, 1));
    TestNode committer = cluster.committer();
    int owner = committer == cluster.node(1) ? 2 : 1;
    cluster.commit(owner, first, cluster.flush(first, 1, 0, 1));
    JsonNode change = Json.read(BY_FIRST_COLUMN.getBytes(StandardCharsets.UTF_8), JsonNode.class);
    assertThat(committer.call("POST", "v1/namespaces/fleet/tables/events", change).status())
        .isEqualTo(200);

    StreamTable learned =
        cluster
            .loop
            .await(
                cluster
                    .node(owner)
                    .tables
                    .streams()
                    .commit(first.ref(), List.of(cluster.flush(first, 1, 1, 2))))
            .orElseThrow();

    assertThat(learned.layout().spec().isPartitioned()).isTrue();
    assertThat(cluster.commit(owner, learned, cluster.flush(learned, 1, 2, 3)))
        .containsExactly(1L, 3L);
  }
}
