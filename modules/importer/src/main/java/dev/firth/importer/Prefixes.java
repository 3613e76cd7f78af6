package dev.firth.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Samples a file as it was when it was shorter, and gives the aliases that lead {@link GrownFiles}
 * to a loaded file's length. Each says that a file which starts so has its last line end within a
 * span.
 */
final class Prefixes {
  static final int END_BYTES = 4096;

  /** Spans go by no later bytes than these, so a search need not read all over a large file. */
  private static final long START_BYTES = 65_536;

  /** Lengths of a file, up to but without {@code to}. */
  record Span(long from, long to) {
    private static final int GROWTH = 16;
    private static final int MOST_PARTS = 1024;

    /** Those that cover all lengths up to this one. */
    static List<Span> widest(long length) {
      return LongStream.iterate(1, from -> from <= length, from -> from * GROWTH)
          .mapToObj(from -> new Span(from, from * GROWTH))
          .toList();
    }

    boolean isNarrowest() {
      return to - from <= END_BYTES;
    }

    List<Span> parts() {
      long width = Math.max(END_BYTES, Math.ceilDiv(to - from, MOST_PARTS));
      return LongStream.iterate(from, at -> at < to, at -> at + width)
          .mapToObj(at -> new Span(at, Math.min(to, at + width)))
          .toList();
    }
  }

  private final InputFile file;
  private final Inputs inputs;
  private final byte[] head;
  private final String headDigest;

  /** The latest read, which most samples lie within. */
  private byte[] window;

  private long windowStart;

  Prefixes(InputFile file, Inputs inputs) throws IOException {
    this.file = file;
    this.inputs = inputs;
    this.head = file.size() == 0 ? new byte[0] : inputs.read(file, 0, END_BYTES);
    this.headDigest = FileSample.digest(head);
    this.window = head;
  }

  /** Parquet ends with its footer, so nothing is appended to it. */
  boolean canGrow() {
    return !new String(head, ISO_8859_1).startsWith("PAR1");
  }

  /** A digest of the first and last 4 KB of the file's first so many bytes. */
  String sample(long length) throws IOException {
    return length <= END_BYTES
        ? FileSample.digest(Arrays.copyOf(head, (int) length))
        : headDigest + FileSample.digest(read(length - END_BYTES, length));
  }

  /** What a table is to remember of the whole file. It is nothing if no line ends near its end. */
  List<String> remembered() throws IOException {
    Span tail = new Span(Math.max(1, file.size() + 1 - END_BYTES), file.size() + 1);
    List<Long> ends = canGrow() ? lineEnds(tail) : List.of();
    if (ends.isEmpty()) {
      return List.of();
    }
    long end = ends.getLast();
    List<String> aliases = new ArrayList<>();
    if (end < file.size()) {
      aliases.add(unfinishedAfter(end));
    }
    Span span = Span.widest(end).getLast();
    aliases.add(endingIn(span));
    while (!span.isNarrowest()) {
      span = span.parts().stream().filter(part -> end < part.to()).findFirst().orElseThrow();
      aliases.add(endingIn(span));
    }
    return List.copyOf(aliases);
  }

  /** The alias of a file that starts as this one does, and has its last line end in the span. */
  String endingIn(Span span) throws IOException {
    String start = sample(Math.min(span.from(), START_BYTES));
    return FileSample.alias(file, start + " ends in " + span.from() + " " + span.to(), true);
  }

  /** The alias of a file that has these first bytes, and then a line without an end. */
  String unfinishedAfter(long length) throws IOException {
    return FileSample.alias(file, sample(length) + " goes on after " + length, true);
  }

  /** The alias of a file that has just these first bytes. */
  String copied(long length) throws IOException {
    return new FileSample(file.first(length), sample(length), null, List.of())
        .copied(true)
        .getFirst();
  }

  /** The lengths in a narrow span at which a line has just ended. One read serves their samples. */
  List<Long> lineEnds(Span span) throws IOException {
    long start = Math.max(0, span.from() - END_BYTES);
    long last = Math.min(span.to() - 1, file.size());
    byte[] bytes = read(start, last);
    return LongStream.rangeClosed(span.from(), last)
        .filter(length -> bytes[(int) (length - 1 - start)] == '\n')
        .boxed()
        .toList();
  }

  private byte[] read(long from, long to) throws IOException {
    if (from < windowStart || to > windowStart + window.length) {
      window = inputs.read(file, from, (int) (to - from));
      windowStart = from;
    }
    return Arrays.copyOfRange(window, (int) (from - windowStart), (int) (to - windowStart));
  }
}
