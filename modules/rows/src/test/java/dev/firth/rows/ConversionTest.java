package dev.firth.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.firth.rows.text.JsonRow;
import dev.firth.wire.FirthException;
import dev.firth.wire.TypedJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConversionTest {
  private static final RowSchema STRICT =
      Layouts.of(
          required(2, "seq", Types.LongType.get()),
          optional(3, "ts", Types.TimestampType.withZone()),
          optional(4, "speed", Types.DoubleType.get()),
          optional(
              5,
              "stops",
              Types.ListType.ofOptional(
                  6, Types.StructType.of(optional(7, "name", Types.StringType.get())))));
  private static final RowSchema RESCUING =
      Layouts.with(STRICT, WriteRules.UNKNOWN_FIELDS, "rescue", WriteRules.BAD_ROWS, "rescue");
  private static final RowSchema ADDING =
      Layouts.with(STRICT, WriteRules.UNKNOWN_FIELDS, "add", WriteRules.MAX_COLUMNS, "10");

  @Test
  void aRefusalListsEveryBadRowAndNamesTheProperty() {
    String body =
        "{'key':'a','seq':1,'new':1}\n{'key':'a','seq':2}\n{'key':'a'}\n{'key':\n{'key':'a','seq':'x'}";

    assertThatThrownBy(() -> read(STRICT, body))
        .hasMessageContainingAll("Row 1, column 'new'", "4 rows are bad", "firth.unknown-fields")
        .isInstanceOfSatisfying(
            BadRows.class,
            bad -> assertThat(bad.rows()).map(BadRows.Row::row).containsExactly(1, 3, 4, 5));
  }

  @Test
  void unknownFieldsAreKeptExactlyByTheirPaths() {
    Record row =
        read(
                RESCUING,
                "{'z':1.10,'key':'a','nil':null,'stops':[{},{'eta':'\\u00e9','name':'n'}],'seq':1,'o':{'a': [1]}}")
            .getFirst();

    assertThat(row.getField("_rescued"))
        .isEqualTo("{'o':{'a': [1]},'stops[1].eta':'\\u00e9','z':1.10}".replace('\'', '"'));
    assertThat(row.getField("seq")).isEqualTo(1L);
    assertThat(row.getField("_bad_reason")).isNull();
  }

  @Test
  void twoUnknownFieldsWithOnePathMakeABadRow() {
    for (String fields : List.of("'u':1,'u':2", "'stops':[{'u':1}],'stops[0].u':2")) {
      Record row = read(RESCUING, "{'key':'a','seq':1," + fields + "}").getFirst();

      assertThat(row.getField("_bad_reason")).asString().endsWith("u: it is given twice");
      assertThat(row.getField("_rescued")).isNull();
    }
  }

  @Test
  void everyNodeNamesTheSameOfAMapsRepeatedKeys() {
    var map = Types.MapType.ofOptional(3, 4, Types.LongType.get(), Types.LongType.get());
    RowSchema rescuing = Layouts.with(Layouts.of(map), WriteRules.BAD_ROWS, "rescue");
    String entries = IntStream.range(0, 1000).mapToObj(i -> "'" + i + "':1").collect(joining(","));

    Record row = read(rescuing, "{'key':'a','v':{" + entries + "," + entries + "}}").getFirst();

    assertThat(row.getField("_bad_reason")).isEqualTo("v: the key '0' is given twice");
  }

  @Test
  void rescuedNumbersThatJsonLacksAreQuoted() {
    Record row =
        read(RESCUING, "{'key':'a','seq':1,'a':NaN,'b':{'N\\'I':[-Infinity, 1E-3,'NaN']}}")
            .getFirst();

    assertThat(row.getField("_rescued"))
        .isEqualTo("{'a':'NaN','b':{'N\\'I':['-Infinity', 1E-3,'NaN']}}".replace('\'', '"'));
  }

  @Test
  void aBadRowKeepsTheValuesThatFit() {
    List<Record> rows =
        read(RESCUING, "{'speed':'n/a','key':'a','seq':1}\r\n{'key':'b','speed':1.2\r\n 17\r\n");

    assertThat(rows)
        .map(
            row ->
                Stream.of("key", "seq", "speed", "_bad_reason")
                    .map(row::getField)
                    .toList()
                    .toString())
        .containsExactly(
            "[a, 1, null, speed: expected double, but found the string 'n/a']",
            "[b, 0, null, malformed JSON]",
            "[writer, 0, null, expected an object, but found 17]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'frame':5,'pose':{'x':1.5,'y':2}}}     | Record(null, Record(1.5, 2.0))
          {'pose':{'y':[1,{}],'x':1.5},'frame':'a'}} | Record(a, Record(1.5, null))
          {'pose':{'x':'far','y':2}}}             | Record(null, Record(0.0, 2.0))
          {'pose':7,'frame':'a'}}                 | Record(a, null)
          {'odd':{'frame':'b'},'frame':'a'}}      | Record(a, null)
          {'frame':'a','pose':{'x':1.5,'y':2      | Record(a, Record(1.5, null))
          'text'}                                 | null
          """)
  void aBadMemberOfAStructCostsOnlyItself(String sent, String kept) {
    var pose =
        Types.StructType.of(
            required(5, "x", Types.DoubleType.get()), optional(6, "y", Types.DoubleType.get()));
    var header =
        Types.StructType.of(
            optional(3, "frame", Types.StringType.get()), optional(4, "pose", pose));
    RowSchema rescuing = Layouts.with(Layouts.of(header), WriteRules.BAD_ROWS, "rescue");

    Record row = read(rescuing, "{'key':'a','v':" + sent + "\n").getFirst();

    assertThat(row.getField("_bad_reason")).isNotNull();
    assertThat(String.valueOf(row.getField("v"))).isEqualTo(kept);
  }

  @Test
  void anArraysBadRowsHaveTheirOwnBytes() {
    byte[] body = bytes("\uFEFF[ {'key':'é'} ,'x',{'key':'a','seq':1},\n[1] ]");

    assertThat(Layouts.read(RESCUING, JsonRows.parse(RESCUING, body, false)))
        .map(
            row ->
                row.getField("_bad_row") instanceof ByteBuffer kept
                    ? UTF_8.decode(kept).toString()
                    : "")
        .containsExactly("{\"key\":\"é\"}", "\"x\"", "", "[1]");
  }

  @Test
  void damageToSomeLinesCostsNoOtherLineAndNoByte() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < Mutations.ROUNDS / 10; round++) {
      var body = new ByteArrayOutputStream();
      List<Long> intact = new ArrayList<>();
      List<byte[]> refused = new ArrayList<>();
      for (long seq = 0; seq < 30; seq++) {
        boolean damaged = random.nextInt(3) == 0;
        byte[] line =
            bytes(
                "{'key':'%s','stops':[{'name':'é'}],'speed':1.5,'seq':%d}"
                    .formatted(damaged ? "x" : "intact", seq));
        line = damaged ? Mutations.of(line, random) : line;
        if (!damaged) {
          intact.add(seq);
        } else if (isOneBadRow(line)) {
          refused.add(line);
        }
        body.write(line);
        body.write('\n');
      }

      List<Record> rows =
          Layouts.read(RESCUING, JsonRows.parse(RESCUING, body.toByteArray(), true));

      assertThat(rows)
          .filteredOn(
              row -> row.getField("key").equals("intact") && row.getField("_bad_row") == null)
          .map(row -> row.getField("seq"))
          .isEqualTo(intact);
      assertThat(rows)
          .map(row -> row.getField("_bad_row"))
          .containsAll(refused.stream().map(ByteBuffer::wrap).toList());
    }
  }

  @Test
  void damagedTypedJsonIsRescuedAsPlainJson() throws IOException {
    String line =
        "{'key':'a','seq':1,'ts':'~timestamptz:2027-01-05T12:00:00Z','speed':'~double:NaN',"
            + "'~component:partNo':{'~json:[1]':'~decimal:1.50','b':'~bytes:AQID'},'stops':[{'x':'~date:2027-01-05'}]}";
    byte[] typed = bytes(line.replace("~", TypedJson.MARK));
    assertThat(readTyped(typed).getFirst().getField("_rescued"))
        .isEqualTo(
            "{'part_no':{'[1]':'1.50','b':'AQID'},'stops[0].x':'2027-01-05'}".replace('\'', '"'));

    Random random = new Random(1);
    ObjectMapper strict = new ObjectMapper();
    for (int round = 0; round < Mutations.ROUNDS; round++) {
      for (Record row : readTyped(Mutations.of(typed, random))) {
        if (row.getField("_rescued") instanceof String rescued) {
          assertThat(strict.readTree(rescued).isObject()).isTrue();
        }
      }
    }
  }

  private static List<Record> readTyped(byte[] lines) {
    return Layouts.read(
        RESCUING, new Conversion(RESCUING, "").read(JsonRows.typed(ByteBuffer.wrap(lines))));
  }

  private static boolean isOneBadRow(byte[] line) {
    Conversion alone = new Conversion(RESCUING, "");
    List<BucketRows> parts = alone.read(JsonRows.of(line, true));
    return alone.badRows().size() == 1
        && parts.getFirst().rowCount() == 1
        && !JsonRow.isSpace(line[0])
        && !JsonRow.isSpace(line[line.length - 1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"}{,'speed':1.5}", "}{2}", "} { ,'speed':1.5}"})
  void aStrayPairOfBracesMakesItsLineOneBadRow(String rest) {
    String line = "{'key':'a','seq':1" + rest;
    assertThat(read(RESCUING, line + "\n"))
        .map(row -> row.getField("_bad_row"))
        .containsExactly(ByteBuffer.wrap(bytes(line)));
  }

  @Test
  void noPartOfALineWithAStrayBracePassesForAGoodRow() {
    String good = "{'key':'a','seq':1,'stops':[{'name':'n'}],'speed':1.5}";
    for (int at = 1; at <= good.length(); at++) {
      String line = good.substring(0, at) + "}" + good.substring(at);
      if (good.substring(0, at).chars().filter(c -> c == '\'').count() % 2 == 0) {
        assertThat(read(RESCUING, good + good + "\n" + line + "\n" + good))
            .as(line)
            .map(row -> row.getField("_bad_row"))
            .containsExactly(null, null, ByteBuffer.wrap(bytes(line)), null);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_deleted",
        "_File",
        "_pos",
        "_partition",
        "_row_id",
        "__filename",
        "_value",
        "_key"
      })
  void aNameThatEnginesOrKafkaUseIsAddedOnlyInsideAStruct(String name) {
    RowSchema table =
        Layouts.with(STRICT, WriteRules.UNKNOWN_FIELDS, "add", WriteRules.BUCKETING, "producer");
    String row = "{'key':'a','seq':1,'%1$s':'x','stops':[{'%1$s':'x'}]}".formatted(name);

    RowSchema wider = Layouts.widened(table, JsonRows.of(bytes(row), true));

    assertThat(wider.schema().findField(name)).isNull();
    assertThat(wider.schema().findField("stops.element." + name)).isNotNull();
  }

  @Test
  void tooManyBadRowsRefuseTheWrite() {
    assertThat(read(RESCUING, "1\n".repeat(Conversion.MOST_BAD_ROWS)))
        .hasSize(Conversion.MOST_BAD_ROWS);
    assertThatThrownBy(() -> read(RESCUING, "1\n".repeat(Conversion.MOST_BAD_ROWS + 1)))
        .hasMessageContaining("More than 10000");
  }

  @Test
  void newColumnsTakeTheirTypesFromAllRows() {
    String body =
        "{'key':'a','seq':1,'t':31,'none':[],'stops':[{'ok':true}]}\n{'key':'a','seq':2,'t':1.5,'o':{'l':[null,'x'],'n':1}}";

    RowSchema wide = Layouts.widened(ADDING, JsonRows.of(bytes(body), true));

    assertThat(
            Stream.of("t", "none", "stops.ok", "o.l.element", "o.n")
                .map(wide.schema()::findType)
                .toList())
        .hasToString("[double, null, boolean, string, long]");
    assertThat(read(wide, body)).map(row -> row.getField("t")).containsExactly(31.0, 1.5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'SPEED':1",
        "'_offset':1",
        "'.':1",
        "'stops.element.NAME':1",
        "'':1",
        "'a':1,'b':1,'c':{'d':1,'e':1,'f':1,'g':1}"
      })
  void someFieldsCannotBecomeColumns(String fields) {
    byte[] body = bytes("{'key':'a','seq':1," + fields + "}");

    assertThat(Layouts.widened(ADDING, JsonRows.of(body, true))).isSameAs(ADDING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s  | refuse   | 1799402400.123                   | 2027-01-08T10:00:00.123Z
          ms | refuse   | '1799402400123'                  | 2027-01-08T10:00:00.123Z
          ns | truncate | 1799402400123456789              | 2027-01-08T10:00:00.123456Z
          ns | truncate | -1                               | 1969-12-31T23:59:59.999999Z
          -  | truncate | '2027-01-08T10:00:00.123456789Z' | 2027-01-08T10:00:00.123456Z
          -  | refuse   | '2027-01-08T10:00:00.123456789Z' | firth.time.nanos=truncate
          ns | refuse   | 1799402400123456789              | firth.time.nanos=truncate
          -  | refuse   | 1799402400                       | firth.time.epoch-unit
          s  | refuse   | 1799402400123                    | not in the years
          s  | truncate | 1e-999999999                     | does not fit
          s  | truncate | NaN                              | does not fit
          """)
  void timesFollowTheTablesRules(String unit, String nanos, String value, String expected) {
    RowSchema schema = Layouts.with(STRICT, WriteRules.EPOCH_UNIT, unit, WriteRules.NANOS, nanos);
    String body = "{'key':'a','seq':1,'ts':" + value + "}";

    if (expected.endsWith("Z")) {
      assertThat(read(schema, body).getFirst().getField("ts")).hasToString(expected);
    } else {
      assertThatThrownBy(() -> read(schema, body)).hasMessageContaining(expected);
    }
  }

  @Test
  void everyTableTakesQuotedLongsAndBareInfinities() {
    Record row =
        read(STRICT, "{'key':'a','seq':'-9223372036854775808','speed':-Infinity}").getFirst();

    assertThat(row.getField("seq")).isEqualTo(Long.MIN_VALUE);
    assertThat(row.getField("speed")).isEqualTo(Double.NEGATIVE_INFINITY);
    assertThatThrownBy(() -> read(STRICT, "{'key':'a','seq':'007'}")).isInstanceOf(BadRows.class);
  }

  @Test
  void aDottedNameBecomesAColumnUnlessItsPathIsTaken() {
    String body =
        "{'key':'a','seq':1,'log.level':'i','o':{'k8s.io/n':'x'},'log':{'level':1,'n':2}}";

    RowSchema wide = Layouts.widened(ADDING, JsonRows.of(bytes(body), true));

    assertThat(wide.schema().asStruct().fieldType("log.level")).isEqualTo(Types.StringType.get());
    assertThat(wide.schema().findType("o").asStructType().field("k8s.io/n")).isNotNull();
    assertThat(wide.schema().findType("log").asStructType().fields())
        .map(Types.NestedField::name)
        .containsExactly("n");
  }

  @Test
  void aRowWithTooManyFieldsLeavesTheRoomToTheOthers() {
    String odd = "{'key':'a','seq':1,'o':{'a':1,'b':1,'c':1,'d':1,'e':1,'f':1},'lidar':1}\n";
    String usual = "{'key':'b','seq':1,'lidar':1.5,'o':{'z':1}}\n";

    for (String body : List.of(odd + usual, usual + odd, usual + odd + usual)) {
      RowSchema wide = Layouts.widened(ADDING, JsonRows.of(bytes(body), true));
      assertThat(wide.schema().findType("lidar")).isEqualTo(Types.DoubleType.get());
      assertThat(wide.schema().findField("o.z")).isNotNull();
    }
  }

  @Test
  void oneWriteOfStrayNamesDoesNotUseUpTheColumns() {
    StringBuilder body = new StringBuilder();
    for (int row = 0; row < 20; row++) {
      body.append("{'key':'a','seq':1,'n%d':1}\n".formatted(row));
    }

    assertThat(Layouts.widened(ADDING, JsonRows.of(bytes(body.toString()), true))).isSameAs(ADDING);
  }

  @Test
  void aTableMayAskForDoublesWhereTheyHoldTheFirstValue() {
    RowSchema table =
        Layouts.with(STRICT, WriteRules.UNKNOWN_FIELDS, "add", WriteRules.WHOLE_NUMBERS, "double");
    byte[] body = bytes("{'key':'a','seq':1,'v':0,'l':[1],'ns':1799402400123456789}");

    assertThat(
            Stream.of("v", "l.element", "ns")
                .map(Layouts.widened(table, JsonRows.of(body, true)).schema()::findType)
                .toList())
        .hasToString("[double, double, long]");
  }

  @Test
  @ExpectedToFail(
      value = "The first value makes a long, which Iceberg cannot widen to a double",
      withExceptions = FirthException.class)
  void aNewColumnWhoseFirstValueIsWholeTakesLaterFractions() {
    byte[] parked = bytes("{'key':'a','seq':1,'v':0}");
    byte[] driving = bytes("{'key':'a','seq':2,'v':0.25}");
    RowSchema table = Layouts.widened(ADDING, JsonRows.of(parked, true));

    assertThat(JsonRows.parse(table, driving, true)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s\n%s\n%s", "[%s,%s, %s]"})
  void aBadByteCostsOnlyItsValue(String form) {
    String good = "{'key':'a','seq':1}";
    for (String field : List.of("'stops':[{'name':'x?'}]", "'new':'??'", "'ts?':1")) {
      String odd = "{'key':'a',%s,'seq':2,'speed':1.5}".formatted(field);
      byte[] body = damaged(form.formatted(good, odd, good));

      List<Record> rows =
          Layouts.read(RESCUING, new Conversion(RESCUING, "").read(JsonRows.of(body)));

      assertThat(rows)
          .map(row -> row.getField("_bad_row"))
          .containsExactly(null, ByteBuffer.wrap(damaged(odd)), null);
      assertThat(Stream.of("seq", "speed", "stops").map(rows.get(1)::getField))
          .containsExactly(2L, 1.5, null);
      assertThatThrownBy(() -> new Conversion(STRICT, "").read(JsonRows.of(body)))
          .hasMessageContaining("not valid UTF-8");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "starting",
        "[INFO] starting",
        "[1]",
        "17",
        "'a'",
        "{'key':",
        "{'seq':1,",
        "{'key':'[",
        "{x}"
      })
  void anOddLineAnywhereCostsOnlyItselfInABodyOfNoStatedForm(String odd) {
    for (String indent : List.of("", "  ")) {
      for (int good = 1; good <= 3; good++) {
        for (int at = 0; at <= good; at++) {
          List<String> lines = new ArrayList<>(Collections.nCopies(good, "{'key':'a','seq':1}"));
          lines.add(at, odd);
          byte[] body =
              bytes(lines.stream().map(line -> indent + line + "\r\n").collect(joining()));
          Conversion stated = new Conversion(RESCUING, "");
          Conversion guessed = new Conversion(RESCUING, "");

          assertThat(JsonRows.mayBeJson(body)).isTrue();
          assertThat(BucketRows.joined(guessed.read(JsonRows.of(body))))
              .isEqualTo(BucketRows.joined(stated.read(JsonRows.of(body, true))));
          assertThat(guessed.badRows()).map(BadRows.Row::row).containsExactly(at + 1);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[\n{'key':'a','seq':1},\n{'key':'a','seq':2}\n",
        "[\nnull,\n{'key':'a','seq':2}\n",
        "[[1],\n{'key':'a','seq':2}\n",
        "[ // a comment\n{'key':'a','seq':2}\n]",
        "{\n  'key':'a',\n  'stops':[\n    {'key':'b','seq':2}\n  ]\n"
      })
  void thePartsOfATornValueAreNoRows(String torn) {
    assertThatThrownBy(() -> new Conversion(RESCUING, "").read(JsonRows.of(bytes(torn))))
        .hasMessageContaining("malformed JSON");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "starting\n", "{'key':'a','seq':1}\n"})
  void anIndentedObjectThatHasLostEitherEndGivesNoGoodRow(String before) {
    String value = "{\n  'key': 'a',\n  'stops': [\n    {'key':'part','seq':2}\n  ]\n}\n";
    List<String> torn = new ArrayList<>();
    for (int cut = 1; cut < value.length() - 1; cut++) {
      torn.add(value.substring(0, cut));
      torn.add(value.substring(Math.min(cut, value.indexOf('['))));
    }

    for (String rest : torn) {
      assertThat(keysOfGoodRows(bytes(before + rest))).as(rest).doesNotContain("part");
      String amid = before + "{'key':'first','seq':1}\n" + rest + "\n{'key':'last','seq':3}";
      List<Object> keys = keysOfGoodRows(bytes(amid));
      assertThat(keys).as(rest).doesNotContain("part").endsWith("last");
      // An object before a comma may be a member's value.
      assertThat(keys.contains("first")).as(rest).isEqualTo(!rest.startsWith(","));
    }
  }

  /** Only a part that has lost all that stood on both of its sides is a row's very bytes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'key':'b','stops':[\n{'key':'part','seq':2}\n]}",
        "{'key':'b','stops':[\n{'key':'part','seq':2},\n{'key':'part','seq':3}\n]}",
        "{'key':'b','stops':[\n{'key':'part','seq':2}\n,{'key':'part','seq':3}\n]}",
        "{\n'key':'b',\n'home':\n{'key':'part','seq':2}\n}",
        "{'key':'b','home':\n{'key':'part','seq':2}\n,'seq':1}",
        "{\n  'key':'b',\n  'stops':[\n    {'key':'part','seq':2}\n  ]\n}"
      })
  void norDoesOneWithAnyLayoutAndAnyTear(String value) {
    for (int cut = 1; cut < value.length() - 1; cut++) {
      for (String rest : List.of(value.substring(0, cut), value.substring(cut))) {
        for (String before : List.of("", "{'key':'first','seq':1}\n")) {
          String body = before + rest + "\n{'key':'next','seq':3}\n{'key':'last','seq':4}";
          assertThat(keysOfGoodRows(bytes(before + rest))).as(rest).doesNotContain("part");
          assertThat(keysOfGoodRows(bytes(body))).as(body).doesNotContain("part");
          if (!before.isEmpty()) {
            assertThat(keysOfGoodRows(bytes(body))).as(body).endsWith("last");
          }
        }
      }
    }
  }

  @Test
  void aRefusalNamesWhatANewColumnWouldNotMend() {
    assertThatThrownBy(() -> read(ADDING, "{'seq':1,'lidar':2}"))
        .hasMessageContaining("column 'key'");
    assertThatThrownBy(() -> read(ADDING, "{'key':'a','lidar':2}"))
        .hasMessageContaining("column 'seq'");
  }

  @Test
  void anArrayIsOneWhateverItsFirstItemAndItsBytes() {
    byte[] body = damaged("[null,\n{'key':'?','seq':1},\n{'key':'b','seq':2}\n]");

    assertThat(keysOfGoodRows(body)).containsExactly("b");
  }

  private static List<Object> keysOfGoodRows(byte[] body) {
    List<BucketRows> parts;
    try {
      parts = new Conversion(RESCUING, "").read(JsonRows.of(body));
    } catch (FirthException _) {
      return List.of();
    }
    return Layouts.read(RESCUING, parts).stream()
        .filter(row -> row.getField(WriteRules.BAD_REASON_COLUMN) == null)
        .map(row -> row.getField("key"))
        .toList();
  }

  /** Each question mark becomes a byte that UTF-8 does not have. */
  private static byte[] damaged(String json) {
    return json.replace('\'', '"').replace('?', '\u00ff').getBytes(ISO_8859_1);
  }

  private static List<Record> read(RowSchema schema, String lines) {
    return Layouts.read(
        schema, new Conversion(schema, "writer:1").read(JsonRows.of(bytes(lines), true)));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
