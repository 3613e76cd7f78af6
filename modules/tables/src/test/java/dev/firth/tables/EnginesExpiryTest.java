package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An engine expires snapshots while others write and read the table. */
final class EnginesExpiryTest extends HistoryFixture {
  @Test
  void itIsMadeThoughAnotherEngineCommitsFasterThanARootIsWritten() {
    table = cluster.create(1);
    stream(6);
    long oldest = SnapshotUtil.oldestAncestor(cluster.read()).snapshotId();
    cluster.store.latency = true;

    var expiry = post(1, Map.of("action", "remove-snapshots", "snapshot-ids", List.of(oldest)));
    for (int i = 0; !expiry.isDone(); i++) {
      var other = post(0, Map.of("action", "set-properties", "updates", Map.of("step", "" + i)));
      assertThat(cluster.loop.await(other).status()).isEqualTo(200);
      cluster.loop.advance(200);
    }

    assertThat(expiry.join().status()).isEqualTo(200);
    assertThat(cluster.read().snapshot(oldest)).isNull();
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(6);
    Reachable.checkNothingIsMissing(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itMayNameMoreSnapshotsThanAreLeft(int updates) {
    table = cluster.create(1);
    stream(12);
    List<Long> ids = SnapshotUtil.currentAncestorIds(cluster.read());
    Object first = Map.of("action", "remove-snapshots", "snapshot-ids", ids.subList(3, 12));
    assertThat(cluster.loop.await(post(0, first)).status()).isEqualTo(200);
    assertThat(cluster.read().snapshots()).hasSizeLessThan(10);

    Object late = Map.of("action", "remove-snapshots", "snapshot-ids", ids.subList(2, 12));
    ApiResponse answer = cluster.loop.await(post(1, Collections.nCopies(updates, late).toArray()));

    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    assertThat(cluster.read().snapshot(ids.get(2)).summary()).containsKey("firth.expired-ms");
    assertThat(planned(cluster.read().newIncrementalAppendScan())).hasSize(12);
    Reachable.checkNothingIsMissing(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rolled back", "staged", "delete files"})
  void readersOfTheCurrentVersionGoOnInATableWithOneName(String shape) {
    table = cluster.create(1);
    recreateWithoutStreams(Map.of());
    long first = append();
    switch (shape) {
      case "rolled back" -> {
        append();
        engine().manageSnapshots().rollbackTo(first).commit();
      }
      case "staged" -> engine().newAppend().appendFile(newFile()).stageOnly().commit();
      default -> deleteRows(first, files(engine().newScan()).getFirst()).commit();
    }
    append();
    BaseTable reader = cluster.read();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThatCode(() -> files(reader.newScan())).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "The commit does not tell that the expiry named an ID",
      withExceptions = AssertionError.class)
  void readersOfTheCurrentVersionGoOnWhenItsParentIsExpiredById() {
    table = cluster.create(1);
    stream(2);
    BaseTable reader = cluster.read();

    engine().expireSnapshots().expireSnapshotId(reader.currentSnapshot().parentId()).commit();

    assertThatCode(() -> files(reader.newScan())).doesNotThrowAnyException();
  }

  private long append() {
    engine().newAppend().appendFile(newFile()).commit();
    return engine().currentSnapshot().snapshotId();
  }

  private CompletableFuture<ApiResponse> post(int node, Object... updates) {
    byte[] body = Json.write(Map.of("requirements", List.of(), "updates", List.of(updates)));
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    return cluster
        .node(node)
        .tables
        .catalog()
        .handle(new ApiRequest("POST", path, Map.of(), Map.of(), body, Access.OPEN, () -> false));
  }
}
