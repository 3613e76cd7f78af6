package dev.firth.imports.footer;

import static dev.firth.rows.StreamLayout.BUCKET_COLUMN;
import static dev.firth.rows.StreamLayout.OFFSET_COLUMN;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.imports.pages.ChunkDecoder;
import dev.firth.imports.pages.MapKeyCheck;
import dev.firth.imports.pages.ValueCheck;
import dev.firth.rows.PartitionTransform;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Judges from its footer whether a file can join a table, and makes its manifest entry. */
public final class FileCheck {
  /** The length to which bounds of strings and bytes are cut, as Iceberg does by default. */
  private static final int BOUND_LENGTH = 16;

  private final PartitionSpec spec;
  private final FileMetaData footer;
  private final List<RowGroup> groups;
  private final SchemaMatch match;
  private final ChunkCheck chunkCheck;
  private final Map<Integer, ColumnSummary> columns = new TreeMap<>();

  /**
   * A file that fits.
   *
   * @param byName whether it lacks field IDs, so that readers find its columns by their names
   * @param claims what it takes on its writer's word, until the pages have been read
   */
  public record Entry(DataFile file, boolean byName, List<ChunkClaim> claims) {}

  private FileCheck(FileMetaData footer, PartitionSpec spec) {
    this.spec = spec;
    this.footer = footer;
    this.groups = footer.getRow_groups().stream().filter(g -> g.getNum_rows() > 0).toList();
    this.match = new SchemaMatch(footer.getSchema(), spec.schema());
    this.chunkCheck = new ChunkCheck(footer);
  }

  /**
   * Throws {@link Misfit} unless the file fits the spec and its schema.
   *
   * @param partition the partition values that the file's writer states, if any, by field name
   */
  public static Entry entry(
      String uri,
      long size,
      FileMetaData footer,
      PartitionSpec spec,
      Map<String, JsonNode> partition) {
    FileCheck check = new FileCheck(footer, spec);
    check.summarize();
    StoredArrowSchema.check(footer, spec.schema().findField(OFFSET_COLUMN) != null);
    check.match.unproven().forEach(check::checkNoNulls);
    DataFiles.Builder entry =
        DataFiles.builder(spec)
            .withPath(uri)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(size)
            .withMetrics(check.metrics())
            .withSplitOffsets(check.chunks(0).stream().map(Footers::start).sorted().toList());
    List<PartitionClaim> claims = new ArrayList<>();
    if (!spec.fields().isEmpty() || !partition.isEmpty()) {
      entry.withPartition(
          FilePartition.of(
              spec,
              check.columns,
              partition,
              (field, value) -> claims.add(check.claim(field, value))));
    }
    return new Entry(entry.build(), !check.match.hasIds(), check.chunkClaims(claims));
  }

  private PartitionClaim claim(PartitionField field, @Nullable Object value) {
    Type source = spec.schema().findType(field.sourceId());
    return new PartitionClaim(field, value, source, new PartitionTransform(field, source));
  }

  private List<ChunkClaim> chunkClaims(List<PartitionClaim> partitions) {
    List<ChunkClaim> claims = new ArrayList<>();
    var keys = groups.stream().map(_ -> MapKeyCheck.ofLeaves(footer.getSchema())).toList();
    for (int i = 0; i < match.leaves().size(); i++) {
      SchemaMatch.Leaf leaf = match.leaves().get(i);
      // A file's decimals may have fewer digits than the table's.
      Type type = leaf.field().type();
      ValueCheck check =
          ValueCheck.of(
              type instanceof Types.DecimalType
                  ? ParquetTypes.of(leaf.element()).orElseThrow()
                  : type);
      List<PartitionClaim> own =
          partitions.stream().filter(p -> p.field().sourceId() == leaf.field().fieldId()).toList();
      for (int g = 0; g < groups.size(); g++) {
        RowGroup group = groups.get(g);
        ChunkDecoder decoder =
            new ChunkDecoder(
                leaf.path(),
                leaf.element(),
                leaf.level(),
                leaf.repetition(),
                check,
                keys.get(g).get(i),
                footer.getCreated_by());
        ColumnMetaData chunk = group.getColumns().get(i).getMeta_data();
        boolean deniesNan = !leaf.repeated() && BoundsOrder.deniesNan(chunk);
        claims.add(
            new ChunkClaim(
                leaf.field().fieldId(), decoder, chunk, group.getNum_rows(), deniesNan, own));
      }
    }
    return claims;
  }

