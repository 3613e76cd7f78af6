package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.ReadOptions.DateOrder;
import dev.firth.importworker.text.ReadOptions.DecimalMark;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Files as people save them give the rows of the clean file, or a message that names the cause. */
class TextFormsTest {
  private static final String COLUMNS = "city string, day date, km double, ok boolean";
  private static final String CLEAN =
      "city,day,km,ok\nZürich,2024-01-02,1234.5,true\nOslo,2024-01-15,-0.25,\n";
  private static final String JSON =
      """
      {"city": "Zürich", "day": "2024-01-02", "km": 1234.5, "ok": true}
      {"km": -0.25, "city": "Oslo", "day": "2024-01-15"}
      """;

  @TempDir Path folder;

  static Stream<Arguments> sameRows() throws IOException {
    return Stream.of(
        form("clean", CLEAN),
        form("mark and CRLF", "\uFEFF" + CLEAN.replace("\n", "\r\n")),
        form("CR", CLEAN.replace("\n", "\r")),
        form("no last line end", CLEAN.strip()),
        form("tabs", CLEAN.replace(',', '\t')),
        form("spaces after commas", CLEAN.replace(",", ", ").replace("Oslo", "\"Oslo\"")),
        form("commas at line ends", CLEAN.replace("\n", ",\n")),
        form("blank rows", "\n" + CLEAN.replace("\n", "\n,,,\n\n")),
        form("title", "Trips, January\nExported today,,,\n\n" + CLEAN),
        form("a word for null", CLEAN.replace("25,", "25,N/A")),
        form("thousands", CLEAN.replace("1234.5", "\"1,234.5\"")),
        form(
            "German",
            "sep=;\ncity;day;km;ok\nZürich;02.01.2024;1.234,5;TRUE\nOslo;15.01.2024;-0,25;"),
        form(
            "American", CLEAN.replace("2024-01-02", "1/2/2024").replace("2024-01-15", "1/15/2024")),
        form(
            "named months",
            CLEAN
                .replace("2024-01-02", "2-Jan-2024")
                .replace("2024-01-15", "\"January 15, 2024\"")),
        argumentSet("UTF-16", ("\uFEFF" + CLEAN).getBytes(UTF_16LE)),
        argumentSet("gzip", gzip(CLEAN)),
        form("JSON Lines", JSON),
        form("JSON with a mark and blank lines", "\uFEFF" + JSON.replace("\n", "\r\n\r\n")),
        form("JSON array", "[\n" + JSON.replace("}\n{", "},\n{") + "]"),
        argumentSet("JSON in gzip", gzip(JSON)));
  }

  @ParameterizedTest
  @MethodSource
  void sameRows(byte[] content) throws IOException {
    Sample sample = new Sample(folder, content, ReadOptions.NONE);

    assertThat(sample.rows(COLUMNS)).isEqualTo(clean());
    assertThat(sample.piped(COLUMNS)).isEqualTo(clean());
    assertThat(sample.inferred()).isEqualTo(COLUMNS);
  }

  static Stream<Arguments> sameRowsInAKnownTable() {
    return Stream.of(
        form(
            "other case and order",
            "OK,City, KM ,day\nyes,Zürich,1234.5,2024-01-02\n,Oslo,-.25,2024/1/15"),
        form("JSON in other case", JSON.replace("km", "KM")),
        form("dates with a midnight", CLEAN.replace("-02", "-02 00:00:00")),
        form(
            "quoted JSON values", JSON.replace("1234.5", "\"1234.5\"").replace("true", "\"True\"")),
        form(
            "JSON dates",
            JSON.replace("2024-01-02", "02/01/2024").replace("2024-01-15", "15/01/2024")));
  }

  @ParameterizedTest
  @MethodSource
  void sameRowsInAKnownTable(byte[] content) throws IOException {
    assertThat(new Sample(folder, content, ReadOptions.NONE).rows(COLUMNS)).isEqualTo(clean());
  }

