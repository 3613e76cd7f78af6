package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.StoredFile;
import dev.firth.rowformat.LoggedRows;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** Nulls and names take next to nothing in a row, and must not make a file of any size. */
class SwollenFilesTest {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final List<LoggedRows> shares = new ArrayList<>();

  @Test
  void pagesOfNullsAreCompressedAlsoBeforeADictionary() {
    StreamLayout layout = layout(schema(0, optional(10, "s", struct(100, 200))));
    int rows = 50_000;
    log(
        layout,
        0,
        rows,
        i -> i >= rows - 100 ? "'s': {'c0': 7}" : i % 3 == 0 ? "'s': {}" : "'s': null");

    EncodedFile file = encode(layout).getFirst();

    assertThat(file.size()).as("two bits for each null make 2.5 MB").isLessThan(500_000);
    List<Record> read = Reference.read(layout.schema().select("s.c0"), file);
    for (int i = 0; i < rows; i++) {
      Object value = read.get(i).get(0) instanceof Record struct ? struct.get(0) : null;
      assertThat(value).isEqualTo(i >= rows - 100 ? 7 : null);
    }
  }

  @Test
  void nullsThatDoNotCompressAreSpreadOverFiles() {
    Type deep = struct(100, 2_000);
    for (int id = 11; id < 17; id++) {
      deep = Types.StructType.of(optional(id, "s", deep));
    }
    StreamLayout layout = layout(schema(0, optional(10, "s", deep)));
    Random random = new Random(1);
    IntFunction<String> anyDepth =
        _ -> {
          int depth = random.nextInt(7);
          return "'s': {".repeat(depth) + "'s': null" + "}".repeat(depth);
        };
    for (int write = 0; write < 15; write++) {
      log(layout, 0, 8_000, anyDepth);
    }

    List<EncodedFile> files = encode(layout);

    assertThat(files).hasSizeGreaterThan(1).allMatch(file -> file.size() < 48 << 20);
    assertThat(
            files.stream()
                .flatMap(file -> Reference.read(layout.schema().select("_offset"), file).stream())
                .map(row -> (Long) row.get(0))
                .toList())
        .isEqualTo(IntStream.range(0, 120_000).mapToObj(i -> (long) i).toList());
  }

  @Test
  void longNamesAreNotRepeatedForManyGroups() {
    StreamLayout layout =
        layout(
            schema(
                0,
                optional(9, "text", Types.StringType.get()),
                optional(10, "n".repeat(40_000), struct(100, 40))));
    log(layout, 0, 10_000, i -> "'text': '%01000d'".formatted(i));

    assertThat(encode(layout).getFirst().size()).isLessThan(4 << 20);
  }

  /** So many keys are sorted in sections, and each of those ends a row group. */
  @Test
  void aFileEndsBeforeItsFooterIsTooLongForAnErasure() {
    StreamLayout layout = layout(schema(0, optional(10, "é".repeat(1_500_000), struct(100, 1))));
    byte[] json = json(1_500_000, i -> "'key': '" + i % 2 + "'");
    ByteBuffer rows = JsonRows.parse(RowSchema.of(layout, 0), json, true).getFirst().bytes();
    shares.add(new LoggedRows(0, 0, 1_500_000, 0, rows));

    List<EncodedFile> files = encode(layout);

    assertThat(files)
        .allMatch(file -> StoredFile.footerBytes(ByteBufUtil.getBytes(file.bytes())) < 16 << 20);
    assertThat(files.stream().mapToLong(file -> file.metrics().recordCount()).sum())
        .isEqualTo(1_500_000);
  }

  @Test
  void veryLongNamesLowerTheLimitOnPartitions() {
    RowSchema schema =
        Layouts.of(spec -> spec.identity("key"), optional(10, "n".repeat(64_000), struct(100, 50)));

    assertThat(JsonRows.parse(schema, json(150, i -> "'key': '" + i + "'"), true)).hasSize(1);
    assertThatThrownBy(() -> JsonRows.parse(schema, json(250, i -> "'key': '" + i + "'"), true))
        .hasMessageContaining("more than 200 partitions");
  }

