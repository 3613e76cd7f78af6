package dev.firth.importworker;

import static java.util.Objects.requireNonNull;

import dev.firth.importworker.input.InputFile;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stops an import or a write at a new file that may repeat the rows of another. Nothing tells a
 * copy from a new export of equal rows, so such a file is neither loaded nor left out unasked.
 *
 * @param had tells which of some aliases the table has had, by any command
 * @param option the one with which the command takes such files
 */
record Repeats(
    String table, Readers readers, Function<List<String>, Set<String>> had, String option) {
  private static final int FILES_AT_ONCE = 4_000;

  /** A lead can have thousands of proofs, and each question reads all that the table remembers. */
  private static final int CLUES_AT_ONCE = 40_000;

  private static final int LEADS_AT_ONCE = 32;

  /** A first row's turn is found in five questions, one for each digit of this base. */
  private static final int TURN_BASE = 32;

  private static final int TOP_TURN_DIGIT = 1 << 20;

  /**
   * Stops at a new file that starts with the rows of another, or may have only the first of one.
   */
  void requireNone(List<Fingerprint> fresh) throws IOException {
    requireNoneLoaded(cluesOf(fresh));
    Siblings siblings = new Siblings(fresh);
    if (find(cluesOf(fresh), some -> some.stream().filter(siblings::isOfOther).toList())
            .orElse(null)
        instanceof Clue proof) {
      List<String> pair =
          Stream.of(siblings.other(proof), proof.file()).map(InputFile::uri).sorted().toList();
      throw refusal(
          "Some new files look like copies of other new ones, or start with their rows, such as %s and %s"
              .formatted(pair.getFirst(), pair.getLast()));
    }
    requireNoneShorter(fresh);
  }

  /**
   * A short text whose last mark the table knows may be an older copy of a loaded one. A loaded
   * file that differs after the mark settles nothing, since another that passed it may have gone.
   */
  private void requireNoneShorter(List<Fingerprint> fresh) {
    Set<String> passed =
        had.apply(fresh.stream().flatMap(one -> one.lastMarks().stream()).toList());
    for (Fingerprint one : fresh) {
      if (one.lastMarks().stream().anyMatch(passed::contains)) {
        throw refusal(
            "%s may be an older copy of a file that table %s has had. That one begins with at least half of its rows, and the rest cannot be compared"
                .formatted(one.file().uri(), table));
      }
    }
  }

  /**
   * For each text's first row, an alias that the table lacks, and that any rival which asks before
   * this job has taken it gets too. So of two that race with a log and its grown copy, one is
   * refused. The aliases of a row are numbered turns, of which the first is the row's own mark.
   */
  Map<String, String> nextTurns(List<Fingerprint> fresh) {
    List<String> rows = fresh.stream().flatMap(one -> one.marks().stream().limit(1)).toList();
    Set<String> usual = had.apply(rows);
    Map<String, Integer> taken = new HashMap<>();
    rows.stream().filter(usual::contains).forEach(row -> taken.put(row, 0));
    for (int digit = TOP_TURN_DIGIT; digit > 0 && !taken.isEmpty(); digit /= TURN_BASE) {
      int step = digit;
      BiFunction<String, Integer, Stream<String>> later =
          (row, last) -> IntStream.range(1, TURN_BASE).mapToObj(n -> turn(row, last + n * step));
      Set<String> known =
          had.apply(
              taken.entrySet().stream()
                  .flatMap(one -> later.apply(one.getKey(), one.getValue()))
                  .toList());
      taken.replaceAll(
          (row, last) ->
              last + step * (int) later.apply(row, last).takeWhile(known::contains).count());
    }
    Map<String, String> turns = new HashMap<>();
    rows.forEach(row -> turns.put(row, turn(row, taken.getOrDefault(row, -1) + 1)));
    return turns;
  }

  private static String turn(String row, int number) {
    return number == 0 ? row : Alias.of(row + " turn " + number);
  }

  /** For tables that release 0.5.0 has loaded files into. */
  void requireNoneOfOldRelease(List<Fingerprint> fresh, boolean allowCopies) throws IOException {
    List<InputFile> filled =
        fresh.stream().filter(one -> !one.remembered().isEmpty()).map(Fingerprint::file).toList();
    for (List<InputFile> files : batches(filled, FILES_AT_ONCE)) {
      List<OldFingerprint> old =
          Parallel.map(files, Fingerprint.READS_AT_ONCE, file -> OldFingerprint.of(file, readers));
      Set<String> moved = had.apply(old.stream().map(OldFingerprint::moved).toList());
      for (OldFingerprint one : old) {
        if (moved.contains(one.moved())) {
          throw new FirthException(
              ErrorCode.CONFLICT,
              "%s has the size, the time and the first and last bytes of a file that release 0.5.0 loaded into table %s. If it is that file, leave it out with --exclude. If its rows are new, first import it with --append"
                  .formatted(one.file().uri(), table));
        }
      }
      if (!allowCopies) {
        requireNoneLoaded(old.stream().flatMap(one -> one.clues().stream()).toList());
      }
    }
  }

  private void requireNoneLoaded(List<Clue> clues) throws IOException {
    UnaryOperator<List<Clue>> known =
        some -> {
          Set<String> found = had.apply(some.stream().map(Clue::alias).toList());
          return some.stream().filter(one -> found.contains(one.alias())).toList();
        };
    if (find(clues, known).orElse(null) instanceof Clue proof) {
      throw refusal(
          "%s looks like a copy of a file that table %s has had, or starts with the rows of one"
              .formatted(proof.file().uri(), table));
    }
  }

  private static List<Clue> cluesOf(List<Fingerprint> files) {
    return files.stream().flatMap(one -> one.clues().stream()).toList();
  }

  /** Follows those clues that are known, until one proves a repeat. */
  private static Optional<Clue> find(List<Clue> clues, UnaryOperator<List<Clue>> known)
      throws IOException {
    for (List<Clue> some : batches(clues, 2 * CLUES_AT_ONCE)) {
      List<Clue> hits = known.apply(some);
      Optional<Clue> proof = hits.stream().filter(one -> one.closer() == null).findFirst();
      Iterator<List<Clue>> leads = batches(hits, LEADS_AT_ONCE).iterator();
      while (proof.isEmpty() && leads.hasNext()) {
        List<Clue> closer = new ArrayList<>();
        while (leads.hasNext() && closer.size() < CLUES_AT_ONCE) {
          Parallel.map(leads.next(), LEADS_AT_ONCE, lead -> requireNonNull(lead.closer()).get())
              .forEach(closer::addAll);
        }
        proof = find(closer, known);
      }
      if (proof.isPresent()) {
        return proof;
      }
    }
    return Optional.empty();
  }

  private static <T> List<List<T>> batches(List<T> items, int size) {
    return items.stream().gather(Gatherers.<T>windowFixed(size)).toList();
  }

  FirthException refusal(String finding) {
    return new FirthException(
        ErrorCode.CONFLICT,
        finding
            + ". Move a copy out of the job's inputs. In the place of a log that has grown, put a file with only the later rows. If all the rows are new, give "
            + option);
  }

  /** What the job's own new files are to leave. Two files for an alias always include another. */
  private static final class Siblings {
    private final Map<String, InputFile> first = new HashMap<>();
    private final Map<String, InputFile> second = new HashMap<>();

    Siblings(List<Fingerprint> files) {
      Set<String> proofs = new HashSet<>();
      cluesOf(files).stream()
          .filter(one -> one.closer() == null)
          .forEach(one -> proofs.add(one.alias()));
      for (Fingerprint one : files) {
        Stream.concat(one.remembered().stream(), one.marks().stream().filter(proofs::contains))
            .forEach(
                alias ->
                    (first.containsKey(alias) ? second : first).putIfAbsent(alias, one.file()));
      }
    }

    boolean isOfOther(Clue clue) {
      return first.containsKey(clue.alias()) && !other(clue).equals(clue.file());
    }

    /** The clue's own file if that is the only one. */
    InputFile other(Clue clue) {
      return (clue.file().equals(first.get(clue.alias())) ? second : first)
          .getOrDefault(clue.alias(), clue.file());
    }
  }
}
