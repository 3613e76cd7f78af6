package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.Test;

class ProtobufRowsTest {
  private static final String FILE =
      """
      name: "t.proto" syntax: "proto3"
      dependency: ["google/protobuf/timestamp.proto", "google/protobuf/wrappers.proto"]
      enum_type { name: "Mode" value { name: "IDLE" number: 0 } value { name: "DRIVE" number: 1 } }
      message_type { name: "Stop" }
      message_type {
        name: "Command"
        field { name: "key" number: 1 type: TYPE_STRING }
        field { name: "stop" number: 2 type_name: "Stop" }
      }
      message_type {
        name: "Row"
        field { name: "key" number: 1 type: TYPE_STRING }
        field { name: "big" number: 2 type: TYPE_UINT64 }
        field { name: "ratio" number: 3 type: TYPE_FLOAT }
        field { name: "mode" number: 4 type_name: "Mode" }
        field { name: "blob" number: 5 type: TYPE_BYTES }
        field { name: "ts" number: 6 type_name: "google.protobuf.Timestamp" }
        field { name: "maybe" number: 7 type_name: "google.protobuf.Int32Value" }
        field { name: "scan" number: 8 type: TYPE_DOUBLE label: LABEL_REPEATED }
        field { name: "tags" number: 9 type_name: "TagsEntry" label: LABEL_REPEATED }
        nested_type {
          name: "TagsEntry" options { map_entry: true }
          field { name: "key" number: 1 type: TYPE_SINT32 }
          field { name: "value" number: 2 type: TYPE_STRING }
        }
      }
      """;

  private final RowSchema schema;

  ProtobufRowsTest() throws IOException {
    RowSchema adding = described(Layouts.of(), WriteRules.UNKNOWN_FIELDS, "add");
    schema =
        Layouts.widened(
            adding, ProtobufRows.of(message(adding, "ts {} maybe {}").toByteArray(), false));
  }

  @Test
  void everyValueReadsBackAsItWasSent() throws IOException {
    Random random = new Random(1);
    var body = new ByteArrayOutputStream();
    List<List<Object>> sent = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      String key = "\"\\\n\0é😀" + i;
      String big = Long.toUnsignedString(random.nextLong());
      float ratio = Float.intBitsToFloat(random.nextInt());
      int mode = random.nextInt(3);
      byte[] blob = new byte[random.nextInt(5)];
      random.nextBytes(blob);
      Instant ts = Instant.ofEpochSecond(random.nextInt(), 1000L * random.nextInt(1_000_000));
      Integer maybe = random.nextBoolean() ? random.nextInt(2) : null;
      List<Double> scan =
          random.longs(random.nextInt(3)).mapToObj(Double::longBitsToDouble).toList();
      int tag = random.nextInt();
      String text =
          "key: '%s' big: %s ratio: %s mode: %d blob: '%s' ts { seconds: %d nanos: %d } %s scan: %s tags { key: %d value: 'lost' } tags { key: %d value: 'last' }"
              .formatted(
                  TextFormat.escapeBytes(key.getBytes(UTF_8)),
                  big,
                  ratio,
                  mode,
                  TextFormat.escapeBytes(blob),
                  ts.getEpochSecond(),
                  ts.getNano(),
                  maybe == null ? "" : "maybe { value: " + maybe + " }",
                  scan,
                  tag,
                  tag);
      message(schema, text).writeDelimitedTo(body);
      sent.add(
          Arrays.asList(
              key,
              new BigDecimal(big),
              ratio,
              List.of("IDLE", "DRIVE", "2").get(mode),
              ByteBuffer.wrap(blob),
              ts.atOffset(ZoneOffset.UTC),
              maybe,
              scan,
              Map.of(tag, "last")));
    }

    assertThat(read(schema, body.toByteArray(), true))
        .map(row -> IntStream.range(0, row.size()).mapToObj(row::get).toList())
        .isEqualTo(sent);
  }

  @Test
  void aFieldThatTheDescriptorLacksIsRefusedOrRescued() throws IOException {
    byte[] newer = {15 << 3, 7};
    RowSchema rescuing = described(schema, WriteRules.UNKNOWN_FIELDS, "rescue");

    assertThatThrownBy(() -> read(schema, newer, false))
        .hasMessageContainingAll("#15", WriteRules.PROTOBUF_DESCRIPTOR);
    assertThat(read(rescuing, newer, false).getFirst().getField("_rescued"))
        .isEqualTo("{\"#15\":\"eAc=\"}");
  }

  @Test
  void aMessageWithoutFieldsIsRefusedByNameOrRescued() throws IOException {
    RowSchema adding = described(schema, "Command", WriteRules.UNKNOWN_FIELDS, "add");
    RowSchema rescuing = described(schema, "Command", WriteRules.UNKNOWN_FIELDS, "rescue");
    byte[] stop = message(adding, "key: 'k' stop {}").toByteArray();

    assertThatThrownBy(() -> read(adding, stop, false))
        .hasMessageContaining("column 'stop': the message Stop has no fields");
    assertThat(read(rescuing, stop, false).getFirst().getField("_rescued"))
        .isEqualTo("{\"stop\":{}}");
  }

  @Test
  void aDamagedMessageIsARowOrIsKeptWhole() throws IOException {
    RowSchema rescuing = described(schema, WriteRules.BAD_ROWS, "rescue");
    byte[] valid =
        message(
                schema,
                "key: 'k' big: 9 ts { seconds: 5 } maybe {} scan: [1, 2] tags { key: 1 value: 'v' }")
            .toByteArray();
    Random random = new Random(2);
    var body = new ByteArrayOutputStream();
    List<ByteBuffer> sent = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      byte[] damaged = Mutations.of(valid, random);
      body.write(damaged.length);
      body.write(damaged);
      sent.add(ByteBuffer.wrap(damaged));
    }

    List<Record> rows = read(rescuing, body.toByteArray(), true);

    assertThat(rows)
        .hasSameSizeAs(sent)
        .filteredOn(row -> row.getField("_bad_row") != null)
        .hasSizeGreaterThan(1000);
    for (int i = 0; i < rows.size(); i++) {
      assertThat(rows.get(i).getField("_bad_row")).isIn(null, sent.get(i));
    }
    assertThatThrownBy(
            () -> read(rescuing, Arrays.copyOf(body.toByteArray(), body.size() - 1), true))
        .hasMessageContaining("Row 3000: the body ends");
  }

  private static RowSchema described(RowSchema columns, String property, String value)
      throws IOException {
    return described(columns, "Row", property, value);
  }

  private static RowSchema described(
      RowSchema columns, String message, String property, String value) throws IOException {
    byte[] files =
        FileDescriptorSet.newBuilder()
            .addFile(TimestampProto.getDescriptor().toProto())
            .addFile(WrappersProto.getDescriptor().toProto())
            .addFile(TextFormat.parse(FILE, FileDescriptorProto.class))
            .build()
            .toByteArray();
    return Layouts.with(
        columns,
        property,
        value,
        WriteRules.PROTOBUF_MESSAGE,
        message,
        WriteRules.PROTOBUF_DESCRIPTOR,
        Base64.getEncoder().encodeToString(files));
  }

  private static DynamicMessage message(RowSchema schema, String text) throws IOException {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(schema.protobuf());
    TextFormat.merge(text, builder);
    return builder.build();
  }

  private static List<Record> read(RowSchema schema, byte[] body, boolean delimited) {
    return Layouts.read(schema, new Conversion(schema, "").read(ProtobufRows.of(body, delimited)));
  }
}
