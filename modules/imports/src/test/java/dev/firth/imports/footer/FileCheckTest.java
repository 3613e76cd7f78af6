package dev.firth.imports.footer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.junit.jupiter.api.Test;

/** Footers that the stock writers at hand do not make. */
final class FileCheckTest {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "name", Types.StringType.get()),
          Types.NestedField.optional(2, "at", Types.TimestampType.withZone()));
  private static final PartitionSpec WHOLE = PartitionSpec.builderFor(SCHEMA).build();

  @Test
  void boundsCountOnlyInAKnownOrder() {
    FileMetaData footer = names("a", "z");
    assertThat(entry(footer, WHOLE).lowerBounds()).isEmpty();

    footer.setColumn_orders(List.of(new ColumnOrder()));
    assertThat(entry(footer, WHOLE).lowerBounds()).isEmpty();

    footer.setColumn_orders(List.of(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    assertThat(entry(footer, WHOLE).lowerBounds()).containsOnlyKeys(1);
  }

  @Test
  void oneValueNeedsNoOrder() {
    PartitionSpec byName = PartitionSpec.builderFor(SCHEMA).identity("name").build();

    assertThat(entry(names("a", "a"), byName).partition().get(0, String.class)).isEqualTo("a");
  }

  @Test
  void everyInstantOfAnHourBefore1970IsInThatHour() {
    FileMetaData footer =
        footer(
            new SchemaElement("at")
                .setType(Type.INT64)
                .setConverted_type(ConvertedType.TIMESTAMP_MICROS),
            Conversions.toByteBuffer(Types.LongType.get(), -7_199_000_001L),
            Conversions.toByteBuffer(Types.LongType.get(), -3_600_000_001L));

    DataFile file = entry(footer, PartitionSpec.builderFor(SCHEMA).hour("at").build());

    assertThat(file.partition().get(0, Integer.class)).isEqualTo(-2);
  }

  @Test
  void boundsCountOnlyWhereNullsAreCountedOrImpossible() {
    FileMetaData footer = names("a", "a");
    footer
        .getRow_groups()
        .getFirst()
        .getColumns()
        .getFirst()
        .getMeta_data()
        .getStatistics()
        .unsetNull_count();
    assertThat(entry(footer, WHOLE).nullValueCounts()).containsEntry(1, 0L);
    assertThat(entry(footer, WHOLE).upperBounds()).containsOnlyKeys(1);

    footer.getSchema().getLast().setRepetition_type(FieldRepetitionType.OPTIONAL);

    assertThat(entry(footer, WHOLE).lowerBounds()).isEmpty();
    assertThat(entry(footer, WHOLE).upperBounds()).isEmpty();
  }

  private static DataFile entry(FileMetaData footer, PartitionSpec spec) {
    return FileCheck.entry("s3://b/f.parquet", 100, footer, spec, Map.of()).file().get();
  }

  private static FileMetaData names(String min, String max) {
    return footer(
        new SchemaElement("name").setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8),
        UTF_8.encode(min),
        UTF_8.encode(max));
  }

  private static FileMetaData footer(SchemaElement column, ByteBuffer min, ByteBuffer max) {
    ColumnMetaData chunk =
        new ColumnMetaData()
            .setType(column.getType())
            .setCodec(CompressionCodec.UNCOMPRESSED)
            .setNum_values(2)
            .setStatistics(new Statistics().setNull_count(0).setMin_value(min).setMax_value(max));
    return new FileMetaData(
        1,
        List.of(
            new SchemaElement("table").setNum_children(1),
            column.setRepetition_type(FieldRepetitionType.REQUIRED)),
        2,
        List.of(new RowGroup(List.of(new ColumnChunk().setMeta_data(chunk)), 10, 2)));
  }
}
