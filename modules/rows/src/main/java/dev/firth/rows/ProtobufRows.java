package dev.firth.rows;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.SentRow;
import dev.firth.rows.format.Swelling;
import dev.firth.rows.text.JsonRow;
import dev.firth.wire.Limits;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads a write from protobuf messages, by the table's descriptor. Each is read as its JSON form
 * would be, so both formats share their rules about names, types and rows that do not fit.
 */
public final class ProtobufRows {
  private static final int MESSAGE_BYTES = 1 << 20;

  /** A message of empty messages takes about so many times its size once it is parsed. */
  private static final int PARSED_TIMES = 100;

  private ProtobufRows() {}

  /** {@code delimited} says that the body is messages behind their lengths, and not just one. */
  public static Conversion.Source of(byte[] body, boolean delimited) {
    return conversion -> {
      Row row = new Row(conversion, body);
      if (!delimited) {
        conversion.add(row.at(0, body.length));
        return;
      }
      CodedInputStream in = CodedInputStream.newInstance(body);
      try {
        while (!in.isAtEnd()) {
          int length = in.readRawVarint32();
          in.skipRawBytes(length);
          conversion.add(row.at(in.getTotalBytesRead() - length, length));
        }
      } catch (IOException _) {
        throw new BadValue(
                "", "the body ends within it. Is each message behind its length, as a varint?")
            .inRow(conversion.rowCount() + 1L);
      }
    };
  }

  private static final class Row implements SentRow<RuntimeException> {
    private final Descriptor type;
    private final byte[] body;
    private final Bytes json = new Bytes(1024, Limits.WRITE_BYTES);
    private final ProtobufJson printer = new ProtobufJson(json);
    private final JsonRow asJson;
    private int from;
    private int length;

    Row(Conversion conversion, byte[] body) {
      RowSchema schema = conversion.schema();
      this.body = body;
      type = schema.protobuf();
      Bytes out = conversion.begin(body.length + 64);
      asJson = new JsonRow(schema.row(), out, schema.times(), conversion.unknownFields());
      asJson.declareTypes(
          (struct, name) -> ProtobufTypes.ofField(type, schema.row(), struct, name));
    }

    Row at(int messageAt, int messageBytes) {
      from = messageAt;
      length = messageBytes;
      return this;
    }

    @Override
    public void encode() {
      json.truncate(0);
      if (length > MESSAGE_BYTES) {
        throw new BadValue("", "a protobuf message may take at most " + MESSAGE_BYTES + " bytes");
      }
      Swelling.growingTo((long) PARSED_TIMES * length);
      try {
        printer.print(DynamicMessage.newBuilder(type).mergeFrom(body, from, length).buildPartial());
      } catch (InvalidProtocolBufferException _) {
        throw new BadValue("", "malformed protobuf");
      }
      try (JsonParser parser = asJson.open(json.array(), 0, json.size())) {
        parser.nextToken();
        asJson.encode();
      } catch (IOException _) {
        json.truncate(0);
        throw new BadValue("", "a map's key is too long");
      }
    }

    @Override
    public void salvage(Cells cells) {
      if (json.size() > 0) {
        asJson.salvage(cells);
      }
    }

    @Override
    public byte[] original() {
      return Arrays.copyOfRange(body, from, from + length);
    }
  }
}
