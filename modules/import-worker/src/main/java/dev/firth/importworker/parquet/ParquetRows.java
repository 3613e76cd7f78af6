package dev.firth.importworker.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.firth.importworker.input.BadRows;
import dev.firth.importworker.input.MemoryBudget;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.text.FileColumns;
import dev.firth.parquet.footer.Misfit;
import dev.firth.parquet.values.BufferFile;
import dev.firth.parquet.values.ParquetValues;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Decodes Parquet into rows. Those that {@link DirectRows} does not take go on as JSON tokens, so
 * that their values are converted, and refused, by the same rules as everyone else's.
 */
public final class ParquetRows {
  /** Every page is decoded for its rows anyway, so large ones need no check beforehand. */
  private static final int CHECKED_BYTES = 16 << 20;

  private ParquetRows() {}

  public static void read(ParquetSlice slice, RowFeed feed, @Nullable BadRows badRows)
      throws IOException {
    long before = feed.count();
    try {
      if (DirectRows.read(
          new StandardFile(slice, feed.row()), feed, new MemoryBudget(CHECKED_BYTES))) {
        return;
      }
    } catch (Misfit e) {
      throw e.of(slice.file().uri());
    }
    convert(slice, feed.count() - before, feed, badRows);
  }

  /** Passes over the slice's first rows, and converts the others value by value. */
  static void convert(ParquetSlice slice, long skipped, RowFeed feed, @Nullable BadRows badRows)
      throws IOException {
    ParquetReadOptions options =
        ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
    long number = slice.rowsBefore();
    try (CopiedFile file =
            new StandardFile(slice, feed.row()).write(new MemoryBudget(CHECKED_BYTES));
        ParquetFileReader reader =
            decode(() -> ParquetFileReader.open(new BufferFile(file.bytes()), options))) {
      MessageType schema = reader.getFileMetaData().getSchema();
      MessageColumnIO columns = new ColumnIOFactory().getColumnIO(schema);
      for (int group = 0; group < reader.getRowGroups().size(); group++) {
        PageReadStore pages = decode(reader::readNextRowGroup);
        RecordReader<Group> records =
            decode(() -> columns.getRecordReader(pages, new GroupRecordConverter(schema)));
        for (long i = 0; i < pages.getRowCount(); i++) {
          number++;
          Group record = decode(records::read);
          if (number <= slice.rowsBefore() + skipped) {
            continue;
          }
          try {
            add(record, feed);
          } catch (BadValue bad) {
            if (badRows == null || !badRows.admit()) {
              throw bad;
            }
            badRows.add(slice.file().uri(), number, bad, ParquetValues.describe(record).strip());
          }
        }
      }
    } catch (BadValue bad) {
      FirthException refusal = FileColumns.refusal(bad, slice.file().uri() + ", row " + number);
      throw badRows == null
          ? refusal
          : new FirthException(refusal.code(), refusal.getMessage() + badRows.advice());
    } catch (Misfit e) {
      throw e.of(slice.file().uri());
    }
  }

  /** Parquet's reader throws all kinds of exceptions at corrupt pages. The file is in memory. */
  static <T> T decode(Callable<T> step) {
    try {
      return step.call();
    } catch (Exception e) {
      throw new Misfit("it cannot be decoded (%s)", e.getMessage());
    }
  }

  private static void add(Group record, RowFeed feed) throws IOException {
    TokenBuffer tokens = new TokenBuffer(null, false);
    struct(feed.row(), record, tokens);
    JsonParser json = tokens.asParser();
    json.nextToken();
    feed.add((parser, _) -> parser.object(json));
  }

  private static void struct(Field struct, Group group, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (int i = 0; i < group.getType().getFieldCount(); i++) {
      String name = group.getType().getFieldName(i);
      int at = struct.indexOf(name);
      if (at >= 0) {
        out.writeFieldName(struct.children[at].name);
        field(struct.children[at], group, i, out);
      } else if (hasValue(group, i)) {
        throw BadValue.unknownColumn(struct, name);
      }
    }
    out.writeEndObject();
  }

  private static boolean hasValue(Group parent, int field) {
    return IntStream.range(0, parent.getFieldRepetitionCount(field))
        .anyMatch(
            n ->
                parent.getType().getType(field).isPrimitive()
                    || IntStream.range(0, parent.getGroup(field, n).getType().getFieldCount())
                        .anyMatch(inner -> hasValue(parent.getGroup(field, n), inner)));
  }

  private static void field(Field target, Group parent, int field, JsonGenerator out)
      throws IOException {
    Type type = parent.getType().getType(field);
    if (parent.getFieldRepetitionCount(field) == 0) {
      out.writeNull();
    } else if (type.isPrimitive()) {
      switch (ParquetValues.read(target, parent, field)) {
        case Boolean truth -> out.writeBoolean(truth);
        case Long integer -> out.writeNumber(integer);
        case Number number -> out.writeNumber(number.toString());
        case Object text -> out.writeString(text.toString());
      }
    } else if (type.getLogicalTypeAnnotation() == null) {
      struct(require(target, Kind.STRUCT), parent.getGroup(field, 0), out);
    } else if (type.getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation) {
      list(require(target, Kind.LIST), parent.getGroup(field, 0), out);
    } else {
      map(require(target, Kind.MAP), parent.getGroup(field, 0), out);
    }
  }

  private static void list(Field target, Group list, JsonGenerator out) throws IOException {
    out.writeStartArray();
    for (int i = 0; i < list.getFieldRepetitionCount(0); i++) {
      field(target.children[0], list.getGroup(0, i), 0, out);
    }
    out.writeEndArray();
  }

  private static void map(Field target, Group map, JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (int i = 0; i < map.getFieldRepetitionCount(0); i++) {
      Group entry = map.getGroup(0, i);
      if (!entry.getType().getType(0).isPrimitive()) {
        throw new BadValue(target, "a map whose keys are nested cannot be converted");
      } else if (entry.getFieldRepetitionCount(0) == 0) {
        throw new BadValue(target, "a map's key cannot be null");
      }
      out.writeFieldName(ParquetValues.read(target.children[0], entry, 0).toString());
      field(target.children[1], entry, 1, out);
    }
    out.writeEndObject();
  }

  private static Field require(Field target, Kind found) {
    if (target.kind != found) {
      throw new BadValue(
          target,
          "expected " + target.type + ", but found a " + found.name().toLowerCase(Locale.ROOT));
    }
    return target;
  }
}
