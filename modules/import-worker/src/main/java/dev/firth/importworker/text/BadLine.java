package dev.firth.importworker.text;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.RowChecker;
import dev.firth.wire.FirthException;
import java.nio.charset.Charset;

/** A problem at a line of some run of text, whose place in its file is not known yet. */
final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final String ENCODING_HINT = ". Name its --encoding, such as windows-1252";

  static final String ZERO_BYTES = "it has zero bytes, such as a power cut leaves in a file";

  private final long line;
  private final BadValue problem;

  BadLine(long line, BadValue problem) {
    super(problem);
    this.line = line;
    this.problem = problem;
  }

  BadLine(long line, String problem) {
    this(line, new BadValue("", problem));
  }

  /** A decoder reads ahead, so it can only tell where the trouble starts at the earliest. */
  static BadLine undecodable(long line, Charset charset) {
    return new BadLine(line, "here or a little later, " + notIn(charset));
  }

  static String notIn(Charset charset) {
    return "the text is not " + charset + ENCODING_HINT;
  }

  long line() {
    return line;
  }

  BadValue problem() {
    return problem;
  }

  FirthException in(String file, long linesBefore) {
    FirthException refusal = FileColumns.refusal(problem, file + ", line " + (linesBefore + line));
    return RowChecker.NOT_UTF8.equals(problem.getMessage())
        ? new FirthException(refusal.code(), refusal.getMessage() + ENCODING_HINT)
        : refusal;
  }
}
