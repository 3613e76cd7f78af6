package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rows.arrow.Messages;
import dev.firth.rows.arrow.Messages.Framed;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The streams are written by make.py, beside them. */
class ArrowRowsTest {
  static final List<String> STREAMS =
      List.of(
          "inferred",
          "legacy",
          "lz4",
          "zstd",
          "narrow",
          "large",
          "views",
          "runs",
          "dictionary-deltas",
          "dictionary-replaced",
          "pandas",
          "polars");

  private static final RowSchema SCHEMA =
      Layouts.of(
          optional(2, "flag", Types.BooleanType.get()),
          optional(3, "count", Types.IntegerType.get()),
          optional(4, "ratio", Types.FloatType.get()),
          optional(5, "price", Types.DecimalType.of(9, 2)),
          optional(6, "day", Types.DateType.get()),
          optional(7, "clock", Types.TimeType.get()),
          optional(8, "at", Types.TimestampType.withZone()),
          optional(9, "id", Types.UUIDType.get()),
          optional(10, "blob", Types.BinaryType.get()),
          optional(
              11,
              "pose",
              Types.StructType.of(
                  optional(20, "x", Types.LongType.get()),
                  optional(21, "tag", Types.StringType.get()))),
          optional(12, "scan", Types.ListType.ofOptional(22, Types.DoubleType.get())),
          optional(
              13,
              "labels",
              Types.MapType.ofOptional(23, 24, Types.StringType.get(), Types.IntegerType.get())),
          optional(14, "spare", Types.StringType.get()));

  @ParameterizedTest
  @FieldSource("STREAMS")
  void givesTheSameBytesAsJsonWhoeverWroteIt(String name) throws IOException {
    assertThat(parse(SCHEMA, resource(name + ".arrows")))
        .isEqualTo(JsonRows.parse(SCHEMA, resource("rows.ndjson"), true));
  }

  @Test
  void eachFlightBatchIsAWriteAndDictionariesOutliveTheirMessage() throws IOException {
    ByteBuffer stream =
        ByteBuffer.wrap(resource("dictionary-deltas.arrows")).order(ByteOrder.LITTLE_ENDIAN);
    ArrowRows flight = ArrowRows.bind(SCHEMA, Messages.next(stream).header());
    List<Integer> rowCounts = new ArrayList<>();
    ByteBuffer all = ByteBuffer.allocate(1000);
    for (Framed next = Messages.next(stream); next != null; next = Messages.next(stream)) {
      if (!flight.acceptDictionary(next.header(), next.body())) {
        BucketRows write =
            new Conversion(SCHEMA, "").read(flight.batch(next.header(), next.body())).getFirst();
        rowCounts.add(write.rowCount());
        all.put(write.bytes());
      }
      next.body().put(new byte[next.body().remaining()]);
    }

    assertThat(rowCounts).containsExactly(1, 2);
    assertThat(all.flip())
        .isEqualTo(JsonRows.parse(SCHEMA, resource("rows.ndjson"), true).getFirst().bytes());
  }

  @Test
  void readsLz4BlocksThatDependOnEachOther() throws IOException {
    assertThat(parse(SCHEMA, resource("long-lz4.arrows")))
        .isEqualTo(
            JsonRowsTest.parse(SCHEMA, "{'key':'" + "0123456789".repeat(20_000) + "'}", true));
  }

  @Test
  void readsAnEmptyBufferThatIsALengthWithNoFrame() throws IOException {
    assertThat(parse(SCHEMA, resource("frameless-lz4.arrows")))
        .isEqualTo(JsonRowsTest.parse(SCHEMA, "{'key':''}", true));
  }

