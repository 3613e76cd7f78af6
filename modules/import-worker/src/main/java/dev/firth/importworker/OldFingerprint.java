package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.TextFile;
import dev.firth.importworker.text.TextStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Asks for a new file under the aliases that release 0.5.0 stored, which are made of a file's
 * length and its first and last 4 KB. They are only samples, so a match can stop a job but never
 * leaves a file out. None is stored any more.
 *
 * @param moved the alias of a file with this one's sample and time
 * @param clues what to ask, to find a file that this one repeats
 */
record OldFingerprint(InputFile file, String moved, List<Clue> clues) {
  private static final int END_BYTES = 4096;
  private static final int GROWTH = 16;
  private static final long LONGEST = 1L << 40;

  /** A lead for a longer text samples only so many bytes, and is taken as a proof. */
  private static final int START_BYTES = 65_536;

  static OldFingerprint of(InputFile file, Readers readers) throws IOException {
    Inputs inputs = readers.inputs();
    FileColumns columns = readers.columns(file).asFormerlyKnown();
    byte[] first = inputs.read(file, 0, END_BYTES);
    String ends =
        Alias.digest(first)
            + (file.size() > END_BYTES ? Alias.digest(inputs.tail(file, END_BYTES)) : "");
    Search unpacked = new Search(file, columns, one -> TextStart.of(inputs, one));
    List<Clue> clues = new ArrayList<>(unpacked.leads());
    clues.add(unpacked.copied(file.size(), ends));
    if (TextFile.isGzip(first)) {
      // That release went by the stored bytes, and gzip can grow too.
      clues.addAll(
          new Search(
                  file,
                  columns,
                  one ->
                      new TextStart(
                          inputs.read(one, 0, TextStart.BYTES), one.size() < TextStart.BYTES))
              .leads());
    }
    return new OldFingerprint(
        file, Alias.of(file.size() + " " + ends + " at " + file.modifiedMs()), clues);
  }

  /** For the files that one starts with. It reads the start again for each question. */
  private record Search(
      InputFile file, FileColumns columns, Parallel.Mapping<InputFile, TextStart> reader) {
    /** For each power of 16, a text that starts alike and has its last line end below the next. */
    List<Clue> leads() throws IOException {
      TextStart start = reader.apply(file);
      return LongStream.iterate(
              1, from -> from < LONGEST && !Fingerprint.isParquet(start), from -> from * GROWTH)
          .filter(from -> Math.min(from, START_BYTES) <= start.bytes().length)
          .mapToObj(
              from -> {
                String fact =
                    sample(start, (int) Math.min(from, START_BYTES))
                        + " ends in "
                        + from
                        + " "
                        + from * GROWTH;
                return new Clue(
                    file, alias(fact), from >= START_BYTES ? null : () -> after((int) from));
              })
          .toList();
    }

    private List<Clue> after(int from) throws IOException {
      TextStart start = reader.apply(file);
      List<Clue> clues = new ArrayList<>();
      for (int end = from; end < from * GROWTH && end <= start.bytes().length; end++) {
        // A loaded file that had only a header is repeated by none.
        if (start.bytes()[end - 1] == '\n'
            && (!clues.isEmpty()
                || TextFile.isGzip(start.bytes())
                || !start.first(end).rows(columns).texts().isEmpty())) {
          int line = end;
          String cut = alias(sample(start, end) + " goes on after " + end);
          clues.add(copied(end, sample(start, end)));
          clues.add(new Clue(file, cut, () -> cutsOfLine(line, cut)));
        }
      }
      return clues;
    }

    /** The proofs of the files that end within the line at this offset. */
    private List<Clue> cutsOfLine(int line, String lead) throws IOException {
      TextStart start = reader.apply(file);
      List<Clue> proofs = new ArrayList<>();
      for (int end = line + 1; end <= start.bytes().length; end++) {
        if (start.bytes()[end - 1] == '\n') {
          return proofs;
        }
        proofs.add(copied(end, sample(start, end)));
      }
      return start.whole() ? proofs : List.of(Clue.proof(file, lead));
    }

    Clue copied(long length, String sample) {
      return Clue.proof(file, alias(length + " " + sample + " "));
    }

    private String alias(String fact) {
      return Alias.of(fact + columns.folderText());
    }
  }

  private static String sample(TextStart start, int length) {
    String first = Alias.digest(Arrays.copyOf(start.bytes(), Math.min(length, END_BYTES)));
    return length <= END_BYTES
        ? first
        : first + Alias.digest(Arrays.copyOfRange(start.bytes(), length - END_BYTES, length));
  }
}
