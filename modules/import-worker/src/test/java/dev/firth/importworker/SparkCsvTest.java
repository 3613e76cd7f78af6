package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.text.ReadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark's default CSV gives the same rows as standard CSV, and neither is taken for the other. */
class SparkCsvTest {
  private static final String COLUMNS = "id long, note string";
  private static final String SPARKS = "-c000.csv";
  private static final ReadOptions BACKSLASH = ReadOptions.NONE.with("quoting", "BACKSLASH");

  @TempDir Path folder;

  @Test
  void anyTextComesThrough() throws IOException {
    Random random = new Random(1);
    List<String> signs = List.of("\\", "\"", ",", "\n", "a", "é");
    List<String> notes =
        IntStream.range(0, 120_000)
            .mapToObj(_ -> random.ints(6, 0, 6).mapToObj(signs::get).collect(Collectors.joining()))
            .toList();
    byte[] rows = sample("", standard(notes), ReadOptions.NONE).rows(COLUMNS);

    assertThat(sample(SPARKS, spark(notes), ReadOptions.NONE).rows(COLUMNS)).isEqualTo(rows);
    assertThat(sample(SPARKS, spark(notes), ReadOptions.NONE).rows(COLUMNS, 100_000))
        .isEqualTo(rows);
    assertThat(sample("", spark(notes), BACKSLASH).piped(COLUMNS)).isEqualTo(rows);
    assertThat(sample(SPARKS, standard(notes), ReadOptions.NONE).rows(COLUMNS)).isEqualTo(rows);
  }

  /** The proof may come after the first escape, and both beyond the sample or in another piece. */
  @ParameterizedTest
  @ValueSource(strings = {"", SPARKS})
  void aTextIsReadInTheOnlyWayInWhichItParses(String name) throws IOException {
    for (int filler : new int[] {0, 40_000}) {
      List<String> notes = new ArrayList<>(Collections.nCopies(filler, "a,".repeat(20)));
      notes.add("C:\\\\logs, old");
      notes.addAll(Collections.nCopies(filler, "b,".repeat(20)));
      List<String> doubtful = List.copyOf(notes);
      notes.add("5\" disk");
      byte[] rows =
          sample("", standard(notes), ReadOptions.NONE.with("quoting", "CSV")).rows(COLUMNS);
      for (String text : List.of(spark(notes), standard(notes))) {
        assertThat(sample(name, text, ReadOptions.NONE).rows(COLUMNS, 500_000)).isEqualTo(rows);
      }
      assertThatThrownBy(() -> sample(name, spark(doubtful), ReadOptions.NONE).rows(COLUMNS))
          .hasMessageContaining("--quoting csv or --quoting backslash");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"say\": \"a \\\"b\\\"\", \"in\": \"C:\\\\x\"}", "5\" pipe \\\\host 7\""})
  void aCellThatIsNotInQuotesHasNoEscapes(String note) throws IOException {
    byte[] rows = sample("", standard(List.of(note)), ReadOptions.NONE).rows(COLUMNS);
    for (ReadOptions options : List.of(ReadOptions.NONE, BACKSLASH)) {
      assertThat(sample(SPARKS, "id\tnote\n0\t" + note + "\n", options).rows(COLUMNS))
          .isEqualTo(rows);
    }
  }

  @Test
  void aPipeIsJudgedByItsStart() throws IOException {
    String text = standard(List.of("\\\\host\\share, old"));
    assertThat(sample("", text, ReadOptions.NONE).piped(COLUMNS))
        .isEqualTo(sample("", text, ReadOptions.NONE.with("quoting", "CSV")).rows(COLUMNS));
  }

  private static String spark(List<String> notes) {
    return csv(notes, note -> note.replace("\\", "\\\\").replace("\"", "\\\""));
  }

  private static String standard(List<String> notes) {
    return csv(notes, note -> note.replace("\"", "\"\""));
  }

  private static String csv(List<String> notes, UnaryOperator<String> escape) {
    StringBuilder csv = new StringBuilder("id,note\n");
    for (int id = 0; id < notes.size(); id++) {
      String note = notes.get(id);
      boolean quoted = note.chars().anyMatch(c -> "\",\n".indexOf(c) >= 0);
      csv.append(id)
          .append(',')
          .append(quoted ? '"' + escape.apply(note) + '"' : note)
          .append('\n');
    }
    return csv.toString();
  }

  private Sample sample(String suffix, String text, ReadOptions options) throws IOException {
    return new Sample(folder, suffix, text.getBytes(UTF_8), options);
  }
}
