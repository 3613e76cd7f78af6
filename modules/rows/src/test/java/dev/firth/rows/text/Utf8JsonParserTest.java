package dev.firth.rows.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class Utf8JsonParserTest {
  private static final JsonFactory COPYING = new Utf8JsonParser.Factory(RowParser.JSON);
  private static final String DAMAGE = "0.-+e/:,\"\\ \n{}x\u00e9";
  private static final List<String> GOOD =
      List.of(
          "a",
          " ",
          "!#[]",
          "plain words of some length",
          "\177",
          "é",
          "€",
          "🤖",
          "\\\"",
          "\\\\",
          "\\/",
          "\\b\\f",
          "\\n\\r\\t",
          "\\u0000",
          "\\u007F",
          "\\u00e9",
          "\\u20aC",
          "\\uffff",
          "\\ud83e\\udd16");
  private static final List<String> BAD =
      List.of(
          "\n",
          "\037",
          "\0",
          "\"",
          "\\",
          "\\x",
          "\\é",
          "\\u12",
          "\\u12g4",
          "\\ud800",
          "\\udd16",
          "\\ud83e\\udd1x",
          "\\u00é");

  private final Field row =
      Field.row(
          List.of(Types.NestedField.optional(1, "s", Types.StringType.get())),
          PartitionSpec.unpartitioned());

  @Test
  void givesTheRowsAndTheRefusalsOfJacksonsOwnParserWhereverReadsEnd() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      StringBuilder text = new StringBuilder();
      for (int line = 0; line < 5; line++) {
        text.append("{\"s\":\"");
        for (int piece = random.nextInt(30); piece > 0; piece--) {
          List<String> from = random.nextInt(200) == 0 ? BAD : GOOD;
          text.append(from.get(random.nextInt(from.size())));
        }
        text.append("\"}\n");
      }
      byte[] json = text.toString().getBytes(UTF_8);
      int readBytes = random.nextInt(4, 1000);
      assertThat(outcome(row, COPYING, json, readBytes))
          .as("%s", text)
          .isEqualTo(outcome(row, RowParser.JSON, json, readBytes));
    }
  }

  @Test
  void copiesStringsWithTheUsualEscapes() throws IOException {
    byte[] json = "\"é\\n\\u20ac\"         ".getBytes(UTF_8);
    Bytes out = new Bytes(8);
    try (var parser = (Utf8JsonParser) COPYING.createParser(new ByteArrayInputStream(json))) {
      parser.nextToken();
      assertThat(parser.copyString(out)).isTrue();
    }
    assertThat(out.toArray()).isEqualTo("\6é\n€".getBytes(UTF_8));
  }

  /** Jackson would take several times its size, and it may be nearly the whole write. */
  @Test
  void copiesAStringThatEndsTheBody() throws IOException {
    for (String end : GOOD) {
      try (var parser = (Utf8JsonParser) COPYING.createParser(('"' + end + '"').getBytes(UTF_8))) {
        parser.nextToken();
        assertThat(parser.copyString(new Bytes(8))).as(end).isTrue();
      }
    }
  }

  @Test
  void plainMembersGiveTheRowsAndTheRefusalsOfJacksonsOwnParser() {
    List<String> types =
        List.of("int", "long", "float", "double", "timestamp", "boolean", "string", "binary");
    List<Types.NestedField> columns = new ArrayList<>();
    for (String type : types) {
      columns.add(
          Types.NestedField.optional(columns.size() + 1, type, Types.fromPrimitiveString(type)));
    }
    Field all = Field.row(columns, PartitionSpec.unpartitioned());
    SplittableRandom random = new SplittableRandom(1);
    int taken = 0;
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder();
      for (int line = 0; line < 3; line++) {
        List<String> members = new ArrayList<>();
        for (String type : types) {
          if (random.nextInt(8) > 0) {
            String like = random.nextInt(100) == 0 ? types.get(random.nextInt(8)) : type;
            members.add('"' + type + (round % 2 == 0 ? "\":" : "\": ") + valueOf(like, random));
          }
        }
        Collections.rotate(members, round % 3);
        text.append('{').append(String.join(round % 2 == 0 ? "," : ", ", members)).append("}\n");
      }
      if (random.nextBoolean()) {
        int at = random.nextInt(text.length());
        int damage = random.nextInt(DAMAGE.length());
        text.replace(at, at + random.nextInt(2), DAMAGE.substring(damage, damage + 1));
      }
      byte[] json = text.toString().getBytes(UTF_8);
      int readBytes = random.nextInt(4, 5000);
      String outcome = outcome(all, COPYING, json, readBytes);
      assertThat(outcome).as("%s", text).isEqualTo(outcome(all, RowParser.JSON, json, readBytes));
      taken += outcome.contains(" ") ? 0 : 1;
    }
    assertThat(taken).isBetween(5_000, 15_000);
  }

  private static String valueOf(String type, SplittableRandom random) {
    return switch (random.nextInt(10) == 0 ? "null" : type) {
      case "int" -> "" + (random.nextInt() >> random.nextInt(32));
      case "long" -> "" + (random.nextLong() >> random.nextInt(64));
      case "float", "double" ->
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
              .toPlainString();
      case "timestamp" -> "" + random.nextLong(1L << 47, 1L << 56);
      case "boolean" -> "" + random.nextBoolean();
      case "string" -> '"' + GOOD.get(random.nextInt(GOOD.size())) + '"';
      case "binary" -> {
        byte[] bytes = new byte[random.nextInt(400)];
        random.nextBytes(bytes);
        yield '"' + Base64.getEncoder().encodeToString(bytes) + '"';
      }
      default -> "null";
    };
  }

  private static String outcome(Field row, JsonFactory factory, byte[] json, int readBytes) {
    InputStream slow =
        new ByteArrayInputStream(json) {
          @Override
          public synchronized int read(byte[] target, int from, int length) {
            return super.read(target, from, Math.min(length, readBytes));
          }
        };
    Bytes out = new Bytes(8);
    RowParser rows = new RowParser(row, out);
    try (JsonParser parser = factory.createParser(slow)) {
      while (parser.nextToken() != null) {
        rows.object(parser);
      }
      return HexFormat.of().formatHex(out.toArray());
    } catch (IOException | BadValue refusal) {
      return String.valueOf(refusal.getMessage());
    }
  }
}