  static Stream<Arguments> refusals() throws IOException {
    return Stream.of(
        refusal(
            "city,day\na,01/02/2024\n",
            "line 2, column 'day': '01/02/2024' could be 2024-02-01 or 2024-01-02"),
        refusal(
            "city,day\na,13/01/2024\nb,01/13/2024\n",
            "line 3, column 'day': '01/13/2024' is not spelled like"),
        refusal("city,day\na,2/1/24\n", "line 2, column 'day': '2/1/24' is not a date"),
        refusal("city,day\na,2024-01-02 10:00\n", "is not a date"),
        refusal(
            "city;km\na;1.234\n", "'1.234' could be 1.234 or 1234. Say which with --decimal-mark"),
        refusal("city,km\na,\"1,234\"\n", "could be 1234 or 1.234"),
        refusal("city,km\n\"two\nlines\",1\nb,$5\n", "line 4, column 'km': '$5' is not a double"),
        refusal("city,km\na,1\nb\n", "line 3: it has 1 cell(s), and 2 are expected"),
        refusal("city,km\na,1\nb,2,3\nc,4\n", "line 3: cell 3 has a value, but no column name"),
        refusal("city,km\na,1\nb,2,3,4,5,6\nc,4\n", "line 3: cell 3 has a value"),
        refusal("city,km\na,1\n\"b,2\nc,3\n", "line 3: malformed CSV"),
        refusal("city,miles\na,1\n", "line 2, column 'miles': the table has no such column"),
        refusal("city,CITY\na,b\n", "line 1, column 'CITY': it is named twice"),
        refusal("{\"km\": 1}\n\n{\"km\": [2]}\n", "line 3, column 'km': expected double"),
        refusal("{\"km\": 1}\n{\"km\": 2\n{\"km\": 3}\n", "line 2: malformed JSON"),
        refusal("{\"km\": 1}\nkm\n", "line 2: malformed JSON"),
        refusal("{\"km\": 1}\n7\n", "line 2: a row must be a JSON object"),
        refusal("{\"km\": 1, \"KM\": 2}\n", "--ignore-case"),
        argumentSet(
            "Latin-1",
            CLEAN.getBytes(ISO_8859_1),
            "line 2, column 'city': the text is not valid UTF-8. Name its --encoding"),
        argumentSet(
            "Latin-1 header",
            "Größe,km\na,1".getBytes(ISO_8859_1),
            "line 1: the text is not UTF-8"),
        refusal("[[1, 2], [3, 4]]", "line 1: a row must be a JSON object"),
        argumentSet("Latin-1 JSON", JSON.getBytes(ISO_8859_1), "UTF-8"),
        argumentSet("cut gzip", Arrays.copyOf(gzip(CLEAN), 40), "truncated or corrupt gzip"),
        argumentSet(
            "zip", new byte[] {'P', 'K', 3, 4, 0, 0}, "It is a zip archive or a spreadsheet"),
        argumentSet("zeros", new byte[9], "is not Parquet, CSV or JSON"));
  }

  @ParameterizedTest
  @MethodSource
  void refusals(byte[] content, String message) {
    assertThatThrownBy(() -> new Sample(folder, content, ReadOptions.NONE).rows(COLUMNS))
        .isInstanceOf(FirthException.class)
        .hasMessageStartingWith(folder.toString())
        .hasMessageContaining(message);
  }

  @Test
  void optionsSettleWhatTheFileLeavesOpen() throws IOException {
    ReadOptions options =
        ReadOptions.NONE
            .with("encoding", "windows-1252")
            .with("delimiter", '~')
            .with("no_header", true)
            .with("null_text", "-")
            .with("date_order", DateOrder.MDY)
            .with("decimal_mark", DecimalMark.COMMA);
    byte[] content = "Zürich~01/02/2024~1.234~1\n-~-~-~0\n".getBytes(ISO_8859_1);

    assertThat(new Sample(folder, content, options).rows(COLUMNS))
        .isEqualTo(text("city,day,km,ok\nZürich,2024-01-02,1234,true\n,,,false").rows(COLUMNS));
  }

