package dev.firth.tables;

import static dev.firth.tables.TestCluster.files;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.rules.ExpiryGuard;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine expires snapshots while others write and read the table. */
final class EnginesExpiryTest extends HistoryFixture {
  @Test
  void itIsMadeThoughAnotherEngineCommitsFasterThanARootIsWritten() {
    table = cluster.create(1);
    stream(6);
    List<Long> oldest = SnapshotUtil.currentAncestorIds(cluster.read()).subList(4, 6);
    cluster.store.latency = true;

    var expiry = post(1, Map.of("action", "remove-snapshots", "snapshot-ids", oldest));
    for (int i = 0; !expiry.isDone(); i++) {
      var other = post(0, Map.of("action", "set-properties", "updates", Map.of("step", "" + i)));
      assertThat(cluster.loop.await(other).status()).isEqualTo(200);
      cluster.loop.advance(200);
    }

    assertThat(expiry.join().status()).isEqualTo(200);
    assertThat(cluster.read().snapshot(oldest.getLast())).isNull();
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
  void readersOfTheCurrentVersionGoOnWhenItsParentIsExpiredById() {
    table = cluster.create(1);
    stream(2);
    BaseTable reader = cluster.read();

    engine().expireSnapshots().expireSnapshotId(reader.currentSnapshot().parentId()).commit();

    assertThatCode(() -> files(reader.newScan())).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itSparesAFileThatWasRemovedAndAddedAgain(boolean streams) {
    DataFile file = removedFile(streams, Map.of());
    engine().newAppend().appendFile(file).commit();
    append();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    assertThat(files(cluster.read().newScan())).hasSize(3);
    Reachable.checkNothingIsMissing(cluster);
  }

  /** The library also cleans up after the snapshots that went while it ran. */
  @Test
  void itSparesSuchAFileWhenFirthExpiresTheRemovalMeanwhile() {
    DataFile file = removedFile(false, Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, "1000"));
    engine().newAppend().appendFile(file).commit();
    append();
    TableOperations real = ((BaseTable) engine()).operations();
    InvocationHandler pauseAtCommit =
        (_, method, arguments) -> {
          if (method.getName().equals("commit")) {
            cluster.node(0).tables.start();
            cluster.loop.advance(TestCluster.GRACE_MS / 2);
          }
          return method.invoke(real, arguments);
        };
    Object pausing =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {TableOperations.class}, pauseAtCommit);

    new BaseTable((TableOperations) pausing, "events")
        .expireSnapshots()
        .expireOlderThan(0)
        .commit();

    assertThat(SnapshotUtil.currentAncestors(cluster.read()))
        .extracting(Snapshot::operation)
        .containsOnly("append");
    Reachable.checkNothingIsMissing(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRemovedFileIsDeletedHoweverManyVersionsFollowedItsRemoval(int later) {
    DataFile file = removedFile(true, Map.of());
    for (int i = 0; i < later; i++) {
      append();
    }

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    collect();

    assertThat(cluster.store.keys("tables/")).noneMatch(file.location()::endsWith);
    Reachable.checkNothingElseIsLeft(cluster);
  }

  @Test
  void itCanRemoveUnusedSchemasBesideTheGuard() {
    removedFile(false, Map.of());
    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(engine().refs()).containsKey(ExpiryGuard.BRANCH);
    // As releases up to 0.4.0 wrote the guard.
    editCheckpoint(metadata -> ((ObjectNode) metadata.at("/snapshots/0")).remove("schema-id"));
    engine().updateSchema().addColumn("speed", Types.LongType.get()).commit();
    append();

    engine().expireSnapshots().expireOlderThan(Long.MAX_VALUE).cleanExpiredMetadata(true).commit();

    assertThat(engine().schemas()).hasSize(1);
    assertThat(files(cluster.read().newScan())).hasSize(2);
    Reachable.checkNothingIsMissing(cluster);
  }

  /** Makes a table of two files, and takes one out. */
  private DataFile removedFile(boolean streams, Map<String, String> properties) {
    table = cluster.create(1);
    if (streams) {
      stream(2);
    } else {
      recreateWithoutStreams(properties);
      append();
      append();
    }
    DataFile file = files(engine().newScan()).getFirst();
    engine().newDelete().deleteFile(file).commit();
    return file;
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
