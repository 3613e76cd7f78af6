package dev.firth.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.UnknownFields;
import dev.firth.rowformat.Values;
import dev.firth.rows.ProtobufMessage.Text;
import dev.firth.rows.ProtobufWalk.Entries;
import dev.firth.rows.ProtobufWalk.Entry;
import dev.firth.rows.text.CollectionBuilder;
import dev.firth.rows.text.RowParser;
import dev.firth.rows.text.StructBuilder;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes parsed protobuf messages as rows. Numbers and bytes keep their values, and text that
 * stands for another type is read as a JSON string is. For one thread.
 */
final class ProtobufEncoder {
  private final Field row;
  private final Bytes out;
  private final RowParser parser;
  private final @Nullable UnknownFields unknown;
  private final boolean defaultsNeedColumns;
  private final ProtobufWalk walk = new ProtobufWalk();
  private final Map<FieldDescriptor, Type> newTypes = new HashMap<>();

  ProtobufEncoder(RowSchema schema, Bytes out, @Nullable UnknownFields unknown) {
    this.row = schema.row();
    this.out = out;
    this.unknown = unknown;
    defaultsNeedColumns = schema.rules().hasFormerReading();
    parser = new RowParser(row, out, schema.times());
  }

  /** Throws {@link BadValue} if the message does not fit. */
  void encode(ProtobufMessage message) {
    struct(row, message);
  }

  void salvage(ProtobufMessage message, SentRow.Cells cells) {
    salvageMembers(row, message, cells);
  }

  private void salvageMembers(Field struct, ProtobufMessage message, SentRow.Cells cells) {
    walk.forEachField(
        message,
        (name, value) -> {
          int index = struct.indexOf(name);
          if (index < 0) {
            return;
          }
          Field field = struct.children[index];
          if (value instanceof ProtobufMessage members && cells.enter(field)) {
            salvageMembers(field, members, cells);
          } else {
            cells.offer(field, () -> value(field, value));
          }
        });
  }

  private void struct(Field struct, ProtobufMessage message) {
    StructBuilder builder = parser.begin(struct);
    walk.forEachField(
        message,
        (name, value) -> {
          if (struct.indexOf(name) >= 0 || defaultsNeedColumns || !message.lacks(name)) {
            member(builder, struct, message.type, name, value);
          } else if (unknown != null) {
            // The descriptor may be ahead of both the table and the sender.
            unknown.foundDefault(
                struct, name, new Unknown(struct.pathOf(name), message.type, name, value));
          }
        });
    builder.end();
  }

  /** {@code type} is that of the message that has the field, or null for a map's entry. */
  private void member(
      StructBuilder builder, Field struct, @Nullable Descriptor type, String name, Object value) {
    if (struct.indexOf(name) >= 0) {
      value(builder.field(name), value);
      builder.filled();
    } else if (unknown != null) {
      unknown.found(struct, name, new Unknown(struct.pathOf(name), type, name, value));
    } else if (type != null && type.findFieldByName(name) == null) {
      throw undescribed(struct.pathOf(name));
    } else {
      throw BadValue.unknownColumn(struct, name);
    }
  }

  private void value(Field column, Object value) {
    switch (value) {
      case ProtobufMessage message when column.kind == Kind.STRUCT -> struct(column, message);
      case ProtobufMessage message when column.kind == Kind.MAP -> {
        Map<String, Entry> fields = new LinkedHashMap<>();
        walk.forEachField(
            message,
            (name, item) -> {
              if (message.type.findFieldByName(name) == null) {
                throw undescribed(column.pathOf(name));
              }
              fields.put(name, new Entry(new Text(ByteString.copyFromUtf8(name)), item));
            });
        map(column, fields);
      }
      case Entries entries when column.kind == Kind.MAP -> map(column, entries.byKey(column.path));
      case Entries entries when column.kind == Kind.STRUCT -> {
        StructBuilder builder = parser.begin(column);
        entries
            .byKey(column.path)
            .forEach((name, entry) -> member(builder, column, null, name, entry.value()));
        builder.end();
      }
      case ProtobufMessage _, Entries _ -> throw RowParser.wrongType(column, "an object");
      case List<?> items when column.kind == Kind.LIST -> list(column, items);
      case List<?> _ -> throw RowParser.wrongType(column, "an array");
      case Boolean truth when column.kind == Kind.BOOLEAN -> out.putByte(truth ? 1 : 0);
      case Boolean truth -> throw RowParser.wrongType(column, truth.toString());
      case Number number -> number(column, number);
      case Text text when Values.holdsBytes(column) && column.typeId != TypeID.UUID ->
          bytes(column, text.bytes());
      case ByteString bytes when Values.holdsBytes(column) -> bytes(column, bytes);
      case ByteString _ -> throw RowParser.wrongType(column, "bytes");
      default -> parser.string(column, ProtobufWalk.spell(column.path, value));
    }
  }

