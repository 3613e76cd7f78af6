package dev.firth.rows;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A parsed protobuf message. Unlike the library's {@code DynamicMessage}, it takes memory in
 * proportion to its bytes whatever the descriptor, and never cuts an integer or mends text. A value
 * that the descriptor cannot read is null, and its bytes are among the unknown fields.
 *
 * <p>A value is a Boolean, a Long, a BigDecimal above the longs, a Double, a {@link Text}, a
 * ByteString, a message, or a List of these.
 */
final class ProtobufMessage {
  /** The library's limit. */
  private static final int MOST_DEPTH = 100;

  /** A string, which proto2 does not require to be UTF-8, or an enum's name. */
  record Text(ByteString bytes) {}

  final Descriptor type;
  private final Map<FieldDescriptor, @Nullable Object> values = new TreeMap<>();
  private UnknownFieldSet.@Nullable Builder unknown;

  private ProtobufMessage(Descriptor type) {
    this.type = type;
  }

  static ProtobufMessage parse(Descriptor type, byte[] bytes) throws IOException {
    ProtobufMessage message = new ProtobufMessage(type);
    new Parser(bytes).merge(message, 0);
    return message;
  }

  /** The fields that were sent. */
  Set<FieldDescriptor> given() {
    return values.keySet();
  }

  /** Whether the descriptor has a field of this name that was not sent. */
  boolean lacks(String name) {
    return type.findFieldByName(name) instanceof FieldDescriptor field
        && !values.containsKey(field);
  }

  /** The field's value, or its default if it was not sent. */
  @Nullable Object get(FieldDescriptor field) {
    Object value = values.get(field);
    if (value != null || values.containsKey(field)) {
      return value;
    } else if (field.isRepeated()) {
      return List.of();
    }
    return switch (field.getType()) {
      case MESSAGE, GROUP -> new ProtobufMessage(field.getMessageType());
      case STRING -> text((String) field.getDefaultValue());
      case ENUM -> text(((EnumValueDescriptor) field.getDefaultValue()).getName());
      case INT32, SINT32, SFIXED32 -> ((Integer) field.getDefaultValue()).longValue();
      case UINT32, FIXED32 -> Integer.toUnsignedLong((Integer) field.getDefaultValue());
      case UINT64, FIXED64 -> unsigned((Long) field.getDefaultValue());
      case FLOAT -> ((Float) field.getDefaultValue()).doubleValue();
      case INT64, SINT64, SFIXED64, DOUBLE, BOOL, BYTES -> field.getDefaultValue();
    };
  }

  /** Gives the number of each field that could not be read, and its bytes with their tags. */
  void forEachUnknown(BiConsumer<Integer, ByteString> each) {
    if (unknown != null) {
      unknown
          .build()
          .asMap()
          .forEach(
              (number, field) ->
                  each.accept(
                      number,
                      UnknownFieldSet.newBuilder().addField(number, field).build().toByteString()));
    }
  }

  /** A wrapper's value, a valid Timestamp's Instant, or else the value itself. */
  static @Nullable Object unwrapped(@Nullable Object value) {
    if (!(value instanceof ProtobufMessage message)) {
      return value;
    }
    Descriptor type = message.type;
    if (ProtobufTypes.isWrapper(type)) {
      return message.get(type.getField(0));
    }
    return type.getFullName().equals(ProtobufTypes.TIMESTAMP)
            && type.getFieldCount() == 2
            && message.unknown == null
            && message.get(type.getField(0)) instanceof Long seconds
            && message.get(type.getField(1)) instanceof Long nanos
            && seconds >= Instant.MIN.getEpochSecond()
            && seconds <= Instant.MAX.getEpochSecond()
            && ChronoField.NANO_OF_SECOND.range().isValidValue(nanos)
        ? Instant.ofEpochSecond(seconds, nanos)
        : message;
  }

  @SuppressWarnings("unchecked") // A repeated field holds only the list that is made here.
  private void add(FieldDescriptor field, @Nullable Object value) {
    if (field.isRepeated()) {
      ((List<@Nullable Object>) values.computeIfAbsent(field, _ -> new ArrayList<>(1))).add(value);
      return;
    }
    if (field.getRealContainingOneof() instanceof OneofDescriptor oneof) {
      values.keySet().removeIf(other -> oneof.equals(other.getContainingOneof()));
    }
    values.put(field, value);
  }

  private UnknownFieldSet.Builder unknown() {
    if (unknown == null) {
      unknown = UnknownFieldSet.newBuilder();
    }
    return unknown;
  }

  private static Text text(String text) {
    return new Text(ByteString.copyFromUtf8(text));
  }

  private static Object unsigned(long bits) {
    return bits >= 0 ? (Object) bits : new BigDecimal(Long.toUnsignedString(bits));
  }

  private static final class Parser {
    private final byte[] bytes;
    private final CodedInputStream in;
    private int depth;

    Parser(byte[] bytes) {
      this.bytes = bytes;
      in = CodedInputStream.newInstance(bytes);
    }

