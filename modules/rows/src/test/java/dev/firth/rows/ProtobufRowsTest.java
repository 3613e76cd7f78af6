package dev.firth.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import com.sun.management.ThreadMXBean;
import dev.firth.runtime.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static final String PROTO2_FILE =
      """
      name: "old.proto" dependency: "google/protobuf/wrappers.proto"
      enum_type { name: "Health" value { name: "OK" number: 0 } value { name: "WORN" number: 1 } }
      message_type {
        name: "Old"
        field { name: "key" number: 1 type: TYPE_STRING }
        field { name: "parts" number: 2 type_name: "PartsEntry" label: LABEL_REPEATED }
        field { name: "history" number: 3 type_name: "Health" label: LABEL_REPEATED }
        field { name: "volts" number: 4 type_name: "google.protobuf.FloatValue" label: LABEL_REPEATED }
        field { name: "on" number: 5 type: TYPE_BOOL }
        field { name: "count" number: 6 type: TYPE_UINT32 }
        field { name: "note" number: 7 type: TYPE_STRING oneof_index: 0 }
        field { name: "inner" number: 8 type_name: "Old" oneof_index: 0 }
        field { name: "group" number: 9 type: TYPE_GROUP type_name: "Old" }
        oneof_decl { name: "choice" }
        nested_type {
          name: "PartsEntry" options { map_entry: true }
          field { name: "key" number: 1 type: TYPE_STRING }
          field { name: "value" number: 2 type_name: "Health" }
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
  void aWholeDoubleFillsALongThatHoldsIt() throws IOException {
    Types.ListType longs = Types.ListType.ofOptional(3, Types.LongType.get());
    RowSchema table =
        described(
            Layouts.of(Types.NestedField.optional(2, "scan", longs)),
            WriteRules.UNKNOWN_FIELDS,
            "rescue");
    String whole = "key: 'k' scan: [3, 1.8e18, 1152921504606846976, -9223372036854775808]";

    assertThat(read(table, message(table, whole).toByteArray(), false).getFirst().getField("scan"))
        .isEqualTo(List.of(3L, 1_800_000_000_000_000_000L, 1L << 60, Long.MIN_VALUE));
    for (String misfit : List.of("0.5", "9223372036854775808", "1e300", "inf", "nan")) {
      byte[] body = message(table, "key: 'k' scan: " + misfit).toByteArray();
      assertThatThrownBy(() -> read(table, body, false)).hasMessageContaining("scan");
    }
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a double for a float          | Row | ratio   | 3 | 19 0000000000e05140      |
          a double in a wrapper         | Row | maybe   | 7 | 3a09 09 0000000000e05140 |
          64 bits in a wrapper          | Row | maybe   | 7 | 3a06 08 8080808010       |
          64 bits for an enum           | Row | mode    | 4 | 20 8180808010            |
          a number for text in a map    | Row | tags    | 9 | 4a04 0802 1007           | {}
          64 bits for a key             | Row | tags    | 9 | 4a08 08 8280808010 1200  | {}
          a third field in an entry     | Row | tags    | 9 | 4a06 0802 1200 1801      | {}
          a new closed enum in a map    | Old | parts   | 2 | 1205 0a0162 1002         | {}
          a new closed enum in a list   | Old | history | 3 | 1802                     | [null]
          a double in a listed wrapper  | Old | volts   | 4 | 2209 09 0000000000e05140 | [null]
          a count for a bool            | Old | on      | 5 | 2802                     |
          a negative count              | Old | count   | 6 | 30 ffffffffffffffffff01  |
          """)
  void aValueThatTheDescriptorCannotReadIsRefusedOrRescuedAsItsBytes(
      String what, String message, String field, int number, String hex, String left)
      throws IOException {
    RowSchema rescuing = described(Layouts.of(), message, WriteRules.UNKNOWN_FIELDS, "rescue");
    RowSchema adding = described(Layouts.of(), message, WriteRules.UNKNOWN_FIELDS, "add");
    RowSchema added = Layouts.widened(adding, ProtobufRows.of(keyAnd(""), false));
    RowSchema refusing = described(added, message, WriteRules.UNKNOWN_FIELDS, "refuse");

    JsonNode fields = rescued(read(rescuing, keyAnd(hex), false).getFirst());

    assertThat(fields.path("#" + number).binaryValue())
        .as(what)
        .asHexString()
        .isEqualToIgnoringCase(hex.replace(" ", ""));
    assertThat(Objects.toString(fields.get(field), null)).isEqualTo(left);
    for (RowSchema table : List.of(added, refusing)) {
      assertThatThrownBy(() -> read(table, keyAnd(hex), false))
          .hasMessageContainingAll("#" + number, WriteRules.PROTOBUF_DESCRIPTOR);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0a01fc", "3a01fc", "4203 3a01fc"})
  void proto2TextThatIsNotUtf8IsRefused(String hex) throws IOException {
    RowSchema rescuing = described(Layouts.of(), "Old", WriteRules.UNKNOWN_FIELDS, "rescue");

    assertThatThrownBy(() -> read(rescuing, keyAnd(hex), false)).hasMessageContaining("UTF-8");
  }

  @Test
  void repeatedMentionsOfAFieldAreMergedAsTheLibraryMergesThem() throws IOException {
    RowSchema rescuing = described(Layouts.of(), "Old", WriteRules.UNKNOWN_FIELDS, "rescue");
    List<String> mentions =
        List.of(
            "1801",
            "1a020001",
            "1a00",
            "3a0161",
            "42023007",
            "42022801",
            "42021801",
            "4b30014c",
            "4b18004c",
            "12030a0161",
            "120510010a0161",
            "1200",
            "2200",
            "3001",
            "3002",
            "7801",
            "7b08017c");
    Random random = new Random(3);
    var sent = new ByteArrayOutputStream();
    var merged = new ByteArrayOutputStream();
    for (int i = 0; i < 2000; i++) {
      byte[] message =
          keyAnd(random.ints(8, 0, mentions.size()).mapToObj(mentions::get).collect(joining()));
      sent.write(message.length);
      sent.write(message);
      DynamicMessage.parseFrom(rescuing.protobuf(), message).writeDelimitedTo(merged);
    }

    assertThat(read(rescuing, sent.toByteArray(), true))
        .isEqualTo(read(rescuing, merged.toByteArray(), true));
  }

  @ParameterizedTest
  @CsvSource({"4b, 4c", "7b, 7c"})
  void groupsWithoutEndAreRefused(String start, String end) throws IOException {
    RowSchema rescuing = described(Layouts.of(), "Old", WriteRules.UNKNOWN_FIELDS, "rescue");

    for (String hex : List.of(start, end, start.repeat(100_000) + end.repeat(100_000))) {
      assertThatThrownBy(() -> read(rescuing, keyAnd(hex), false))
          .hasMessageContaining("malformed");
    }
  }

  @Test
  void memoryDoesNotGrowWithTheFieldsThatAreLeftOut() throws IOException {
    RowSchema rescuing = described(Layouts.of(), "Wide", WriteRules.UNKNOWN_FIELDS, "rescue");
    byte[] body = keyAnd("1200".repeat(50_000));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    assertThat(read(rescuing, keyAnd("1200"), false)).hasSize(1);

    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(new Conversion(rescuing, "").read(ProtobufRows.of(body, false))).hasSize(1);

    // This counts garbage too.
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(300L * body.length);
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

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "add"})
  void aFieldThatWasNotSentNeedsNoColumn(String unknownFields) throws IOException {
    RowSchema behind = described(Layouts.of(), WriteRules.UNKNOWN_FIELDS, unknownFields);

    assertThat(read(behind, keyAnd(""), false))
        .map(row -> row.getField("key"))
        .containsExactly("k");
    for (String sent : List.of("big: 1", "mode: DRIVE", "scan: 0", "tags {}", "maybe {}")) {
      byte[] body = message(behind, "key: 'k' " + sent).toByteArray();
      assertThatThrownBy(() -> read(behind, body, false)).hasMessageContaining("no such column");
    }
  }

  @Test
  void aDefaultStillGetsItsColumnWhereItCan() throws IOException {
    RowSchema adding = described(Layouts.of(), WriteRules.UNKNOWN_FIELDS, "add");

    RowSchema wider = Layouts.widened(adding, ProtobufRows.of(keyAnd(""), false));

    assertThat(read(wider, keyAnd(""), false).getFirst().getField("ratio")).isEqualTo(0f);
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
            .addFile(TextFormat.parse(PROTO2_FILE, FileDescriptorProto.class))
            .addFile(wideFile())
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

  /** The message Wide has a list of items, each with 1,000 optional fields. */
  private static FileDescriptorProto wideFile() throws IOException {
    String optional =
        "field { name: 's%1$d' number: %2$d type: TYPE_DOUBLE oneof_index: %1$d proto3_optional: true } oneof_decl { name: '_s%1$d' }";
    return TextFormat.parse(
        """
        name: "wide.proto" syntax: "proto3"
        message_type { name: "Item" %s }
        message_type {
          name: "Wide"
          field { name: "key" number: 1 type: TYPE_STRING }
          field { name: "items" number: 2 type_name: "Item" label: LABEL_REPEATED }
        }
        """
            .formatted(
                IntStream.range(0, 1000)
                    .mapToObj(i -> optional.formatted(i, i + 1))
                    .collect(joining(" "))),
        FileDescriptorProto.class);
  }

  /** A message with the key "k", and then these bytes. */
  private static byte[] keyAnd(String hex) {
    return HexFormat.of().parseHex("0a016b" + hex.replace(" ", ""));
  }

  private static JsonNode rescued(Record row) {
    return Json.read(((String) row.getField("_rescued")).getBytes(UTF_8), JsonNode.class);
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
