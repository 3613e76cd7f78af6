package dev.firth.importer.parquet;

import dev.firth.importer.parquet.StandardSchema.Column;
import dev.firth.imports.footer.Misfit;
import dev.firth.imports.footer.OldCalendar;
import dev.firth.rows.format.BadValue;
import java.util.Objects;
import org.apache.iceberg.types.Types;
import org.apache.parquet.VersionParser;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Decodes one column chunk and encodes it again. Its levels stay, so the others need no change. */
final class ChunkConverter {
  /**
   * Small enough to stay in a core's cache, and to be given up early on values that never repeat.
   */
  private static final int DICTIONARY_BYTES = 256 << 10;

  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withDictionaryPageSize(DICTIONARY_BYTES)
          .withSizeStatisticsEnabled(false)
          .build();

  private final String uri;
  private final OldCalendar calendar;
  private final VersionParser.@Nullable ParsedVersion writer;

  ChunkConverter(String uri, FileMetaData footer) {
    this.uri = uri;
    this.calendar = new OldCalendar(footer);
    this.writer = version(footer);
  }

  /** Refuses a value that would change, and names its row, counting on from {@code rowsBefore}. */
  ChunkWriter convert(Column column, PageReader pages, long rowsBefore, long rows) {
    Conversions.Conversion conversion =
        Conversions.of(
            column.source(), column.type(), column.stored(), calendar.appliesTo(column.source()));
    PrimitiveType type = physical(column.stored());
    if (column.type() instanceof Types.DecimalType decimal) {
      // The annotation makes bounds follow the order of numbers, and not of bytes.
      type =
          type.withLogicalTypeAnnotation(
              LogicalTypeAnnotation.decimalType(decimal.scale(), decimal.precision()));
    }
    ChunkWriter chunk = new ChunkWriter(type);
    long row = 0;
    MessageType schema = alone(column, type);
    try (ColumnWriteStore store = PROPERTIES.newColumnWriteStore(schema, _ -> chunk)) {
      ColumnDescriptor source = alone(column, physical(column.source())).getColumns().getFirst();
      ColumnReader from = new ColumnReaderImpl(source, pages, new PrimitiveConverter() {}, writer);
      ColumnWriter to = store.getColumnWriter(schema.getColumns().getFirst());
      int present = column.place().definition();
      for (long left = pages.getTotalValueCount(); left > 0; left--) {
        int repetition = from.getCurrentRepetitionLevel();
        int definition = from.getCurrentDefinitionLevel();
        if (repetition == 0 && row++ > 0) {
          store.endRecord();
        }
        if (definition == present) {
          conversion.copy(from, to, repetition, definition);
        } else {
          to.writeNull(repetition, definition);
        }
        from.consume();
      }
      if (row != rows) {
        throw new Misfit(
            "column '%s' is corrupt: it has %d rows, not %d", column.name(), row, rows);
      }
      store.endRecord();
      store.flush();
      return chunk;
    } catch (Conversions.Inexact e) {
      throw new BadValue(column.name(), String.valueOf(e.getMessage()))
          .in(uri + ", row " + (rowsBefore + row));
    } catch (Misfit e) {
      throw e;
    } catch (RuntimeException e) {
      throw new Misfit("column '%s' cannot be decoded (%s)", column.name(), e.getMessage());
    }
  }

  /** A schema with one leaf, which has this type and the column's greatest levels. */
  private static MessageType alone(Column column, PrimitiveType type) {
    Type field = type;
    for (int level = 0; level < column.place().definition(); level++) {
      boolean repeated = level < column.place().repetition();
      field = new GroupType(repeated ? Repetition.REPEATED : Repetition.OPTIONAL, "level", field);
    }
    return new MessageType("table", field);
  }

  private static PrimitiveType physical(SchemaElement leaf) {
    String name = leaf.getType().name();
    return new PrimitiveType(
        Repetition.REQUIRED,
        name.equals("BYTE_ARRAY") ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(name),
        leaf.getType_length(),
        "value");
  }

  /** Parquet's reader works around the faults of some writers, if it knows which one this was. */
  private static VersionParser.@Nullable ParsedVersion version(FileMetaData footer) {
    try {
      return VersionParser.parse(Objects.toString(footer.getCreated_by(), ""));
    } catch (VersionParser.VersionParseException _) {
      return null;
    }
  }
}
