package dev.firth.erasure;

import dev.firth.erasure.LatestWinners.Winner;
import dev.firth.parquet.footer.FooterMetrics;
import dev.firth.parquet.footer.Footers;
import dev.firth.parquet.footer.Misfit;
import dev.firth.parquet.pages.PageWalk.Position;
import dev.firth.parquet.standard.ChunkWriter;
import dev.firth.parquet.standard.FileLayout;
import dev.firth.parquet.standard.StandardColumn;
import dev.firth.runtime.Loop;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.latest.LatestTables.Output;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Copies the latest rows out of their files, column by column. There is one new file for each
 * schema that they were stored in, so readers match the columns just as they do in the source.
 */
final class LatestWriter {
  private static final String CREATED_BY = "firth-latest version 1";

  /** The ID of a last column, for each row's origin. Tables lack it, so readers skip it. */
  static final int ORIGIN_ID = 2_000_000_000;

  /** What a column's writer takes before it has a value. */
  private static final int WRITER_BYTES = 4 << 10;

  private static final int CHARGED_AT_BYTES = 64 << 10;

  /** A row group that is being written. */
  private final class Group {
    final List<ChunkWriter> columns;
    long rows;

    Group(List<StandardColumn> schema) {
      columns = Stream.concat(schema.stream(), Stream.of(origin)).map(ChunkWriter::new).toList();
    }
  }

  private final Loop loop;
  private final Definition table;
  private final LongConsumer charge;
  private final List<Schema> copied;
  private final StandardColumn origin;

  /** For each lane, its row groups by their schemas. */
  private final List<Map<List<SchemaElement>, Group>> lanes = new ArrayList<>();

  /** Tells {@code charge} of the memory that it takes, as if it compressed nothing. */
  LatestWriter(Loop loop, Definition table, int laneCount, LongConsumer charge) {
    this.loop = loop;
    this.table = table;
    this.charge = charge;
    this.copied = withDroppedMembers(table);
    String name = originIn(table).name();
    SchemaElement element =
        new SchemaElement(name)
            .setField_id(ORIGIN_ID)
            .setType(Type.INT64)
            .setRepetition_type(FieldRepetitionType.REQUIRED);
    var place = new StandardColumn.Place(List.of(name), 0, 0);
    this.origin = new StandardColumn(name, element, Types.LongType.get(), element, place);
    while (lanes.size() < laneCount) {
      lanes.add(new LinkedHashMap<>());
    }
  }

  /** Copied columns keep their stored names, so its name is one that no column has ever had. */
  static Types.NestedField originIn(Definition table) {
    Collection<Schema> schemas = table.schemas().values();
    String name =
        Stream.iterate("_firth_origin", taken -> taken + "_")
            .filter(free -> schemas.stream().allMatch(s -> s.findField(free) == null))
            .findFirst()
            .orElseThrow();
    return Types.NestedField.required(ORIGIN_ID, name, Types.LongType.get());
  }

  /**
   * The table's schema, and then the earlier forms of its nested columns. Dropped members may be
   * all that tells in a file whether a struct is null, or how long a list is.
   */
  private static List<Schema> withDroppedMembers(Definition table) {
    Predicate<Types.NestedField> nested =
        column ->
            column.type().isNestedType() && table.schema().findField(column.fieldId()) != null;
    Stream<Schema> earlier =
        table.schemas().values().stream()
            .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
            .map(schema -> schema.columns().stream().filter(nested).toList())
            .distinct()
            .map(Schema::new);
    return Stream.concat(Stream.of(table.schema()), earlier).toList();
  }

  /** A lane must copy from one file at a time. */
  CompletableFuture<Void> copy(int lane, ParquetObject file, List<Winner> rows) {
    return loop.background(() -> copiers(lane, file, rows)).thenCompose(file::visit);
  }

  List<Output> finish() throws IOException {
    Map<List<SchemaElement>, FileLayout> files = new LinkedHashMap<>();
    for (Map<List<SchemaElement>, Group> lane : lanes) {
      lane.forEach(
          (schema, group) ->
              files
                  .computeIfAbsent(schema, _ -> new FileLayout(withOrigin(schema), CREATED_BY))
                  .addGroup(group.rows, group.columns.stream().map(ChunkWriter::finish).toList()));
      lane.clear();
    }
    List<Output> outputs = new ArrayList<>();
    for (FileLayout file : files.values()) {
      outputs.add(
          new Output(
              ByteBufUtil.getBytes(Unpooled.wrappedBuffer(file.bytes().toArray(ByteBuffer[]::new))),
              FooterMetrics.of(file.footer(), table.schema())));
    }
    return outputs;
  }

  private List<ChunkValues> copiers(int lane, ParquetObject file, List<Winner> rows) {
    FileFields.Selection selection =
        FileFields.select(file.schema(), copied, FileFields.mappingOf(table), _ -> true);
    List<StandardColumn> columns = selection.schema().columns();
    Group target =
        lanes
            .get(lane)
            .computeIfAbsent(
                selection.schema().elements(),
                _ -> {
                  charge.accept((long) WRITER_BYTES * columns.size());
                  return new Group(columns);
                });
    BitSet positions = new BitSet();
    rows.sort(Comparator.comparingInt(Winner::position));
    for (Winner row : rows) {
      positions.set(row.position());
      target.columns.getLast().write(row.origin(), 0, 0);
    }
    target.rows += rows.size();
    List<ChunkValues> copiers = new ArrayList<>();
    long[] starts = new long[columns.size()];
    for (ParquetObject.Group group : file.groups()) {
      BitSet wanted = group.within(positions);
      for (int column = 0; column < columns.size() && !wanted.isEmpty(); column++) {
        ParquetObject.Chunk chunk = file.chunk(group, selection, column);
        // Chunks are read in the order of their bytes, which must be that of their rows.
        if (Footers.start(chunk.metadata()) < starts[column]) {
          throw new Misfit("its row groups are out of order");
        }
        starts[column] = Footers.start(chunk.metadata());
        copiers.add(copier(chunk, wanted, target.columns.get(column)));
      }
    }
    return copiers;
  }

  private ChunkValues copier(ParquetObject.Chunk chunk, BitSet wanted, ChunkWriter writer) {
    return new ChunkValues(chunk, wanted, Position.startOf(chunk.metadata())) {
      private long bytes;

      @Override
      void take(int row, @Nullable Object value, int repetition, int definition) {
        writer.write(value, repetition, definition);
        bytes += value instanceof Binary text ? text.length() : value == null ? 1 : Long.BYTES;
        if (bytes >= CHARGED_AT_BYTES) {
          end();
        }
      }

      @Override
      public void end() {
        charge.accept(bytes);
        bytes = 0;
      }
    };
  }

  private List<SchemaElement> withOrigin(List<SchemaElement> schema) {
    List<SchemaElement> all = new ArrayList<>(schema);
    all.set(
        0, schema.getFirst().deepCopy().setNum_children(schema.getFirst().getNum_children() + 1));
    all.add(origin.stored());
    return all;
  }
}
