package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeManifestsTest extends HistoryFixture {
  private static final int MANIFESTS = 8;
  private static final int BYTES = 1 << 20;

  @Test
  void theLargeManifestsOfACommitAreReadInTurn() throws IOException {
    cluster.memoryBytes = 4 * BYTES;
    restartNodes();
    table = cluster.create(1);
    Table engine = engine();
    AppendFiles append = engine.newFastAppend();
    for (int n = 0; n < MANIFESTS; n++) {
      append.appendManifest(manifest(engine, n));
    }

    append.commit();

    assertThat(cluster.store.mostBytesBeingRead).isBetween((long) BYTES, 2L * BYTES);
    assertThat(TestCluster.files(cluster.read().newScan())).hasSize(MANIFESTS);
  }

  @Test
  void aManifestThatCannotFitIsRefusedUnread() throws IOException {
    cluster.memoryBytes = BYTES;
    restartNodes();
    table = cluster.create(1);
    Table engine = engine();
    ManifestFile manifest = manifest(engine, 0);
    cluster.store.putNow(
        manifest.path().substring(cluster.store.root().length()), new byte[65 << 20]);

    assertThatThrownBy(() -> engine.newFastAppend().appendManifest(manifest).commit())
        .hasMessageContaining("has 65 MiB, and this node has memory for 64");
    assertThat(cluster.store.mostBytesBeingRead).isLessThan(BYTES);
  }

  @Test
  void soIsOneOfTooManyFilesHoweverSmallItIs() throws IOException {
    cluster.memoryBytes = BYTES;
    restartNodes();
    table = cluster.create(1);
    Table engine = engine();
    ManifestFile manifest = manifestOf(engine, (1 << 19) + 1);

    assertThatThrownBy(() -> engine.newFastAppend().appendManifest(manifest).commit())
        .hasMessageContaining("lists 524289 files, and this node has memory for 524288");
  }

  @Test
  void theRangesOfMoreFilesThanAreHeldAtOnceTakeInEveryOne() throws IOException {
    table = cluster.create(1);
    byte[] file =
        stored(manifestOf(engine(), 100_000).path().substring(cluster.store.root().length()));
    List<String> uris = new ArrayList<>();

    ManifestStats stats = ManifestStats.of(file, "", null, 0, uris::add);

    assertThat(stats.ranges()).hasSizeLessThan(5);
    assertThat(uris)
        .hasSize(100_000)
        .allMatch(uri -> stats.mayHoldAny(new TreeSet<>(List.of(uri))));
    assertThat(stats.mayHoldAny(new TreeSet<>(List.of("s3://bucket/1/")))).isFalse();
  }

  /** A refusal makes the engine load the table again, and its next commit needs no rebase. */
  @ParameterizedTest
  @CsvSource({"30000, 16, 409", "60000, 256, 200"})
  void aStaleCommitIsRebasedOnlyIfItsFilesFitTheMemory(int files, int megabytes, int status)
      throws IOException {
    cluster.memoryBytes = (long) megabytes << 20;
    restartNodes();
    table = cluster.create(1);
    stream(1);
    Table engine = engine();
    Snapshot stale = engine.newFastAppend().appendManifest(manifestOf(engine, files)).apply();
    stream(1);
    Object main =
        Map.of("type", "assert-ref-snapshot-id", "ref", "main", "snapshot-id", stale.parentId());
    // A commit of Iceberg's Java library is not rebased, as that library retries by itself.
    JsonNode snapshot = Json.MAPPER.readTree(SnapshotParser.toJson(stale));
    snapshot.withObject("summary").retain("operation");
    Object added = Map.of("action", "add-snapshot", "snapshot", snapshot);
    Object moved =
        Map.of(
            "action",
            "set-snapshot-ref",
            "ref-name",
            "main",
            "type",
            "branch",
            "snapshot-id",
            stale.snapshotId());

    ApiResponse answer =
        cluster
            .node(0)
            .call(
                "POST",
                "v1/namespaces/fleet/tables/events",
                Map.of(
                    "requirements",
                    List.of(Map.of("type", "assert-table-uuid", "uuid", engine.uuid()), main),
                    "updates",
                    List.of(added, moved)));

    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(status);
  }

  /** The files lie in three folders, in no order. */
  private static ManifestFile manifestOf(Table engine, int files) throws IOException {
    String uri = engine.location() + "/metadata/many.avro";
    ManifestWriter<DataFile> writer =
        ManifestFiles.write(2, engine.spec(), engine.io().newOutputFile(uri), null);
    Random random = new Random(1);
    DataFiles.Builder file =
        DataFiles.builder(engine.spec()).withFileSizeInBytes(1).withRecordCount(1);
    try (writer) {
      for (int n = 0; n < files; n++) {
        writer.add(
            file.withPath("s3://bucket/" + n % 3 * 2 + "/" + random.nextLong() + ".parquet")
                .build());
      }
    }
    return writer.toManifestFile();
  }

  private ManifestFile manifest(Table engine, int number) throws IOException {
    byte[] bound = new byte[BYTES];
    new Random(number).nextBytes(bound);
    Metrics metrics =
        new Metrics(1L, null, null, null, null, Map.of(999, ByteBuffer.wrap(bound)), null);
    String uri = engine.location() + "/metadata/large-" + number + ".avro";
    ManifestWriter<DataFile> writer =
        ManifestFiles.write(2, engine.spec(), engine.io().newOutputFile(uri), null);
    try (writer) {
      writer.add(DataFiles.builder(engine.spec()).copy(newFile()).withMetrics(metrics).build());
    }
    return writer.toManifestFile();
  }
}
