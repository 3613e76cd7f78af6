package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.text.ReadOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row is either imported or set aside. In these files, / is a line end and ' a quote. */
class BadRowsTest {
  private static final String COLUMNS = "a string, b long";
  private static final long WHOLE = Long.MAX_VALUE;

  @TempDir Path folder;

  @Test
  void csvRowsAreKeptWithTheirLinesAndReasons() throws IOException {
    String content = "a,b/x,1/'two\r/lines',oops/short/y,2/\0\0z,3/a,b/1,2,3/z,3/'torn";
    for (Sample sample : List.of(sample(content), sample(content, UTF_16))) {
      Sample.Sorted sorted = sample.sorted(COLUMNS, WHOLE, 6);
      assertThat(sorted.good()).isEqualTo(rows("a,b/x,1/y,2/z,3"));
      assertThat(sorted.bad())
          .satisfiesExactly(
              row ->
                  assertThat(row)
                      .isEqualTo("3: column 'b': 'oops' is not a long: \"two\nlines\",oops"),
              row -> assertThat(row).isEqualTo("5: it has 1 cell(s), and 2 are expected: short"),
              row -> assertThat(row).startsWith("7: it has zero bytes").endsWith("\0\0z,3"),
              row -> assertThat(row).startsWith("8: this repeats the header"),
              row -> assertThat(row).startsWith("9: cell 3 has a value").endsWith("1,2,3"),
              row -> assertThat(row).startsWith("11: malformed CSV").endsWith("\"torn"));
    }
  }

  @Test
  void anotherHeaderIsNotSetAsideButTheSameOneIs() throws IOException {
    String columns = "größe string, lat long, lon long";
    String joined = "größe,lat,lon/r,1,2/r,1,2/%s/r,2,1";
    for (String other : List.of("größe,lon,lat", "\uFEFF'Größe','lat','alt'", "lon,lat")) {
      assertThatThrownBy(() -> sample(joined.formatted(other), UTF_8).sorted(columns, WHOLE, 5))
          .hasMessageContaining("line 4: this looks like another header");
    }
    for (String harmless : List.of("größe,lat,lon", "r,1größe,lat,lon", "r,lat,2")) {
      assertThat(sample(joined.formatted(harmless), UTF_8).sorted(columns, WHOLE, 5).bad())
          .hasSize(1);
    }
  }

  @Test
  void jsonLinesGoOnAfterATornOne() throws IOException {
    String content =
        "{'a': 'x', 'b': /{'a': 'x', 'b': 1}//{'b': []}/\0\0/{'a': 'é'}/{'a': 'y', 'b': '2'}/{'a";
    Sample.Sorted sorted = sample(content).sorted(COLUMNS, WHOLE, 5);
    assertThat(sorted.good()).isEqualTo(rows("a,b/x,1/y,2"));
    assertThat(sorted.bad())
        .satisfiesExactly(
            row -> assertThat(row).startsWith("1: malformed JSON").endsWith("\"b\": "),
            row -> assertThat(row).startsWith("4: column 'b': expected long"),
            row -> assertThat(row).startsWith("5: malformed JSON"),
            row -> assertThat(row).startsWith("6: the text is not valid UTF-8"),
            row -> assertThat(row).startsWith("8: malformed JSON").endsWith("{\"a"));
  }

  @Test
  void inferenceLooksPastATornLine() throws IOException {
    assertThat(sample("{'a': /{'a': 'x'}/{'a/{'b': 1}/").inferred()).isEqualTo(COLUMNS);
  }

  @Test
  void anArraysObjectsAreSetAsideOneByOne() throws IOException {
    Sample.Sorted sorted = sample("[/{'b': 1}, {'b': 1.50},/{'b':/2}]").sorted(COLUMNS, WHOLE, 1);
    assertThat(sorted.good()).isEqualTo(rows("b/1/2"));
    assertThat(sorted.bad()).singleElement().asString().startsWith("2: ").endsWith("{\"b\":1.50}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"a,b/|x,%s/|20002", "``|{'a': 'x', 'b': %s}/|20001"})
  void linesAreCountedFromTheStartOfASplitFile(String header, String row, int line)
      throws IOException {
    String good = row.replace("x", "x".repeat(100)).formatted(1).repeat(20_000);
    Sample.Sorted sorted =
        sample(header + good + row.formatted("true") + good).sorted(COLUMNS, 700_000, 1);
    assertThat(sorted.good()).isEqualTo(rows(header + good + good));
    assertThat(sorted.bad())
        .singleElement()
        .asString()
        .startsWith(line + ": column 'b'")
        .contains("x", "true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          a,b/x/y,1/z @ 1 @ line 4: it has 1 cell(s), and 2 are expected. That is more bad rows
          a,b/x/y,1 @ 0 @ To set bad rows aside, give --max-bad-rows
          a,b/'x,1/y,2/z,3 @ 9 @ line 2: malformed CSV
          a|b/'x|1/y'|2 @ 9 @ --quoting none
          a,c/x,1 @ 9 @ no such column
          [{'b': 1},/{'b': 2 @ 9 @ malformed JSON
          """)
  void whatCannotBeSetAsideStopsTheReading(String content, int limit, String message) {
    assertThatThrownBy(() -> sample(content).sorted(COLUMNS, WHOLE, limit))
        .hasMessageContaining(message);
  }

  private ByteBuffer rows(String content) throws IOException {
    return ByteBuffer.wrap(sample(content).rows(COLUMNS));
  }

  private Sample sample(String content) throws IOException {
    return sample(content, ISO_8859_1);
  }

  private Sample sample(String content, Charset charset) throws IOException {
    byte[] bytes = content.replace('/', '\n').replace('\'', '"').getBytes(charset);
    return new Sample(folder, bytes, ReadOptions.NONE);
  }
}
