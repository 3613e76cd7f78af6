package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.JsonText;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Prints protobuf messages as the JSON that rows are read from. Unlike the library's printer, it
 * keeps fields that the descriptor lacks, and gives numbers without quotes and floats exactly.
 */
final class ProtobufJson {
  private final Bytes out;
  private final Map<Descriptor, byte[][]> quotedNames = new HashMap<>();

  ProtobufJson(Bytes out) {
    this.out = out;
  }

  /** A field that does not track its presence has its default when it is left out. */
  void print(Message message) {
    out.putByte('{');
    int first = out.size();
    Descriptor type = message.getDescriptorForType();
    byte[][] names = quotedNames.computeIfAbsent(type, ProtobufJson::quoteNames);
    for (int i = 0; i < names.length; i++) {
      FieldDescriptor field = type.getField(i);
      if (!field.hasPresence() || message.hasField(field)) {
        separate(first);
        out.put(names[i]);
        field(field, message.getField(field));
      }
    }
    if (!message.getUnknownFields().isEmpty()) {
      for (var field : message.getUnknownFields().asMap().entrySet()) {
        separate(first);
        JsonText.put("\"#" + field.getKey() + "\":", out);
        bytes(
            UnknownFieldSet.newBuilder()
                .addField(field.getKey(), field.getValue())
                .build()
                .toByteString());
      }
    }
    out.putByte('}');
  }

  private static byte[][] quoteNames(Descriptor type) {
    return type.getFields().stream()
        .map(field -> ("\"" + field.getName() + "\":").getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private void separate(int first) {
    if (out.size() > first) {
      out.putByte(',');
    }
  }

  private void field(FieldDescriptor field, Object value) {
    if (field.isMapField()) {
      map(field.getMessageType().getField(0), field.getMessageType().getField(1), (List<?>) value);
    } else if (value instanceof List<?> items) {
      out.putByte('[');
      int first = out.size();
      for (Object item : items) {
        separate(first);
        value(field, item);
      }
      out.putByte(']');
    } else {
      value(field, value);
    }
  }

  /** Of entries with one key, the last counts. */
  private void map(FieldDescriptor keys, FieldDescriptor values, List<?> entries) {
    Map<String, Object> map = new TreeMap<>();
    for (Object item : entries) {
      Message entry = (Message) item;
      map.put(spell(keys, entry.getField(keys)), entry.getField(values));
    }
    out.putByte('{');
    int first = out.size();
    map.forEach(
        (key, value) -> {
          separate(first);
          JsonText.quote(key, out);
          out.putByte(':');
          value(values, value);
        });
    out.putByte('}');
  }

  private void value(FieldDescriptor field, Object value) {
    switch (value) {
      case String text -> JsonText.quote(text, out);
      case ByteString bytes -> bytes(bytes);
      case EnumValueDescriptor constant ->
          JsonText.quote(
              constant.getIndex() < 0 ? Integer.toString(constant.getNumber()) : constant.getName(),
              out);
      case Message message -> message(message);
      default -> JsonText.put(spell(field, value), out);
    }
  }

  private static String spell(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) value);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) value);
      case FLOAT -> Double.toString(((Float) value).doubleValue());
      default -> value.toString();
    };
  }

  private void message(Message message) {
    Descriptor type = message.getDescriptorForType();
    if (ProtobufTypes.isWrapper(type)) {
      field(type.getField(0), message.getField(type.getField(0)));
    } else if (timeOf(message) instanceof Instant time) {
      JsonText.quote(time.toString(), out);
    } else {
      print(message);
    }
  }

  /** Null unless it is a valid Timestamp. */
  private static @Nullable Instant timeOf(Message message) {
    Descriptor type = message.getDescriptorForType();
    return type.getFullName().equals(ProtobufTypes.TIMESTAMP)
            && type.getFieldCount() == 2
            && message.getUnknownFields().isEmpty()
            && message.getField(type.getField(0)) instanceof Long seconds
            && message.getField(type.getField(1)) instanceof Integer nanos
            && seconds >= Instant.MIN.getEpochSecond()
            && seconds <= Instant.MAX.getEpochSecond()
            && ChronoField.NANO_OF_SECOND.range().isValidValue(nanos)
        ? Instant.ofEpochSecond(seconds, nanos)
        : null;
  }

  private void bytes(ByteString bytes) {
    JsonText.quote(Base64.getEncoder().encode(bytes.asReadOnlyByteBuffer()), out);
  }
}
