package dev.firth.importer;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Finds the new files that begin with the whole of a loaded one, as a log does that grew and was
 * then copied. A table holds only hashes, so the search narrows down the loaded file's length by
 * its {@link Prefixes aliases}, and then asks whether that much of the new file is a copy.
 */
final class GrownFiles {
  private static final int READS_AT_ONCE = 64;
  private static final int QUESTIONS_AT_ONCE = 40_000;

  private interface Step {
    List<Question> take() throws IOException;
  }

  private record Question(String alias, Step ifHad) {}

  private final Inputs inputs;
  private final Function<List<String>, Set<String>> table;
  private final Map<String, InputFile> foundByAlias = new ConcurrentHashMap<>();

  private GrownFiles(Inputs inputs, Function<List<String>, Set<String>> table) {
    this.inputs = inputs;
    this.table = table;
  }

  /**
   * For each loaded file that any of these begins with, gives one of them, cut to that length.
   *
   * @param table tells which of some aliases the table has had
   */
  static Set<InputFile> among(
      List<InputFile> files, Inputs inputs, Function<List<String>, Set<String>> table)
      throws IOException {
    GrownFiles search = new GrownFiles(inputs, table);
    search.follow(
        files.stream()
            .<Step>map(file -> () -> search.askSpans(file, Prefixes.Span.widest(file.size())))
            .toList());
    return Set.copyOf(search.foundByAlias.values());
  }

  private void follow(List<Step> steps) throws IOException {
    List<Question> questions = Collections.synchronizedList(new ArrayList<>());
    for (List<Step> some : steps.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
      Parallel.each(some, READS_AT_ONCE, step -> questions.addAll(step.take()));
      if (questions.size() >= QUESTIONS_AT_ONCE) {
        ask(questions);
        questions.clear();
      }
    }
    ask(questions);
  }

  private void ask(List<Question> questions) throws IOException {
    if (!questions.isEmpty()) {
      Set<String> had = table.apply(questions.stream().map(Question::alias).distinct().toList());
      follow(
          questions.stream()
              .filter(one -> had.contains(one.alias()))
              .map(Question::ifHad)
              .toList());
    }
  }

  private List<Question> askSpans(InputFile file, List<Prefixes.Span> spans) throws IOException {
    Prefixes prefixes = new Prefixes(file, inputs);
    List<Question> questions = new ArrayList<>();
    for (Prefixes.Span span : spans) {
      if (span.from() < file.size() && prefixes.canGrow()) {
        questions.add(
            new Question(
                prefixes.endingIn(span),
                () -> span.isNarrowest() ? askLines(file, span) : askSpans(file, span.parts())));
      }
    }
    return questions;
  }

  private List<Question> askLines(InputFile file, Prefixes.Span span) throws IOException {
    Prefixes prefixes = new Prefixes(file, inputs);
    List<Question> questions = new ArrayList<>();
    for (long end : prefixes.lineEnds(span)) {
      if (end < file.size()) {
        questions.add(askCopy(file, prefixes, end));
        questions.add(new Question(prefixes.unfinishedAfter(end), () -> askWithinLine(file, end)));
      }
    }
    return questions;
  }

  private List<Question> askWithinLine(InputFile file, long start) throws IOException {
    Prefixes prefixes = new Prefixes(file, inputs);
    Prefixes.Span reach = new Prefixes.Span(start + 1, start + Prefixes.END_BYTES);
    long end = prefixes.lineEnds(reach).stream().findFirst().orElse(reach.to());
    List<Question> questions = new ArrayList<>();
    for (long length = reach.from(); length < Math.min(end, file.size()); length++) {
      questions.add(askCopy(file, prefixes, length));
    }
    return questions;
  }

  private Question askCopy(InputFile file, Prefixes prefixes, long length) throws IOException {
    String alias = prefixes.copied(length);
    return new Question(
        alias,
        () -> {
          foundByAlias.putIfAbsent(alias, file.first(length));
          return List.of();
        });
  }
}
