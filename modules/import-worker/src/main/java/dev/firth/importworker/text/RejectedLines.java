package dev.firth.importworker.text;

import dev.firth.importworker.input.BadRows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The bad rows of one range of a text, whose lines are counted from the range's start. */
final class RejectedLines {
  private record Rejected(BadLine bad, long lastLine, @Nullable String text) {}

  private final BadRows sink;
  private final Charset charset;
  private final List<Rejected> rejected = new ArrayList<>();
  private ObjLongConsumer<String> check = (_, _) -> {};

  RejectedLines(BadRows sink, Charset charset) {
    this.sink = sink;
    this.charset = charset;
  }

  /** The check gets each row's text and line, and throws {@link BadLine} to end the reading. */
  void checkWith(ObjLongConsumer<String> check) {
    this.check = check;
  }

  boolean isEmpty() {
    return rejected.isEmpty();
  }

  /**
   * Throws the problem if an option settles it, or at the limit. Rows must come in the text's
   * order.
   */
  void add(BadLine bad, long lastLine) {
    add(new Rejected(bad, lastLine, null));
  }

  /** As the other, for a row whose text is at hand. */
  void add(BadLine bad, String text) {
    add(new Rejected(bad, bad.line(), text));
  }

  private void add(Rejected row) {
    if (Spelling.asksForOption(row.bad().problem()) || !sink.admit()) {
      throw row.bad();
    }
    rejected.add(row);
  }

  /** Whether nothing but blank lines follows this one. */
  boolean isLast(long line, Dialect.Body body) throws IOException {
    try (BufferedReader lines = lines(body)) {
      return lines.lines().skip(line).allMatch(String::isBlank);
    }
  }

  /** Passes the rows on. The CSV parser keeps no text, so theirs is read again. */
  void handOver(String file, long linesBefore, Dialect.Body body) throws IOException {
    try (BufferedReader lines = lines(body)) {
      long next = 1;
      for (Rejected row : rejected) {
        String text = row.text();
        if (text == null) {
          StringJoiner record = new StringJoiner("\n");
          for (String line; next <= row.lastLine() && (line = lines.readLine()) != null; next++) {
            if (next >= row.bad().line()) {
              record.add(line);
            }
          }
          text = record.toString();
        }
        check.accept(text, row.bad().line());
        sink.add(file, linesBefore + row.bad().line(), row.bad().problem(), text);
      }
    }
  }

  private BufferedReader lines(Dialect.Body body) throws IOException {
    return new BufferedReader(new InputStreamReader(body.open(), charset));
  }
}
