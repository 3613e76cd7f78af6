package dev.firth.importer.parquet;

import dev.firth.importer.parquet.StandardSchema.Column;
import dev.firth.imports.footer.BoundsOrder;
import dev.firth.imports.footer.ChunkCheck;
import dev.firth.imports.footer.Footers;
import dev.firth.imports.footer.Misfit;
import dev.firth.imports.footer.ParquetTypes;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/** Decides which of a file's chunks are converted, and what the new footer says about each. */
final class StandardChunks {
  private final FileMetaData source;
  private final List<Column> columns;
  private final ChunkCheck check;

  StandardChunks(FileMetaData source, List<Column> columns) {
    this.source = source;
    this.columns = columns;
    this.check = new ChunkCheck(source);
    for (RowGroup group : source.getRow_groups()) {
      boolean same = !columns.isEmpty() && group.getColumnsSize() == columns.size();
      for (int leaf = 0; same && leaf < columns.size(); leaf++) {
        ColumnMetaData chunk = chunk(group, leaf);
        same =
            chunk.getType() == columns.get(leaf).source().getType()
                && (columns.get(leaf).place().repetition() > 0
                    ? chunk.getNum_values() >= group.getNum_rows()
                    : chunk.getNum_values() == group.getNum_rows());
      }
      if (!same) {
        throw new Misfit("its footer is corrupt (a row group does not have the schema's columns)");
      }
    }
  }

  boolean mustConvert(RowGroup group, int leaf) {
    Column column = columns.get(leaf);
    return !Conversions.isNeedless(column.source(), column.type())
        || check.faultOfPages(column.source(), chunk(group, leaf)) != null;
  }

  /** A chunk's metadata, as far as it is known before its pages are read. */
  ColumnMetaData planned(RowGroup group, int leaf) {
    Column column = columns.get(leaf);
    ColumnMetaData from = chunk(group, leaf);
    boolean converted = mustConvert(group, leaf);
    ColumnMetaData to =
        new ColumnMetaData(
                column.stored().getType(),
                converted ? List.of(Encoding.PLAIN) : from.getEncodings(),
                column.place().path(),
                converted ? ChunkWriter.CODEC : from.getCodec(),
                from.getNum_values(),
                from.getTotal_uncompressed_size(),
                from.getTotal_compressed_size(),
                Footers.start(from))
            .setEncoding_stats(converted ? null : from.getEncoding_stats());
    if (from.isSetSize_statistics()) {
      to.setSize_statistics(from.getSize_statistics().deepCopy());
      if (converted) {
        to.getSize_statistics().unsetUnencoded_byte_array_data_bytes();
      }
    }
    Statistics given = from.getStatistics();
    // Bounds stay only beside a count of nulls, since a reader might take a missing count for 0.
    if (given != null && given.isSetNull_count() && given.getNull_count() >= 0) {
      to.setStatistics(given.deepCopy());
      // These two are in signed order whatever the type.
      to.getStatistics().unsetMin();
      to.getStatistics().unsetMax();
      boolean ordered =
          hasOrder(column) && BoundsOrder.isOfType(source, leaf, column.source(), from);
      if (converted || !ordered || !given.isSetMin_value() || !given.isSetMax_value()) {
        dropBounds(to);
      }
      dropMisleadingBounds(column.type(), to);
    }
    return to;
  }

  /**
   * Engines skip a row group by its bounds. Those of floats leave NaN out, and Iceberg's Java
   * reader takes those of UUIDs in another order than Parquet.
   */
  void dropMisleadingBounds(Type type, ColumnMetaData chunk) {
    boolean misleading =
        switch (type.typeId()) {
          case FLOAT, DOUBLE -> !BoundsOrder.coversNan(source);
          case UUID -> true;
          default -> false;
        };
    if (misleading) {
      dropBounds(chunk);
    }
  }

  /**
   * Iceberg's Java reader also skips a row group by its dictionary, in that same order, unless the
   * footer allows for values outside the dictionary.
   */
  static void hideDictionaryOfUuids(Type type, ColumnMetaData chunk) {
    if (type instanceof Types.UUIDType) {
      Set<Encoding> encodings = EnumSet.of(Encoding.PLAIN);
      encodings.addAll(chunk.getEncodings());
      chunk.setEncodings(List.copyOf(encodings)).unsetEncoding_stats();
    }
  }

  /** Parquet gives no order to intervals and shapes, whose bytes may have been asked for. */
  private static boolean hasOrder(Column column) {
    return switch (column.type().typeId()) {
      case BINARY, FIXED -> ParquetTypes.of(column.source()).isPresent();
      default -> true;
    };
  }

  private static void dropBounds(ColumnMetaData chunk) {
    chunk.setStatistics(new Statistics().setNull_count(chunk.getStatistics().getNull_count()));
  }

  private static ColumnMetaData chunk(RowGroup group, int leaf) {
    return group.getColumns().get(leaf).getMeta_data();
  }
}