  @Test
  void stringsAreKeptAsTheyAre() throws IOException {
    assertThat(text("city,km\n\"\",1\n,2\nNA,3\n 007 ,4\n\"a\r\n\"\"b\"\"\",5\n").rows(COLUMNS))
        .isEqualTo(
            text("""
                {"city": "", "km": 1} {"km": 2} {"city": "NA", "km": 3}
                {"city": " 007 ", "km": 4} {"city": "a\\r\\n\\"b\\"", "km": 5}
                """)
                .rows(COLUMNS));
  }

  @Test
  void aRequiredColumnNeedsACellWithAValue() {
    for (String content : List.of("city,km\na,\n", "city,km\na,NA\n", "city\na\n")) {
      assertThatThrownBy(() -> text(content).rows("city string, km double not null"))
          .hasMessageEndingWith("line 2, column 'km': a value is required");
    }
  }

  @Test
  void lettersBeyondAsciiMayBeDelimitersAndNullTexts() throws IOException {
    for (char delimiter : ",§".toCharArray()) {
      ReadOptions options = ReadOptions.NONE.with("delimiter", delimiter).with("null_text", "—");
      String content = "city,km\n—,1\u00a0234.5\nKøge,—\n".replace(',', delimiter);
      assertThat(new Sample(folder, content.getBytes(UTF_8), options).rows(COLUMNS))
          .isEqualTo(text("{\"km\": 1234.5} {\"city\": \"Køge\"}").rows(COLUMNS));
    }
  }

  @Test
  void floatsThatAreNotFinite() throws IOException {
    assertThat(text("{\"km\": NaN} {\"km\": -Infinity}").rows(COLUMNS))
        .isEqualTo(text("km\nnan\n-inf").rows(COLUMNS));
  }

  @Test
  void inferenceLosesNothing() throws IOException {
    assertThat(
            text("""
                zip,big,n,x,at,utc,none,mixed,odd name
                01234,12345678901234567890,1,1,2024-01-02,2024-01-02T03:04:05Z,,1,a
                54321,22345678901234567890,-2,2.5,2024-01-02 3:04 PM,2024-01-02 03:04+01:00,,b,b
                """)
                .inferred())
        .isEqualTo(
            "zip string, big string, n long, x double, at timestamp, utc timestamptz,"
                + " mixed string, `odd name` string");
    assertThat(
            text("{\"a\": [], \"p\": {\"x\": 1}}\n{\"a\": [1], \"p\": {\"x\": 0.5, \"y\": \"1\"}}")
                .inferred())
        .isEqualTo("a list<long>, p struct<x double, y string>");
    assertThatThrownBy(text("1,2.5\n3,4.5\n")::inferred).hasMessageContaining("--no-header");
    assertThatThrownBy(text("{\"a\": 1}\n{\"a\": [1]}")::inferred)
        .hasMessageContaining("'a' holds both");
  }

  @Test
  void aSkippedTitleIsMentioned() throws IOException {
    Sample titled = text("Trips\n" + CLEAN);
    titled.rows(COLUMNS);
    assertThat(titled.notes).singleElement().asString().contains("1 line(s)", "'Trips'");
  }

  private byte[] clean() throws IOException {
    byte[] rows = text(JSON).rows(COLUMNS);
    assertThat(new String(rows, UTF_8)).contains("Zürich", "Oslo");
    return rows;
  }

  private Sample text(String content) throws IOException {
    return new Sample(folder, content.getBytes(UTF_8), ReadOptions.NONE);
  }

  private static Arguments form(String name, String content) {
    return argumentSet(name, content.getBytes(UTF_8));
  }

  private static Arguments refusal(String content, String message) {
    return argumentSet(message, content.getBytes(UTF_8), message);
  }

  private static byte[] gzip(String content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(content.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