  private void summarize() {
    if (groups.stream().mapToLong(RowGroup::getNum_rows).sum() != footer.getNum_rows()) {
      throw new Misfit("its footer is corrupt (the row counts disagree)");
    }
    List<SchemaMatch.Leaf> leaves = match.leaves();
    if (leaves.isEmpty() || groups.stream().anyMatch(g -> g.getColumnsSize() != leaves.size())) {
      throw new Misfit("it has no columns, or not those of its own schema");
    }
    for (int i = 0; i < leaves.size(); i++) {
      SchemaMatch.Leaf leaf = leaves.get(i);
      List<ColumnMetaData> chunks = chunks(i);
      for (ColumnMetaData chunk : chunks) {
        check(leaf, chunk);
      }
      if (!leaf.repeated()) {
        int index = i;
        boolean ordered =
            chunks.stream().allMatch(c -> BoundsOrder.isOfType(footer, index, leaf.element(), c));
        ColumnSummary column = ColumnSummary.of(leaf, ordered, chunks);
        if (isStreamColumn(leaf.path()) && !column.allNull()) {
          throw new Misfit("column '%s' must be null in imported rows. Leave it out", leaf.path());
        }
        columns.put(leaf.field().fieldId(), column);
      }
    }
  }

  private void check(SchemaMatch.Leaf leaf, ColumnMetaData chunk) {
    String fault = chunkCheck.faultOfPages(leaf.element(), chunk);
    if (fault != null) {
      throw new Misfit("column '%s' %s", leaf.path(), fault);
    }
    // No engine skips row groups by what is inside a list or a map.
    if (!leaf.repeated()
        && BoundsOrder.misleads(footer, leaf.element(), leaf.field().type(), chunk)) {
      throw new Misfit(
          "column '%s' has bounds of %s values, by which engines would skip rows that they look for."
              + " Write none (in pyarrow, leave the column out of write_statistics)",
          leaf.path(), leaf.field().type());
    }
  }

  private static boolean isStreamColumn(String path) {
    return path.equals(BUCKET_COLUMN) || path.equals(OFFSET_COLUMN);
  }

  private void checkNoNulls(SchemaMatch.Unproven field) {
    for (RowGroup group : groups) {
      boolean shown =
          group.getColumns().subList(field.firstLeaf(), field.endLeaf()).stream()
              .anyMatch(chunk -> showsNoNulls(chunk.getMeta_data(), field.level()));
      if (!shown) {
        throw new Misfit(
            "column '%s' is required, but has nulls, or no statistics to show that it has none",
            field.path());
      }
    }
  }

  /** A null count also counts null parents and empty lists. A histogram tells them apart. */
  private static boolean showsNoNulls(ColumnMetaData chunk, int level) {
    if (chunk.isSetSize_statistics()
        && chunk.getSize_statistics().getDefinition_level_histogramSize() >= level) {
      return chunk.getSize_statistics().getDefinition_level_histogram().get(level - 1) == 0;
    }
    return chunk.isSetStatistics()
        && chunk.getStatistics().isSetNull_count()
        && chunk.getStatistics().getNull_count() == 0;
  }

  private List<ColumnMetaData> chunks(int leaf) {
    return groups.stream().map(group -> group.getColumns().get(leaf).getMeta_data()).toList();
  }

  private Metrics metrics() {
    SortedMap<Integer, Long> sizes = new TreeMap<>();
    SortedMap<Integer, Long> values = new TreeMap<>();
    SortedMap<Integer, Long> nulls = new TreeMap<>();
    SortedMap<Integer, ByteBuffer> lower = new TreeMap<>();
    SortedMap<Integer, ByteBuffer> upper = new TreeMap<>();
    columns.forEach(
        (id, column) -> {
          sizes.put(id, column.bytes());
          values.put(id, column.values());
          if (column.nulls() != null) {
            nulls.put(id, column.nulls());
          }
          ColumnSummary.Bounds bounds = column.bounds();
          Type type = spec.schema().findType(id);
          // Iceberg takes a missing count of nulls for none, so a delete whose condition covered
          // the
          // bounds would drop the file, null rows and all.
          if (bounds != null && column.nulls() != null && !mayHideNan(type)) {
            lower.put(id, Conversions.toByteBuffer(type, cutLower(type, bounds.lower())));
            Object cut = cutUpper(type, bounds.upper());
            if (cut != null) {
              upper.put(id, Conversions.toByteBuffer(type, cut));
            }
          }
        });
    return new Metrics(
        footer.getNum_rows(),
        PackedMap.ofCounts(sizes),
        PackedMap.ofCounts(values),
        PackedMap.ofCounts(nulls),
        null,
        PackedMap.ofBounds(lower),
        PackedMap.ofBounds(upper));
  }

  /** Iceberg also takes a missing count of NaNs for none. */
  private boolean mayHideNan(Type type) {
    return (type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE)
        && !BoundsOrder.coversNan(footer);
  }

  private static Object cutLower(Type type, Object value) {
    return switch (type.typeId()) {
      case STRING -> UnicodeUtil.truncateStringMin((String) value, BOUND_LENGTH);
      case BINARY -> BinaryUtil.truncateBinaryMin((ByteBuffer) value, BOUND_LENGTH);
      default -> value;
    };
  }

  /** Null when no short value lies above this one. */
  private static @Nullable Object cutUpper(Type type, Object value) {
    return switch (type.typeId()) {
      case STRING -> UnicodeUtil.truncateStringMax((String) value, BOUND_LENGTH);
      case BINARY -> BinaryUtil.truncateBinaryMax((ByteBuffer) value, BOUND_LENGTH);
      default -> value;
    };
  }
}