  @Test
  void refusesWhatWouldLoseSomething() {
    assertThatThrownBy(() -> parse(SCHEMA, resource("nanoseconds.arrows")))
        .hasMessage(
            "Row 3, column 'at': 1 nanoseconds does not fit the type timestamptz. A table with firth.time.nanos=truncate takes such times");
    assertThatThrownBy(() -> parse(Layouts.of(), resource("nanoseconds.arrows")))
        .hasMessageStartingWith("Arrow schema, column 'at': the table has no such column");
    RowSchema textual = Layouts.of(optional(2, "at", Types.StringType.get()));
    assertThatThrownBy(() -> parse(textual, resource("nanoseconds.arrows")))
        .hasMessageStartingWith(
            "Arrow schema, column 'at': Arrow's Timestamp cannot fill the type string.");
  }

  @Test
  void refusesToDecompressPastTheLimit() {
    assertThatThrownBy(() -> parse(SCHEMA, resource("bomb.arrows")))
        .isInstanceOfSatisfying(
            FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @ParameterizedTest
  @FieldSource("STREAMS")
  void aDamagedStreamIsRefusedOrGivesSoundRows(String name) throws IOException {
    byte[] valid = resource(name + ".arrows");
    Random random = new Random(name.hashCode());
    int refused = 0;
    for (int i = 0; i < Mutations.ROUNDS; i++) {
      try {
        parse(SCHEMA, Mutations.of(valid, random));
      } catch (FirthException refusal) {
        assertThat(refusal.code()).isIn(ErrorCode.INVALID, ErrorCode.TOO_LARGE);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(Mutations.ROUNDS / 4);
  }

  @ParameterizedTest
  @FieldSource("STREAMS")
  void unknownColumnsAreAddedOrRescuedInEveryLayout(String name) throws IOException {
    byte[] stream = resource(name + ".arrows");
    RowSchema wide =
        Layouts.widened(
            Layouts.with(Layouts.of(), WriteRules.UNKNOWN_FIELDS, "add"), ArrowRows.stream(stream));
    RowSchema rescuing = Layouts.with(Layouts.of(), WriteRules.UNKNOWN_FIELDS, "rescue");

    var expected = Layouts.read(SCHEMA, parse(SCHEMA, stream)).getFirst();
    var added = Layouts.read(wide, parse(wide, stream)).getFirst();
    Object rescued =
        Layouts.read(rescuing, parse(rescuing, stream)).getFirst().getField("_rescued");

    for (String column : List.of("flag", "clock")) {
      assertThat(added.getField(column)).isNotNull().isEqualTo(expected.getField(column));
      assertThat((String) rescued)
          .containsPattern('"' + column + "\":\"?" + expected.getField(column));
    }
  }

  @ParameterizedTest
  @FieldSource("STREAMS")
  void aDamagedStreamIsRefusedOrRescued(String name) throws IOException {
    RowSchema narrow =
        Layouts.of(
            optional(2, "at", Types.StringType.get()), optional(3, "count", Types.LongType.get()));
    RowSchema rescuing =
        Layouts.with(narrow, WriteRules.UNKNOWN_FIELDS, "rescue", WriteRules.BAD_ROWS, "rescue");
    byte[] valid = resource(name + ".arrows");
    Random random = new Random(name.hashCode());
    int taken = 0;
    for (int i = 0; i < Mutations.ROUNDS; i++) {
      try {
        for (BucketRows part : parse(rescuing, Mutations.of(valid, random))) {
          assertThat(rescuing.allIn(part.bytes(), part.rowCount(), 0)).isTrue();
          taken++;
        }
      } catch (FirthException refusal) {
        assertThat(refusal.code()).isIn(ErrorCode.INVALID, ErrorCode.TOO_LARGE);
      }
    }
    assertThat(taken).isGreaterThan(Mutations.ROUNDS / 20);
  }

  private static byte[] resource(String name) throws IOException {
    try (InputStream in = ArrowRowsTest.class.getResourceAsStream("/arrow/" + name)) {
      return in.readAllBytes();
    }
  }

  private static List<BucketRows> parse(RowSchema schema, byte[] ipcStream) {
    return new Conversion(schema, "").read(ArrowRows.stream(ipcStream));
  }
}
