package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoredEntriesTest {
  private static final int BOUND_BYTES = 100 << 10;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final StreamTable table = cluster.create(1);
  private final PartitionSpec spec = table.layout().spec();
  private final Random random = new Random(1);

  /** After six commits, the one that follows has remembered manifests to take in. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 7})
  void storedAndHeldEntriesMakeOneVersionOfSmallManifests(int before) {
    cluster.trickle(table, before + 1);
    long parent = cluster.read().currentSnapshot().snapshotId();
    List<DataFile> files = files(200);
    Flush stored = stored(before + 1, files);
    Flush held = cluster.flush(table, 0, before + 201, before + 202);

    assertThat(Json.write(stored).length).isLessThan(20 << 10);
    assertThat(cluster.commit(1, table, stored, held)).containsExactly(before + 202L);

    BaseTable read = cluster.read();
    List<String> added = new ArrayList<>();
    read.newIncrementalAppendScan()
        .fromSnapshotExclusive(parent)
        .planFiles()
        .forEach(task -> added.add(task.file().location()));
    assertThat(added)
        .hasSize(201)
        .containsAll(TestCluster.uris(files))
        .contains(TestCluster.uri(table, held));
    assertThat(read.currentSnapshot().parentId()).isEqualTo(parent);
    assertThat(read.currentSnapshot().summary()).containsEntry("added-records", "201");
    assertThat(read.currentSnapshot().allManifests(read.io()))
        .allMatch(manifest -> manifest.length() < 4 << 20);
  }

  @Test
  void theyStayForAsLongAsTheirFlushWaitsAndGoAfterItsCommit() {
    cluster.nodes.forEach(node -> node.tables.start());
    cluster.trickle(table, 1);
    Flush stored = stored(1, files(10));
    List<String> keys = keys();

    cluster.loop.advance(5 * TestCluster.GRACE_MS);
    assertThat(keys()).isNotEmpty().isEqualTo(keys);

    assertThat(cluster.commit(1, table, stored)).containsExactly(11L);
    cluster.loop.advance(3 * TestCluster.GRACE_MS);
    assertThat(keys()).isEmpty();
    assertThat(TestCluster.files(cluster.read().newScan())).hasSize(11);
  }

  @Test
  void aFlushWhoseEntriesAreMissingIsNotCommitted() {
    Flush stored = stored(0, files(10));
    cluster.loop.await(cluster.node(0).storage.delete(List.of(keys().getLast())));

    assertThatThrownBy(() -> cluster.commit(1, table, stored)).hasMessageContaining("is missing");
    assertThat(cluster.commit(0, table)).containsExactly(0L);
  }

  /** A node of 0.6.0 ignores their location, and must not commit the rows without their files. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void whatStandsForThemCannotBeTakenForNoFiles(int files) {
    Entries all = Entries.of(spec, files(files));
    Entries stored = Entries.at(new Entries.Location("key", 1), List.of(all));

    assertThatThrownBy(() -> new ManifestBuilder(spec, 1).add(stored))
        .hasRootCauseInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aListOfManifestsHasNoVeryLongRangesOfPartitions(int fields) {
    Schema schema =
        new Schema(
            IntStream.rangeClosed(1, fields)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.StringType.get()))
                .toList());
    PartitionSpec.Builder byAll = PartitionSpec.builderFor(schema);
    schema.columns().forEach(column -> byAll.identity(column.name()));
    PartitionSpec wide = byAll.build();
    DataFile file =
        cluster
            .file(wide, table.dataPrefix(), 1)
            .withPartitionValues(Collections.nCopies(fields, "x".repeat(1_024)))
            .build();

    Manifest manifest =
        new ManifestBuilder(wide, 1).add(Entries.of(wide, List.of(file))).build("").manifest();

    assertThat(manifest.partitions()).hasSize(fields == 3 ? 3 : 0);
  }

  private List<String> keys() {
    return cluster.loop.await(cluster.node(0).storage.list("tables/")).stream()
        .map(Listed::key)
        .filter(StoredEntries::isOne)
        .toList();
  }

  private Flush stored(long from, List<DataFile> files) {
    cluster.ends.put(0, from + files.size());
    Flush flush =
        new Flush(
            List.of(new Flush.Range(0, from, from + files.size())),
            files.stream().map(file -> Entries.of(spec, List.of(file))).toList(),
            cluster.loop.wallMs(),
            cluster.loop.wallMs());
    return cluster.loop.await(
        StoredEntries.storeAll(cluster.loop, cluster.node(1).storage, table.ref().uuid(), flush));
  }

  private List<DataFile> files(int count) {
    return IntStream.range(0, count).mapToObj(_ -> fileWithALongBound()).toList();
  }

  private DataFile fileWithALongBound() {
    byte[] bound = new byte[BOUND_BYTES];
    random.nextBytes(bound);
    Metrics metrics =
        new Metrics(1L, null, null, null, null, Map.of(101, ByteBuffer.wrap(bound)), null);
    return cluster.file(spec, table.dataPrefix(), 1).withMetrics(metrics).build();
  }
}