    /** Reads fields up to the given tag, which is 0 for the end of the message's bytes. */
    void merge(ProtobufMessage message, int endTag) throws IOException {
      if (depth++ > MOST_DEPTH) {
        throw new InvalidProtocolBufferException("too deep");
      }
      int tagAt = in.getTotalBytesRead();
      for (int tag = in.readTag(); tag != endTag; tag = in.readTag()) {
        if (tag == 0 || WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP) {
          throw new InvalidProtocolBufferException("a group does not end where it should");
        }
        field(message, tag, tagAt);
        tagAt = in.getTotalBytesRead();
      }
      depth--;
    }

    private void field(ProtobufMessage message, int tag, int tagAt) throws IOException {
      FieldDescriptor field = message.type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null && wireType == field.getLiteType().getWireType()) {
        message.add(
            field,
            field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                ? nested(message, field, tag, tagAt)
                : scalar(message, field));
      } else if (field != null && field.isPackable() && wireType == WIRETYPE_LENGTH_DELIMITED) {
        int outer = in.pushLimit(in.readRawVarint32());
        while (in.getBytesUntilLimit() > 0) {
          message.add(field, scalar(message, field));
        }
        in.popLimit(outer);
      } else {
        var _ = message.unknown().mergeFieldFrom(tag, in);
        if (field != null) {
          message.add(field, null);
        }
      }
    }

    private @Nullable Object nested(
        ProtobufMessage parent, FieldDescriptor field, int tag, int tagAt) throws IOException {
      ProtobufMessage message =
          parent.values.get(field) instanceof ProtobufMessage earlier
              ? earlier
              : new ProtobufMessage(field.getMessageType());
      if (field.getType() == FieldDescriptor.Type.GROUP) {
        merge(message, tag - WireFormat.WIRETYPE_START_GROUP + WireFormat.WIRETYPE_END_GROUP);
      } else {
        int outer = in.pushLimit(in.readRawVarint32());
        merge(message, 0);
        in.popLimit(outer);
      }
      // A map's entry and a wrapper become no struct, so they have no place for unknown fields.
      if (message.unknown != null
          && (ProtobufTypes.isMap(field) || ProtobufTypes.isWrapper(message.type))) {
        parent.unknown().mergeFrom(bytes, tagAt, in.getTotalBytesRead() - tagAt);
        return null;
      }
      return message;
    }

    private @Nullable Object scalar(ProtobufMessage message, FieldDescriptor field)
        throws IOException {
      if (field.getLiteType().getWireType() == WIRETYPE_VARINT) {
        long bits = wholeVarint();
        Object value = varint(field, bits);
        if (value == null) {
          message
              .unknown()
              .mergeField(
                  field.getNumber(), UnknownFieldSet.Field.newBuilder().addVarint(bits).build());
        }
        return value;
      }
      return switch (field.getType()) {
        case FLOAT -> (double) in.readFloat();
        case DOUBLE -> in.readDouble();
        case FIXED32 -> Integer.toUnsignedLong(in.readFixed32());
        case SFIXED32 -> (long) in.readSFixed32();
        case FIXED64 -> unsigned(in.readFixed64());
        case SFIXED64 -> in.readSFixed64();
        case STRING -> string(field, in.readBytes());
        default -> in.readBytes();
      };
    }

    /** The library looks at only one bit of a varint's tenth byte. */
    private long wholeVarint() throws IOException {
      int tenth = in.getTotalBytesRead() + 9;
      long bits = in.readRawVarint64();
      if (in.getTotalBytesRead() > tenth && (bytes[tenth] & ~1) != 0) {
        throw new InvalidProtocolBufferException("a varint has more than 64 bits");
      }
      return bits;
    }

    private Text string(FieldDescriptor field, ByteString text) throws IOException {
      if (field.needsUtf8Check() && !text.isValidUtf8()) {
        throw new InvalidProtocolBufferException("a string is not UTF-8");
      }
      return new Text(text);
    }

    /** Null if the field's type has no such value. */
    private static @Nullable Object varint(FieldDescriptor field, long bits) {
      if (cut(field, bits) != bits) {
        return null;
      }
      return switch (field.getType()) {
        case BOOL -> bits != 0;
        case SINT32, SINT64 -> CodedInputStream.decodeZigZag64(bits);
        case UINT64 -> unsigned(bits);
        case ENUM -> {
          if (field.getEnumType().findValueByNumber((int) bits)
              instanceof EnumValueDescriptor constant) {
            yield text(constant.getName());
          }
          yield field.legacyEnumFieldTreatedAsClosed() ? null : text(Long.toString(bits));
        }
        default -> bits;
      };
    }

    /** The part of a varint that the field's type has room for. */
    private static long cut(FieldDescriptor field, long bits) {
      return switch (field.getType()) {
        case BOOL -> bits == 0 ? 0 : 1;
        case INT32, ENUM -> (int) bits;
        case UINT32, SINT32 -> Integer.toUnsignedLong((int) bits);
        default -> bits;
      };
    }
  }
}
