package dev.firth.erasure;

import static dev.firth.erasure.OneNode.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.compaction.Tiers;
import dev.firth.store.StoreException;
import dev.firth.tables.Flush;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CompactionTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long FLUSH_MS = 1_500;

  private final Random random = new Random(1);
  private OneNode node = new OneNode(HOUR_MS);
  private int written;

  @Test
  void aTrickleNeverHasAHundredFilesAndEachByteIsRewrittenAFewTimes() {
    Engine engine = new Engine(node);
    long most = 0;
    for (int i = 0; i < 3_000; i++) {
      flush(2_000);
      most = Math.max(most, node.liveFiles());
    }

    assertThat(most).isLessThan(100);
    assertThat(node.count("compacted_bytes")).isLessThan(3 * node.flushedBytes);
    assertThat(engine.numbers()).isEqualTo(upTo(written));
  }

  @Test
  void aTrickleThatStartsAfterALongSilenceStaysUnderAHundredFilesToo() {
    new Engine(node);
    long most = 0;
    for (int round = 0; round < 6; round++) {
      for (int i = 0; i < 140; i++) {
        flush(10);
        most = Math.max(most, node.liveFiles());
      }
      node.loop.advance(HOUR_MS + 17_000L * round);
      assertThat(node.liveFiles()).isLessThan(Tiers.GROWTH);
    }
    assertThat(most).isLessThan(100);
  }

  @Test
  void aBusierTableIsRewrittenOnceAndAFileBornLargeNever() {
    Engine engine =
        new Engine(node, "firth.compaction.small-bytes", "4194304", "firth.compaction.files", "24");
    DataFile large = node.firstFile(flush(5_000_000));
    flushes(200, 150_000);

    assertThat(node.count("compacted_bytes")).isBetween(20_000_000L, 200 * 155_000L);
    assertThat(engine.files()).map(DataFile::location).contains(large.location());
    assertThat(engine.numbers()).isEqualTo(upTo(written));
  }

  @Test
  void aBusyTablesFlushesAreRewrittenOnceIntoLargeFiles() {
    Engine engine = new Engine(node);
    String early = "{'robot': 19, 'n': %d}".formatted(written++);
    for (int i = 0; i < 40; i++) {
      String rows =
          IntStream.range(0, 40).mapToObj(_ -> row(110_000)).collect(Collectors.joining("\n"));
      node.write(SELF, i == 0 ? early + "\n" + rows : rows);
      node.loop.advance(FLUSH_MS);
    }
    node.loop.advance(30_000);

    assertThat(engine.files()).hasSizeLessThan(20);
    assertThat(node.count("compacted_bytes")).isBetween(Tiers.LARGE_BYTES * 99 / 100, 140_000_000L);
    assertThat(engine.numbers()).isEqualTo(upTo(written));
  }

  @Test
  void rowsThatCompressToNothingAreNotMergedWithoutEnd() {
    Engine engine = new Engine(node, "firth.compaction.files", "8");
    for (int i = 0; i < 100; i++) {
      node.write(
          SELF, "{'robot': 1, 'n': %d, 'note': '%s'}".formatted(written++, "z".repeat(7 << 20)));
      node.loop.advance(FLUSH_MS);
    }
    node.loop.advance(HOUR_MS);

    assertThat(engine.files()).hasSizeLessThan(12).allMatch(file -> file.recordCount() <= 90);
    assertThat(engine.files()).anyMatch(file -> file.location().endsWith(".full.parquet"));
  }

  @Test
  void eachPartitionEndsUpAsOneFileForEachSchema() {
    Engine engine = new Engine(node);
    engine.table().updateSpec().addField(Expressions.bucket("robot", 3)).commit();
    flushes(70, 10);
    engine
        .table()
        .updateSchema()
        .updateColumn("n", Types.LongType.get())
        .addColumn("more", Types.DateType.get())
        .commit();
    flushes(70, 10);
    node.loop.advance(HOUR_MS);

    assertThat(engine.files()).hasSize(6);
    assertThat(engine.numbers()).isEqualTo(upTo(written));
    assertThat(engine.table().newScan().filter(Expressions.equal("robot", 5)).planFiles())
        .hasSize(2);
  }

  @Test
  void filesAreMergedAcrossAddedColumns() throws IOException {
    Engine engine = new Engine(node);
    Type stops =
        Types.ListType.ofOptional(
            1, Types.StructType.of(Types.NestedField.required(2, "at", Types.StringType.get())));
    List<String> sent = new ArrayList<>();
    for (int n = 0; n < 12; n++) {
      String name = "c" + n;
      engine
          .table()
          .updateSchema()
          .addColumn(name, n % 2 == 0 ? stops : Types.LongType.get())
          .moveFirst(name)
          .commit();
      node.write(
          SELF,
          "{'robot': %d, 'n': %d, '%s': %s}"
              .formatted(n % 3, n, name, n % 2 == 0 ? "[{'at': 'x'}]" : n));
      sent.add(n + " " + name);
    }
    node.loop.advance(HOUR_MS);

    assertThat(engine.files()).hasSize(1);
    List<String> found = new ArrayList<>();
    try (CloseableIterable<Record> rows = IcebergGenerics.read(engine.table()).build()) {
      for (Record row : rows) {
        IntStream.range(0, 12)
            .filter(n -> row.getField("c" + n) != null)
            .forEach(n -> found.add(row.getField("n") + " c" + n));
      }
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void rowsThatAnEngineDeletedStayDeleted() {
    Engine engine = new Engine(node);
    flushes(30, 10);
    engine.deleteOnRead(0);
    flushes(80, 10);

    assertThat(node.count("compactions")).isPositive();
    assertThat(engine.numbers()).isEqualTo(upTo(written).subList(1, written));
  }

  @Test
  void aDeleteFileThatArrivesDuringACompactionWins() {
    Engine engine = new Engine(node);
    raceWith(() -> engine.deleteOnRead(0));

    assertThat(engine.numbers()).isEqualTo(upTo(written).subList(1, written));
  }

  @Test
  void aCopyOnWriteDeleteThatArrivesDuringACompactionWins() {
    Engine engine = new Engine(node);
    raceWith(
        () -> engine.table().newDelete().deleteFromRowFilter(Expressions.equal("n", 0)).commit());

    assertThat(engine.numbers()).isEqualTo(upTo(written).subList(1, written));
  }

  @Test
  void aDamagedFileIsLeftAloneAndTheRestAreMerged() {
    Engine engine = new Engine(node);
    String damaged = node.firstFile(flush(10)).location();
    node.store
        .put(node.storage.key(damaged).orElseThrow(), Unpooled.wrappedBuffer(new byte[50]))
        .join();
    flushes(150, 10);

    assertThat(engine.files()).hasSizeLessThan(60).map(DataFile::location).contains(damaged);
  }

  @Test
  void theInputsOfACompactionAndTheOutputOfAFailedOneAreCollected() {
    node = new OneNode(60_000);
    Engine engine = new Engine(node, "history.expire.max-snapshot-age-ms", "1000");
    node.beforeRewrite =
        () -> {
          throw new StoreException("The store is down", false);
        };
    flushes(130, 10);
    engine
        .table()
        .expireSnapshots()
        .cleanExpiredFiles(false)
        .retainLast(1)
        .expireOlderThan(Long.MAX_VALUE)
        .commit();
    node.loop.advance(HOUR_MS);

    assertThat(node.storedFiles())
        .containsExactlyInAnyOrderElementsOf(
            engine.files().stream().map(DataFile::location).toList());
    assertThat(engine.numbers()).isEqualTo(upTo(written));
  }

  @Test
  void aTableThatSetsItsNumberOfFilesDoesNotWaitForALargeFile() {
    new Engine(node, "firth.compaction.files", "12", "firth.compaction.small-bytes", "1000000");
    flushes(60, 200_000);

    assertThat(node.count("compacted_files")).isIn(48L, 60L);
  }

  @Test
  void aTableCanOptOut() {
    new Engine(node, "firth.compaction.enabled", "false");
    flushes(100, 10);

    assertThat(node.liveFiles()).isEqualTo(100);
  }

  private void raceWith(Runnable delete) {
    node.beforeRewrite = delete;
    flushes(150, 10);
    assertThat(node.count("compactions_lost")).isEqualTo(1);
    assertThat(node.count("compactions")).isPositive();
  }

  private void flushes(int count, int noiseBytes) {
    IntStream.range(0, count).forEach(_ -> flush(noiseBytes));
  }

  private Flush flush(int noiseBytes) {
    Flush flush = node.write(SELF, row(noiseBytes));
    node.loop.advance(FLUSH_MS);
    return flush;
  }

  private String row(int noiseBytes) {
    byte[] noise = new byte[noiseBytes];
    random.nextBytes(noise);
    String note = Base64.getEncoder().encodeToString(noise);
    return "{'robot': %d, 'n': %d, 'note': '%s'}".formatted(written % 20, written++, note);
  }

  private static List<Integer> upTo(int end) {
    return IntStream.range(0, end).boxed().toList();
  }
}