  /** Followers need the offsets of files in different schemas not to interleave. */
  @Test
  void rowsKeepTheirSchemaIfNewMembersWouldGiveThemTooManyNulls() {
    StreamLayout layout = layout(schema(0, list(1)), schema(1, list(1_000)));
    IntFunction<String> few = _ -> "'points': [{'c0': 1}]";
    IntFunction<String> many = _ -> "'points': [" + "{'c0': 1}, ".repeat(9_000) + "null]";
    log(layout, 0, 2, few);
    log(layout, 0, 1, many);
    log(layout, 0, 2, few);
    log(layout, 1, 3, few);
    log(layout, 0, 2, few);
    log(layout, 0, 1, many);

    assertThat(encode(layout))
        .map(
            file -> {
              byte[] bytes = ByteBufUtil.getBytes(file.bytes());
              FlushReader reader = new FlushReader(layout, new StoredFile(bytes));
              var whole = new FlushReader.Fetched(bytes, 0);
              BucketIndex.Entry rows = reader.index(List.of(whole)).entries().iterator().next();
              return tuple(reader.schemaId(), rows.from(), rows.rows());
            })
        .containsExactly(tuple(1, 0L, 2), tuple(0, 2L, 3), tuple(1, 5L, 5), tuple(0, 10L, 1));
  }

  @Test
  void manyRowsKeepTheirSchemaIfTheTableHasBecomeFarWider() {
    NestedField number = optional(9, "n", Types.IntegerType.get());
    StreamLayout layout =
        layout(schema(0, number), schema(1, number, optional(10, "s", struct(100, 1_000))));
    log(layout, 0, 10_000, i -> "'n': " + i);

    EncodedFile file = encode(layout).getFirst();

    assertThat(new StoredFile(ByteBufUtil.getBytes(file.bytes())).leaves()).isEqualTo(4);
  }

  @Test
  void aSchemaFromBeforeTheTableTookStreamsIsRefusedOnlyIfItWasOutgrownByThen() {
    Schema before = new Schema(0, List.of(optional(1, "key", Types.StringType.get()), list(1)));
    StreamLayout layout = layout(before, schema(1, list(1)), schema(2, list(1_000)));
    log(layout, 0, 1, _ -> "'points': [" + "{'c0': 1}, ".repeat(9_000) + "null]");
    ByteBuffer row = shares.getFirst().bytes();

    RowSchema.of(layout, 0).check(row, 1, 0);
    byte[] file = ByteBufUtil.getBytes(encode(layout).getFirst().bytes());
    assertThat(new FlushReader(layout, new StoredFile(file)).schemaId()).isEqualTo(1);
    assertThatThrownBy(() -> RowSchema.of(layout(before, schema(1, list(2))), 0).check(row, 1, 0))
        .hasMessageContaining("before the table took streams");
  }

  private List<EncodedFile> encode(StreamLayout layout) {
    return ParquetEncoder.encode(layout, shares, HEAP);
  }

  private void log(StreamLayout layout, int schemaId, int rows, IntFunction<String> fields) {
    byte[] json = json(rows, i -> "'key': 'a', " + fields.apply(i));
    ByteBuffer bytes =
        JsonRows.parse(RowSchema.of(layout, schemaId), json, true).getFirst().bytes();
    long offset = shares.isEmpty() ? 0 : shares.getLast().endOffset();
    shares.add(new LoggedRows(0, offset, rows, schemaId, bytes));
  }

  private static byte[] json(int rows, IntFunction<String> fields) {
    return IntStream.range(0, rows)
        .mapToObj(i -> "{" + fields.apply(i) + "}")
        .collect(joining("\n"))
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  private static StreamLayout layout(Schema... schemas) {
    Map<Integer, Schema> byId = new HashMap<>();
    List.of(schemas).forEach(schema -> byId.put(schema.schemaId(), schema));
    return new StreamLayout(byId, schemas.length - 1, PartitionSpec.unpartitioned(), 1, 1);
  }

  private static Schema schema(int id, NestedField... columns) {
    List<NestedField> all = new ArrayList<>(List.of(columns));
    all.addFirst(optional(1, "key", Types.StringType.get()));
    all.add(optional(2, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()));
    all.add(optional(3, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    return new Schema(id, all);
  }

  private static NestedField list(int members) {
    return optional(10, "points", Types.ListType.ofOptional(11, struct(100, members)));
  }

  private static Type struct(int firstId, int members) {
    return Types.StructType.of(
        IntStream.range(0, members)
            .mapToObj(i -> optional(firstId + i, "c" + i, Types.IntegerType.get()))
            .toList());
  }
}
