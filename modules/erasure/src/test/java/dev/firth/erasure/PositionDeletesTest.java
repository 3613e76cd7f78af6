package dev.firth.erasure;

import static dev.firth.erasure.OneNode.EVENTS;
import static dev.firth.erasure.OneNode.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A table that takes flushes is compacted while an engine deletes rows by their positions. */
class PositionDeletesTest {
  private static final long HOUR_MS = 3_600_000;

  private final OneNode node = new OneNode(HOUR_MS);
  private final Engine engine = new Engine(node, "firth.compaction.files", "8");
  private final List<Integer> expected = new ArrayList<>();
  private int written;

  @Test
  void frequentDeletesLeaveFewFilesOfEitherKind() {
    for (int round = 0; round < 40; round++) {
      flushes(4);
      deleteFrom(flush(), round % 2);
      assertThat(engine.numbers()).isEqualTo(expected);
    }
    assertThat(node.liveFiles()).isLessThan(30);

    node.loop.advance(HOUR_MS);

    assertThat(node.liveFiles()).isLessThan(8);
    assertThat(engine.table().currentSnapshot().deleteManifests(engine.io())).isEmpty();
    assertThat(engine.numbers()).isEqualTo(expected);
  }

  @Test
  void everyVersionThatThinningLeavesLacksTheRowsThatWereDeletedByThen() {
    engine.table().updateProperties().set("firth.recent-snapshots", "4").commit();
    deleteFrom(flush(), 0);
    long deletedAt = engine.table().currentSnapshot().sequenceNumber();
    flushes(200);
    node.loop.advance(3 * HOUR_MS);

    Table table = engine.table();
    assertThat(table.snapshots()).as("thinned, of over 200").hasSizeLessThan(100);
    for (Snapshot version : table.snapshots()) {
      if (version.sequenceNumber() >= deletedAt) {
        assertThat(IcebergGenerics.read(table).useSnapshot(version.snapshotId()).build())
            .map(row -> row.getField("n"))
            .contains(1)
            .doesNotContain(0);
      }
    }
  }

  @Test
  void aFileWhoseRowsAreAllDeletedGoesWithItsDeleteFiles() {
    DataFile file = flush();
    deleteFrom(file, 0);
    deleteFrom(file, 1);

    node.loop.advance(HOUR_MS);

    assertThat(engine.table().currentSnapshot().summary())
        .containsEntry("total-data-files", "0")
        .containsEntry("total-delete-files", "0");
  }

  @Test
  void aSecondDeleteThatArrivesWhileTheFirstIsAppliedCounts() {
    DataFile file = flush();
    deleteFrom(file, 0);
    node.beforeRewrite = () -> deleteFrom(file, 1);

    node.loop.advance(HOUR_MS);

    assertThat(node.count("compactions_lost")).isOne();
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aMergeLosesToADeleteOfOneOfItsRows() {
    DataFile first = flush();
    node.beforeRewrite = () -> deleteFrom(first, 1);

    flushes(40);

    assertThat(node.count("compactions_lost")).isOne();
    assertThat(node.liveFiles()).isLessThan(20);
    assertThat(engine.numbers()).isEqualTo(expected);
  }

  @Test
  void aMergeOutlivesADeleteInAnotherFile() throws IOException {
    DataFile other = engine.upload("other", 1);
    engine.table().newAppend().appendFile(other).commit();
    node.beforeRewrite = () -> commit(deleteOf(other, 0));

    flushes(40);

    assertThat(node.count("compactions")).isPositive();
    assertThat(node.count("compactions_lost")).isZero();
    assertThat(engine.numbers()).isEqualTo(expected);
  }

  @Test
  void aDeleteFileWithoutBoundsIsAppliedToEveryOlderFile() {
    engine.table().updateProperties().set("firth.compaction.enabled", "false").commit();
    DataFile first = flush();
    flushes(11);
    DeleteFile bounded = deleteOf(first, 0);
    commit(
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withPath(bounded.location())
            .withFileSizeInBytes(bounded.fileSizeInBytes())
            .withRecordCount(1)
            .build());
    expected.removeFirst();
    engine.table().updateProperties().remove("firth.compaction.enabled").commit();

    node.loop.advance(HOUR_MS);

    assertThat(node.liveFiles()).isLessThan(8);
    assertThat(engine.numbers()).isEqualTo(expected);
  }

  @Test
  void anUnreadableDeleteFileKeepsOnlyItsOwnDataFile() {
    DataFile first = flush();
    DeleteFile delete = deleteOf(first, 0);
    commit(delete);
    String key = node.storage.key(delete.location()).orElseThrow();
    node.store.put(key, Unpooled.wrappedBuffer(new byte[50])).join();

    flushes(20);
    node.loop.advance(HOUR_MS);
    assertThat(engine.files()).hasSizeLessThan(8);

    // Fewer than eight files are not worth a merge, and chance decides how many the last one left.
    engine.table().updateProperties().set("firth.compaction.enabled", "false").commit();
    flushes(8);
    node.loop.advance(HOUR_MS);
    engine.table().updateProperties().remove("firth.compaction.enabled").commit();
    node.loop.advance(HOUR_MS);

    assertThat(engine.files()).hasSize(2).map(DataFile::location).contains(first.location());
  }

  @Test
  void filesBehindAnEqualityDeleteStayAndCountAsBacklog() {
    flushes(5);
    engine.deleteOnRead(expected.removeFirst());

    node.loop.advance(HOUR_MS);

    assertThat(node.liveFiles()).isEqualTo(5);
    assertThat(node.upkeep.backlogs().get(EVENTS).files()).isEqualTo(5);
    assertThat(engine.numbers()).isEqualTo(expected);
  }

  private void deleteFrom(DataFile file, int position) {
    int first =
        Conversions.<Integer>fromByteBuffer(Types.IntegerType.get(), file.lowerBounds().get(2));
    commit(deleteOf(file, position));
    expected.remove((Integer) (first + position));
  }

  private void commit(DeleteFile delete) {
    engine.table().newRowDelta().addDeletes(delete).commit();
  }

  private DeleteFile deleteOf(DataFile file, int position) {
    try {
      return engine.uploadDelete(file, position);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flushes(int count) {
    for (int i = 0; i < count; i++) {
      flush();
    }
  }

  /** Two rows, whose file has not been compacted yet. */
  private DataFile flush() {
    node.loop.advance(1_500);
    expected.addAll(List.of(written, written + 1));
    String rows = "{'robot': 1, 'n': %d}\n{'robot': 1, 'n': %d}".formatted(written, written + 1);
    written += 2;
    return node.firstFile(node.write(SELF, rows));
  }
}