  private void number(Field column, Number number) {
    if (number instanceof Long count && column.typeId == TypeID.TIMESTAMP) {
      parser.epochTime(column, count);
    } else if (!Values.isNumeric(column)) {
      parser.json(column, number.toString());
    } else if (number instanceof Long whole) {
      Values.putNumber(column, whole, out);
    } else if (number instanceof BigDecimal whole) {
      Values.putNumber(column, whole, out);
    } else if (column.kind == Kind.FLOAT) {
      Values.putNearest(column, number.doubleValue(), out);
    } else if (Values.isExact(column) && number.doubleValue() % 1 == 0) {
      Values.putExact(column, new BigDecimal(number.doubleValue()), out);
    } else {
      Values.putFloating(column, number.doubleValue(), out);
    }
  }

  private void bytes(Field column, ByteString bytes) {
    Values.putLength(column, bytes.size(), out);
    int at = out.extend(bytes.size());
    bytes.copyTo(out.array(), at);
  }

  private void list(Field list, List<?> items) {
    CollectionBuilder builder = new CollectionBuilder(list, out);
    for (int i = 0; i < items.size(); i++) {
      Object value = ProtobufMessage.unwrapped(items.get(i));
      builder.next(value != null);
      if (value != null) {
        item(list, builder.item(), i, value);
      } else if (builder.item().required) {
        throw undescribed(builder.item().path);
      }
    }
    builder.end();
  }

  private void map(Field map, Map<String, Entry> entries) {
    Field key = map.children[0];
    CollectionBuilder builder = new CollectionBuilder(map, out);
    entries.forEach(
        (text, entry) -> {
          int keyAt = out.size();
          // As text, a key would be decoded from base64 for bytes, and rounded for a float.
          if ((Values.holdsBytes(key) && key.kind != Kind.STRING)
              || (entry.key() instanceof Number && Values.isFloating(key))) {
            value(key, entry.key());
          } else {
            parser.text(key, text);
          }
          builder.takeKey(keyAt);
          builder.next(true);
          item(map, builder.item(), text, entry.value());
        });
    builder.end();
  }

  private void item(Field collection, Field item, Object indexOrKey, Object value) {
    int mark = unknown == null ? 0 : unknown.mark();
    value(item, value);
    if (unknown != null && unknown.mark() > mark) {
      unknown.wereIn(mark, collection, indexOrKey.toString());
    }
  }

  private BadValue undescribed(String path) {
    return new BadValue(
            path, "the table's descriptor has no such field, or gives it a type without this value")
        .advising("Set " + WriteRules.PROTOBUF_DESCRIPTOR + " to the sender's");
  }

  private final class Unknown implements UnknownFields.Value {
    private final String path;
    private final @Nullable Descriptor message;
    private final String name;
    private final Object value;

    Unknown(String path, @Nullable Descriptor message, String name, Object value) {
      this.path = path;
      this.message = message;
      this.name = name;
      this.value = value;
    }

    @Override
    public void writeJson(Bytes json) {
      walk.print(path, value, json);
    }

    @Override
    public void describe(UnknownFields.Parts parts) {
      if (message == null || !(message.findFieldByName(name) instanceof FieldDescriptor field)) {
        throw undescribed(path);
      }
      parts.accept(
          List.of(), newTypes.computeIfAbsent(field, _ -> ProtobufTypes.ofField(field, path)));
    }
  }
}
