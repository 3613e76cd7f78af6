package dev.firth.imports.pages;

import dev.firth.imports.footer.Misfit;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.apache.parquet.VersionParser;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one chunk of a column, without the others of its file.
 *
 * @param definition the column's greatest level, as is {@code repetition}
 * @param check what its values must pass, if anything
 * @param keys the keys of maps that its values are a part of
 * @param createdBy Parquet's reader works around the faults of some writers, if it knows which
 */
public record ChunkDecoder(
    String name,
    SchemaElement leaf,
    int definition,
    int repetition,
    @Nullable ValueCheck check,
    List<MapKeyCheck> keys,
    @Nullable String createdBy) {

  public static PrimitiveType physical(SchemaElement leaf) {
    String name = leaf.getType().name();
    return new PrimitiveType(
        Repetition.REQUIRED,
        name.equals("BYTE_ARRAY") ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(name),
        leaf.getType_length(),
        "value");
  }

  /**
   * Hands over values as they are stored, in any order and each with a number of times: a number, a
   * boolean, Parquet's {@code Binary} or null. Returns how many rows start in the pages, and throws
   * {@link Misfit} if they cannot be decoded.
   */
  public long forEachValue(PageReader pages, ObjLongConsumer<@Nullable Object> action) {
    return decode(pages, action, false);
  }

  private long decode(
      PageReader pages, ObjLongConsumer<@Nullable Object> action, boolean skipsPlainPages) {
    Consumer<ColumnReader> once =
        reader ->
            action.accept(
                reader.getCurrentDefinitionLevel() == definition ? value(reader) : null, 1);
    PageReader bounded = new BoundedPages(pages, column());
    if (!keys.isEmpty()) {
      return decoding(() -> forEach(bounded, once));
    }
    return decoding(
        () -> {
          PageTally tally = new PageTally(bounded, column());
          long rows =
              tally.count(
                  (value, times) -> {
                    if (check != null && value != null) {
                      check.require(name, value);
                    }
                    action.accept(value, times);
                  });
          rows += skipsPlainPages ? tally.skipPlainPages(check != null) : 0;
          return tally.getTotalValueCount() == 0 ? rows : rows + forEach(tally, once);
        });
  }

  /** Follows the last {@link #forEachValue} of a chunk, whose maps may span its pages. */
  public void endChunk() {
    keys.forEach(key -> key.endChunk(name));
  }

  /** Throws {@link Misfit} unless the pages decode to so many rows. */
  public void requireDecodable(PageReader pages, long rows) {
    requireRows(decode(pages, (_, _) -> {}, check == null || check.equals(ValueCheck.UTF_8)), rows);
  }

  /** As {@link #requireDecodable}, and hands over the reader, at each value in turn. */
  public void forEach(PageReader pages, long rows, Consumer<ColumnReader> action) {
    requireRows(decoding(() -> forEach(new BoundedPages(pages, column()), action)), rows);
  }

  private long forEach(PageReader pages, Consumer<ColumnReader> action) {
    long found = 0;
    ColumnReader reader =
        new ColumnReaderImpl(column(), pages, new PrimitiveConverter() {}, writer());
    for (long left = pages.getTotalValueCount(); left > 0; left--) {
      found += reader.getCurrentRepetitionLevel() == 0 ? 1 : 0;
      action.accept(reader);
      if (check != null && reader.getCurrentDefinitionLevel() == definition) {
        check.require(name, value(reader));
      }
      for (MapKeyCheck key : keys) {
        int level = reader.getCurrentDefinitionLevel();
        Object value = level == definition ? value(reader) : null;
        key.add(name, reader.getCurrentRepetitionLevel(), level, value);
      }
      reader.consume();
    }
    return found;
  }

  private ColumnDescriptor column() {
    return new ColumnDescriptor(new String[] {name}, physical(leaf), repetition, definition);
  }

  private long decoding(Callable<Long> work) {
    try {
      return work.call();
    } catch (Misfit | FirthException e) {
      throw e;
    } catch (Exception e) {
      throw new Misfit("column '%s' cannot be decoded (%s)", name, e.getMessage());
    }
  }

  private void requireRows(long found, long rows) {
    if (found != rows) {
      throw new Misfit("column '%s' is corrupt: it has %d rows, not %d", name, found, rows);
    }
    endChunk();
  }

  private Object value(ColumnReader reader) {
    return switch (leaf.getType()) {
      case BOOLEAN -> reader.getBoolean();
      case INT32 -> reader.getInteger();
      case INT64 -> reader.getLong();
      case FLOAT -> reader.getFloat();
      case DOUBLE -> reader.getDouble();
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> reader.getBinary();
    };
  }

  private VersionParser.@Nullable ParsedVersion writer() {
    try {
      return VersionParser.parse(Objects.toString(createdBy, ""));
    } catch (VersionParser.VersionParseException _) {
      return null;
    }
  }
}
