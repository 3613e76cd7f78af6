package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.parquet.GroupSize;
import dev.firth.parquet.LogTimes;
import dev.firth.parquet.Merge;
import dev.firth.parquet.PackedTimes;
import dev.firth.parquet.StoredFile;
import dev.firth.rowformat.LoggedRows;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a reader of one key can skip, in flushed and merged files. */
class FileLayoutTest {
  private static final UnpooledByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);
  private static final Schema SCHEMA =
      new Schema(
          optional(1, "key", Types.StringType.get()),
          optional(2, "blob", Types.BinaryType.get()),
          optional(3, "marks", Types.ListType.ofOptional(6, Types.IntegerType.get())),
          optional(4, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()),
          optional(5, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
  private static final StreamLayout LAYOUT =
      new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, 8);

  private final Random random = new Random(1);
  private final long[] offsets = new long[LAYOUT.buckets()];
  private final List<Record> logged = new ArrayList<>();

  @Test
  void oneKeyIsInOneOfAFlushsRowGroups() {
    byte[] file = flush(1_000, 4_000, _ -> "robot-" + random.nextInt(500));

    assertThat(Reference.read(SCHEMA, file, Expressions.alwaysTrue())).isEqualTo(sorted());
    for (int robot = 0; robot < 500; robot += 37) {
      assertThat(readFor("robot-" + robot, file)).hasSizeLessThan(logged.size() / 14);
    }
  }

  @Test
  void theSmallestFlushThatIsNeverMergedHasAKeyInUnderThreePercentOfItsRows() {
    int writes = (int) Math.ceilDiv(GroupSize.lastingBytes(5), 2 * 4_000);
    byte[] file = flush(writes, 4_000, i -> "robot-" + i % 1_000);

    for (int robot = 0; robot < 1_000; robot += 97) {
      assertThat(readFor("robot-" + robot, file)).hasSizeBetween(1, logged.size() * 3 / 100);
    }
  }

  /**
   * The other key follows a stride's end, is a prefix or a repeat of the first, or differs late.
   */
  @ParameterizedTest
  @CsvSource({
    "1, m, a",
    "1, m, z",
    "1023, m, a",
    "1024, m, a",
    "3, mm, m",
    "3, m, mm",
    "1, *z, *a"
  })
  void aShareWithASecondKeyIsSortedByBoth(int rowsBefore, String first, String second) {
    List<LoggedRows> shares = new ArrayList<>();
    List<String> mixed = new ArrayList<>(Collections.nCopies(rowsBefore, first));
    mixed.add(second);
    for (List<String> keys : List.of(mixed, List.of(first), List.of(second), List.of("n"))) {
      List<Record> rows =
          keys.stream()
              .map(
                  key ->
                      GenericRecord.create(SCHEMA).copy("key", key.replace("*", "k".repeat(600))))
              .toList();
      shares.add(new LoggedRows(0, offsets[0], rows.size(), 0, Reference.encode(SCHEMA, rows)));
      rows.forEach(row -> logged.add(row.copy("_bucket", 0, "_offset", offsets[0]++)));
    }
    AtomicBoolean mixedKeys = new AtomicBoolean();

    EncodedFile file =
        new ParquetEncoder(LAYOUT, shares, mixedKeys).batch(0, 1).first(HEAP).getFirst();

    assertThat(Reference.read(SCHEMA, file)).isEqualTo(sorted());
    assertThat(mixedKeys).isTrue();
  }

  @Test
  void sharesOfOneKeyEachAreEncodedAtTheFirstTry() {
    AtomicBoolean mixedKeys = new AtomicBoolean();

    new ParquetEncoder(LAYOUT, shares(3_000, 20, i -> "robot-" + i % 700), mixedKeys)
        .batch(0, 1)
        .first(HEAP);

    assertThat(mixedKeys).isFalse();
  }

  @Test
  void aKeyWithMostOfTheRowsDoesNotMakeOneLargeGroup() throws IOException {
    byte[] file = flush(1_000, 4_000, i -> i % 10 == 0 ? "robot-" + i : "robot-5");

    assertThat(footer(file).getRow_groups()).allMatch(group -> group.getNum_rows() < 300);
  }

  @Test
  void theKeysDictionaryIsNotOfferedAsAFilter() throws IOException {
    RowGroup group = footer(flush(100, 0, i -> "robot-" + i % 3)).getRow_groups().getFirst();

    assertThat(group.getColumns().getFirst().getMeta_data().getEncodings())
        .contains(Encoding.PLAIN_DICTIONARY, Encoding.PLAIN);
    assertThat(group.getColumns().get(3).getMeta_data().getEncodings())
        .contains(Encoding.PLAIN_DICTIONARY)
        .doesNotContain(Encoding.PLAIN);
  }

  @Test
  void aMergeReadsEachByteOnceAFewMegabytesAtATime() throws IOException {
    List<byte[]> files =
        IntStream.range(0, 6)
            .mapToObj(_ -> flush(1_000, 4_000, _ -> "robot-" + random.nextInt(1_000)))
            .toList();
    long total = files.stream().mapToLong(file -> file.length).sum();
    long read = 0;
    byte[] merged;
    try (Merge merge = ParquetMerger.begin(LAYOUT, footers(files), HEAP)) {
      do {
        List<Merge.Read> reads = merge.wanted();
        long round = reads.stream().mapToLong(Merge.Read::length).sum();
        assertThat(round).isBetween(1L, Merge.AHEAD_BYTES);
        read += round;
        for (Merge.Read next : reads) {
          int from = (int) next.position();
          merge.supply(
              next, Arrays.copyOfRange(files.get(next.input()), from, from + next.length()));
        }
      } while (!merge.advance());
      merged = ByteBufUtil.getBytes(merge.finish());
    }

    assertThat(read).isBetween(total * 99 / 100, total);
    assertThat(Reference.read(SCHEMA, merged, Expressions.alwaysTrue())).isEqualTo(sorted());
    assertThat(readFor("robot-517", merged)).hasSizeLessThan(logged.size() / 50);
    assertPageIndexIsTrue(merged);
  }

  /** The first flush is an earlier release's, and the others' clock goes back and forth. */
  @Test
  void mergesKeepTheTimesOfRowsWhoseFilesInterleave() throws IOException {
    List<LoggedRows> timed = new ArrayList<>();
    List<byte[]> files = new ArrayList<>(List.of(flush(100, 0, i -> "robot-" + i)));
    long untimed = offsets[0];
    for (int i = 0; i < 4; i++) {
      List<LoggedRows> shares =
          shares(1_200, 4_000, n -> "robot-" + n).stream()
              .map(share -> share.loggedAt(1_800_000_000_000L + random.nextInt(1_000_000)))
              .toList();
      timed.addAll(shares);
      files.add(
          ByteBufUtil.getBytes(ParquetEncoder.encode(LAYOUT, shares, HEAP).getFirst().bytes()));
    }

    byte[] merged =
        mergeByRanges(
            List.of(
                mergeByRanges(List.of(files.get(4), files.get(0), files.get(2))),
                mergeByRanges(List.of(files.get(1), files.get(3)))));

    FlushReader reader = new FlushReader(LAYOUT, new StoredFile(merged));
    FlushReader.Fetched whole = new FlushReader.Fetched(merged, 0);
    for (LoggedRows share : timed) {
      long second = share.offset() + 1;
      LogTimes times = reader.packedTimes(share.bucket(), whole).between(second, second + 1);
      assertThat(times.timeMs(second)).isEqualTo(share.loggedMs());
    }
    PackedTimes first = reader.packedTimes(0, whole);
    assertThat(first.between(0, untimed + 1).orElse(LogTimes.of(0, 7)))
        .matches(times -> times.timeMs(untimed - 1) == 7 && times.timeMs(untimed) > 7);
    assertThat(first.firstAt(untimed - 1, Long.MAX_VALUE)).isEqualTo(untimed - 1);
    assertThat(first.firstAt(untimed, Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
    assertThat(Reference.read(SCHEMA, merged, Expressions.alwaysTrue())).isEqualTo(sorted());
    assertPageIndexIsTrue(merged);
  }

  private static byte[] mergeByRanges(List<byte[]> files) {
    try (Merge merge = ParquetMerger.begin(LAYOUT, footers(files), HEAP)) {
      while (!merge.advance()) {
        for (Merge.Read next : merge.wanted()) {
          int from = (int) next.position();
          merge.supply(
              next, Arrays.copyOfRange(files.get(next.input()), from, from + next.length()));
        }
      }
      return ByteBufUtil.getBytes(merge.finish());
    }
  }

  @Test
  void aMergeSortsFilesThatAreInAnotherOrder() {
    List<StoredFile> files = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      // With the blob as its key, a flush is in no order of the true key, as earlier releases' are.
      StreamLayout byBlob = new StreamLayout(Map.of(0, SCHEMA), 0, LAYOUT.spec(), 2, 8);
      List<LoggedRows> shares = shares(100, 0, _ -> "robot-" + random.nextInt(30));
      files.add(new StoredFile(bytes(ParquetEncoder.encode(byBlob, shares, HEAP).getFirst())));
    }

    EncodedFile merged =
        ParquetMerger.merge(LAYOUT, GenericRecord.create(Types.StructType.of()), files, HEAP);

    assertThat(Reference.read(SCHEMA, merged)).isEqualTo(sorted());
  }

  @Test
  void aFooterThatPointsPastTheFilesEndIsRefused() {
    byte[] file = flush(10, 4_000, _ -> "robot-1");

    assertThatThrownBy(() -> new StoredFile(tail(file), file.length / 2))
        .hasMessageContaining("misplaces");
  }

  private void assertPageIndexIsTrue(byte[] file) throws IOException {
    List<Record> rows = sorted();
    int groupStart = 0;
    int mostPages = 0;
    for (RowGroup group : footer(file).getRow_groups()) {
      for (ColumnChunk chunk : group.getColumns()) {
        List<PageLocation> pages =
            Util.readOffsetIndex(from(file, chunk.getOffset_index_offset())).getPage_locations();
        mostPages = Math.max(mostPages, pages.size());
        long position = chunk.getMeta_data().getData_page_offset();
        for (int i = 0; i < pages.size(); i++) {
          long end = i + 1 < pages.size() ? pages.get(i + 1).first_row_index : group.num_rows;
          List<Record> inPage =
              rows.subList(groupStart + (int) pages.get(i).first_row_index, groupStart + (int) end);
          assertThat(pages.get(i).offset).isEqualTo(position);
          position += pages.get(i).compressed_page_size;
          assertPage(file, chunk, i, Util.readPageHeader(from(file, pages.get(i).offset)), inPage);
        }
      }
      groupStart += (int) group.num_rows;
    }
    assertThat(mostPages).isGreaterThan(1);
  }

  private static void assertPage(
      byte[] file, ColumnChunk chunk, int page, PageHeader header, List<Record> rows)
      throws IOException {
    String column = chunk.getMeta_data().getPath_in_schema().getFirst();
    assertThat(header.getData_page_header().getNum_values())
        .isEqualTo(column.equals("marks") ? 2 * rows.size() : rows.size());
    assertThat(chunk.isSetColumn_index_offset()).isEqualTo(column.matches("key|_.*"));
    if (column.equals("key")) {
      ColumnIndex index = Util.readColumnIndex(from(file, chunk.getColumn_index_offset()));
      assertThat(index.getNull_pages()).containsOnly(false);
      assertThat(UTF_8.decode(index.getMin_values().get(page)).toString())
          .isEqualTo(rows.getFirst().getField("key"));
      assertThat(UTF_8.decode(index.getMax_values().get(page)).toString())
          .isEqualTo(rows.getLast().getField("key"));
    }
  }

  /** The rows that Iceberg cannot skip. They must include all of the key's. */
  private List<Record> readFor(String key, byte[] file) {
    List<Record> rows = Reference.read(SCHEMA, file, Expressions.equal("key", key));
    assertThat(rows.stream().filter(row -> row.getField("key").equals(key)).toList())
        .isEqualTo(sorted().stream().filter(row -> row.getField("key").equals(key)).toList());
    return rows;
  }

  private List<Record> sorted() {
    return logged.stream().sorted(Comparator.comparing(row -> row.get(0, String.class))).toList();
  }

  private byte[] flush(int writes, int blobBytes, IntFunction<String> keys) {
    return bytes(ParquetEncoder.encode(LAYOUT, shares(writes, blobBytes, keys), HEAP).getFirst());
  }

  /** Each write has two rows. */
  private List<LoggedRows> shares(int writes, int blobBytes, IntFunction<String> keys) {
    List<LoggedRows> shares = new ArrayList<>();
    for (int i = 0; i < writes; i++) {
      byte[] blob = new byte[blobBytes];
      random.nextBytes(blob);
      Record row =
          GenericRecord.create(SCHEMA)
              .copy("key", keys.apply(i), "blob", ByteBuffer.wrap(blob), "marks", List.of(i, -i));
      int bucket = Reference.bucket(SCHEMA, row, LAYOUT.buckets());
      ByteBuffer encoded = Reference.encode(SCHEMA, List.of(row, row));
      shares.add(new LoggedRows(bucket, offsets[bucket], 2, 0, encoded));
      logged.add(row.copy("_bucket", bucket, "_offset", offsets[bucket]++));
      logged.add(row.copy("_bucket", bucket, "_offset", offsets[bucket]++));
    }
    return shares;
  }

  private static List<StoredFile> footers(List<byte[]> files) {
    return files.stream().map(file -> new StoredFile(tail(file), file.length)).toList();
  }

  private static byte[] tail(byte[] file) {
    return Arrays.copyOfRange(file, file.length - (int) StoredFile.footerBytes(file), file.length);
  }

  private static FileMetaData footer(byte[] file) throws IOException {
    return Util.readFileMetaData(new ByteArrayInputStream(tail(file)));
  }

  private static InputStream from(byte[] file, long position) {
    return new ByteArrayInputStream(file, (int) position, file.length - (int) position);
  }

  private static byte[] bytes(EncodedFile file) {
    return ByteBufUtil.getBytes(file.bytes());
  }
}
