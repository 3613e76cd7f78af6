package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.TextStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rows within a text's start, and the aliases that are made of them.
 *
 * <p>A table cannot say how many rows a loaded text had. So a text leaves a lead for the largest
 * power of two of its rows, and a proof for all of them. A new one asks for the leads of its first
 * 1, 2, 4, ... rows, and where one is known, for the proofs of each count up to the next power.
 */
final class FirstRows {
  /**
   * Each of so many first rows has a mark, so that logs which share some lines of start-up are told
   * apart exactly. See journal/bugs/import-logs-that-begin-alike.md.
   */
  private static final int MARKED_ROWS = 16;

  /** Texts whose first rows agree for this long are taken for copies, whatever follows. */
  private static final int TELLING_CHARS = 32 << 10;

  private final InputFile file;
  private final String folders;
  private final List<String> rows;

  /** Whether the last row has no line end, so that the log may go on within it. */
  private final boolean unended;

  /** For each count of rows, from none, the checksum of so many. */
  private final long[] sums;

  FirstRows(InputFile file, TextStart start, FileColumns columns) throws IOException {
    TextStart.Rows found = start.rows(columns);
    this.folders = columns.folderText();
    this.file = file;
    this.rows = found.texts();
    this.unended = found.unended() && !rows.isEmpty();
    this.sums = new long[rows.size() + 1];
    Checksum sum = new Checksum();
    for (int i = 0; i < rows.size(); i++) {
      sum.add(rows.get(i) + "\n");
      sums[i + 1] = sum.value();
    }
  }

  /** Those for its first 1, 2, 4, ... rows. */
  List<String> leads() {
    return IntStream.iterate(1, count -> count <= wholeRows(), count -> 2 * count)
        .mapToObj(this::lead)
        .toList();
  }

  /** What every text leaves that begins with its first 1, 2, 3, ... 16, 32, 64, ... rows. */
  List<String> marks() {
    return marked().mapToObj(this::mark).toList();
  }

  private IntStream marked() {
    return IntStream.iterate(
        1, count -> count <= wholeRows(), count -> count < MARKED_ROWS ? count + 1 : 2 * count);
  }

  /**
   * The first mark after {@link #TELLING_CHARS} of rows, if any. A long text's start holds fewer
   * rows under another title, encoding or layout, so of that a quarter will do.
   */
  List<String> tellingMark(boolean whole) {
    long[] chars = new long[rows.size() + 1];
    for (int i = 0; i < rows.size(); i++) {
      // The first row's text begins with the header's line.
      chars[i + 1] = chars[i] + rows.get(i).length() - (i == 0 ? rows.get(0).indexOf('\n') : -1);
    }
    long needed = whole ? TELLING_CHARS : Math.max(TELLING_CHARS / 32, chars[rows.size()] / 4);
    return marked().filter(count -> chars[count] >= needed).limit(1).mapToObj(this::mark).toList();
  }

  /** The mark that it would also have if its last line were ended. */
  Optional<String> markIfEnded() {
    return wholeRows() < rows.size() ? Optional.of(mark(rows.size())) : Optional.empty();
  }

  /** A first row counts even if it has no line end. */
  private int wholeRows() {
    return unended ? Math.max(1, rows.size() - 1) : rows.size();
  }

  private String lead(int count) {
    return alias("starts with", sums[count]);
  }

  private String mark(int count) {
    return Alias.of("passes " + lead(count));
  }

  /** What a whole text leaves. The last alias is of all its rows. */
  List<String> remembered() {
    if (rows.isEmpty()) {
      return List.of();
    }
    return unended && rows.size() > 1
        ? List.of(leads().getLast(), cutAfter(rows.size() - 1), cutRow())
        : List.of(leads().getLast(), alias("has", sums[rows.size()]));
  }

  /**
   * What a text of one row without a line end also leaves. Only later runs ask for it, since in one
   * run the files {@code 1} and {@code 12} are two readings far more often than one log.
   */
  List<String> ifCutInFirstRow() {
    return unended && rows.size() == 1 ? List.of(cutAfter(0), cutRow()) : List.of();
  }

  /** The lead of a text that ended within the row after so many. */
  String cutAfter(int count) {
    // The first row's text begins with the header's line.
    String header = count == 0 ? rows.getFirst().lines().findFirst().orElse("") : "";
    return alias("is cut after " + header, sums[count]);
  }

  /** The questions that follow the lead of so many rows. */
  List<Clue> after(int lead) {
    List<Clue> clues = new ArrayList<>();
    for (int count = lead; count < 2 * lead && count <= rows.size(); count++) {
      clues.add(Clue.proof(file, alias("has", sums[count])));
      if (count == rows.size()) {
        clues.add(Clue.proof(file, cutAfter(count)));
      } else {
        long before = sums[count];
        String next = rows.get(count);
        clues.add(new Clue(file, cutAfter(count), () -> cutsOf(before, next)));
      }
    }
    return clues;
  }

  List<Clue> cutsOfFirstRow() {
    return cutsOf(0, rows.getFirst());
  }

  /** The proofs of all the texts that end within this row. */
  private List<Clue> cutsOf(long before, String row) {
    byte[] bytes = row.getBytes(UTF_8);
    Checksum sum = new Checksum();
    List<Clue> proofs = new ArrayList<>(List.of(Clue.proof(file, cut(before, sum))));
    for (int i = 0; i < bytes.length; i++) {
      sum.add(bytes, i, 1);
      proofs.add(Clue.proof(file, cut(before, sum)));
    }
    return proofs;
  }

  /** A cut can leave padding, zero bytes or half a character, which the whole row lacks. */
  private String cutRow() {
    String row = rows.getLast();
    int end = row.length();
    while (end > 0 && (row.charAt(end - 1) <= ' ' || row.charAt(end - 1) == '\ufffd')) {
      end--;
    }
    Checksum sum = new Checksum();
    sum.add(row.substring(0, end));
    return cut(sums[rows.size() - 1], sum);
  }

  private String cut(long before, Checksum rest) {
    return Alias.of("ends with " + rest.value() + " after " + before + folders);
  }

  private String alias(String fact, long sum) {
    return Alias.of(fact + " the rows " + sum + folders);
  }
}
