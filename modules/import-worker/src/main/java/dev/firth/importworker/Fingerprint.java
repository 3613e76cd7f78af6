package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.parquet.ParquetSlice;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.TextStart;
import dev.firth.parquet.footer.Footers;
import dev.firth.parquet.footer.Misfit;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table knows a file by, apart from its path.
 *
 * <p>A text is known by its first rows, so it is found again at the start of a log that has grown
 * or been compressed. Parquet cannot grow, and is known by its bytes. Either match only stops a
 * job. A file is left out as moved only if all its bytes and its time are the same.
 *
 * @param folders those that give its rows values, and then all, if earlier releases differ so
 * @param checksum of all its bytes. Null for an object, since one machine cannot read all that a
 *     large import takes from a store, and a move there changes the time anyway.
 * @param clues what to ask, to find a file that this one repeats
 * @param remembered the aliases by which another file is found to repeat this one. The last stands
 *     for all that is known of its content. A file without rows has none.
 * @param forLaterRuns more such aliases, for which its own run does not ask
 * @param marks for a text, aliases of ever more of its first rows, which every text leaves that
 *     begins so
 * @param lastMarks if all its rows are known, what a text has left of which it is a shorter copy
 */
record Fingerprint(
    InputFile file,
    List<String> folders,
    @Nullable String checksum,
    List<Clue> clues,
    List<String> remembered,
    List<String> forLaterRuns,
    List<String> marks,
    List<String> lastMarks) {
  static final int READS_AT_ONCE = 64;
  private static final int BLOCK_BYTES = 64 << 10;

  static List<Fingerprint> of(List<InputFile> files, Readers readers) throws IOException {
    return Parallel.map(
        files, READS_AT_ONCE, file -> of(file, sum(file, readers.inputs()), readers));
  }

  /** As if it were an object, of which only the ends are read. */
  static Fingerprint ofStart(InputFile file, Readers readers) throws IOException {
    return of(file, null, readers);
  }

  /** It is also known, and asked for, as earlier releases would have known it. */
  private static Fingerprint of(InputFile file, @Nullable String checksum, Readers readers)
      throws IOException {
    Inputs inputs = readers.inputs();
    FileColumns columns = readers.columns(file);
    TextStart start = TextStart.of(inputs, file);
    Fingerprint now = of(file, checksum, start, inputs, columns);
    FileColumns formerly = columns.asFormerlyKnown();
    if (formerly.folderText().equals(columns.folderText())
        && (isParquet(start) || new String(start.bytes(), ISO_8859_1).indexOf('\\') < 0)) {
      return now;
    }
    Fingerprint then = of(file, checksum, start, inputs, formerly);
    return new Fingerprint(
        file,
        both(now.folders, then.folders),
        checksum,
        both(now.clues, then.clues),
        now.remembered,
        both(now.forLaterRuns, then.left()),
        now.marks,
        both(now.lastMarks, then.lastMarks));
  }

  private static <T> List<T> both(List<T> some, List<T> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  private static Fingerprint of(
      InputFile file,
      @Nullable String checksum,
      TextStart start,
      Inputs inputs,
      FileColumns columns)
      throws IOException {
    String folders = columns.folderText();
    List<Clue> clues = new ArrayList<>();
    List<String> none = List.of();
    if (isParquet(start)) {
      List<String> remembered = none;
      if (footerIfAnyRows(file, inputs) instanceof byte[] footer) {
        String lead =
            Alias.of(file.size() + Alias.digest(start.bytes()) + Alias.digest(footer) + folders);
        String proof = hasBytes(lead, checksum);
        // If either file is an object, there is nothing more to compare.
        List<Clue> closer =
            List.of(Clue.proof(file, proof), Clue.proof(file, hasBytes(lead, null)));
        clues.add(new Clue(file, lead, checksum == null ? null : () -> closer));
        remembered = List.of(lead, proof);
      }
      return new Fingerprint(file, List.of(folders), checksum, clues, remembered, none, none, none);
    }
    FirstRows rows = new FirstRows(file, start, columns);
    // A job cannot hold the rows of all its files.
    Parallel.Mapping<InputFile, FirstRows> reread =
        same -> new FirstRows(same, TextStart.of(inputs, same), columns);
    List<String> leads = rows.leads();
    for (int power = 0; power < leads.size(); power++) {
      int count = 1 << power;
      clues.add(new Clue(file, leads.get(power), () -> reread.apply(file).after(count)));
    }
    if (!leads.isEmpty()) {
      clues.add(new Clue(file, rows.cutAfter(0), () -> reread.apply(file).cutsOfFirstRow()));
    }
    rows.tellingMark(start.whole()).forEach(mark -> clues.add(Clue.proof(file, mark)));
    List<String> remembered = rows.remembered();
    List<String> marks = rows.marks();
    if (!start.whole()) {
      // Rows can be long, so those that end within the start may be few, or none.
      remembered = List.of(Alias.of("begins " + Alias.digest(start.bytes()) + folders));
      clues.add(Clue.proof(file, remembered.getFirst()));
    } else {
      rows.markIfEnded().ifPresent(mark -> clues.add(Clue.proof(file, mark)));
    }
    List<String> last = start.whole() && !marks.isEmpty() ? List.of(marks.getLast()) : none;
    return new Fingerprint(
        file, List.of(folders), checksum, clues, remembered, rows.ifCutInFirstRow(), marks, last);
  }

  /**
   * The aliases that it shares only with itself after a move, if it has rows.
   *
   * @param sameFolders whether they hold only under folders that give columns the same values
   */
  List<String> moved(boolean sameFolders) {
    String fact = "is " + file.size() + " " + checksum + " at " + file.modifiedMs();
    return checksum == null || remembered.isEmpty()
        ? List.of()
        : (sameFolders ? folders : List.of("")).stream().map(one -> Alias.of(fact + one)).toList();
  }

  /** The aliases by which a later run finds that a file repeats this one. */
  List<String> left() {
    return both(both(remembered, forLaterRuns), marks);
  }

  /**
   * The aliases that any command takes which loads this file or a copy of any length: that of its
   * content, and its first row's {@linkplain Repeats#nextTurns turn}.
   */
  Stream<String> claimed(Map<String, String> turns) {
    return Stream.concat(
        remembered.reversed().stream().limit(1), marks.stream().limit(1).map(turns::get));
  }

  /** The file for a plan, whose commit is refused if the table has had one of these aliases. */
  InputFile knownBy(List<String> own) {
    return file.withAliases(
        own,
        Stream.of(moved(true), moved(false), left(), paths())
            .flatMap(List::stream)
            .distinct()
            .filter(alias -> !own.contains(alias))
            .toList());
  }

  /** What it leaves of its path, if it is one of the kinds of {@link EarlierFiles}. */
  List<String> paths() {
    return isLinkOrGzip(file) || folders.size() > 1
        ? List.of(path(file, folders.getFirst()), path(file, ""))
        : List.of();
  }

  /** The first of its {@link #paths}, if any, without a read. */
  static List<String> pathOf(InputFile file, FileColumns columns) {
    String folders = columns.folderText();
    return isLinkOrGzip(file) || !folders.equals(columns.asFormerlyKnown().folderText())
        ? List.of(path(file, folders))
        : List.of();
  }

  private static boolean isLinkOrGzip(InputFile file) {
    return file.resolved() != null || file.uri().endsWith(".gz");
  }

  /** A symbolic link is remembered by its target, which says nothing of the link's own folders. */
  static String path(InputFile file, String folders) {
    return Alias.of(
        "links to " + requireNonNullElse(file.resolved(), file.uri()) + " from " + folders);
  }

  static boolean isParquet(TextStart start) {
    int length = Math.min(start.bytes().length, Footers.MAGIC.length());
    return new String(start.bytes(), 0, length, ISO_8859_1).equals(Footers.MAGIC);
  }

  private static String hasBytes(String lead, @Nullable String checksum) {
    return Alias.of(lead + " has the bytes " + checksum);
  }

  /** A damaged file counts as empty here, and is refused when it is read. */
  private static byte @Nullable [] footerIfAnyRows(InputFile file, Inputs inputs)
      throws IOException {
    try {
      byte[] tail = ParquetSlice.tailWithFooter(inputs, file);
      return Footers.parse(tail, file.size()).getNum_rows() > 0 ? tail : null;
    } catch (Misfit _) {
      return null;
    }
  }

  private static @Nullable String sum(InputFile file, Inputs inputs) throws IOException {
    if (file.size() == 0 || Inputs.onStore(file.uri())) {
      return null;
    }
    Checksum sum = new Checksum();
    byte[] block = new byte[(int) Math.min(file.size(), BLOCK_BYTES)];
    try (InputStream bytes = inputs.open(file.whole())) {
      for (int count = bytes.read(block); count > 0; count = bytes.read(block)) {
        sum.add(block, 0, count);
      }
    }
    return Long.toHexString(sum.value());
  }
}
