package dev.firth.importworker;

import static java.util.stream.Collectors.toSet;

import dev.firth.client.FirthClient;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.FileColumns.Folder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds which of a job's files its table has not had by any path. */
record NewFiles(FirthClient client, Readers readers, Job job) {
  /** How many {@link EarlierFiles} one plan teaches the table. Their aliases take about 1 MB. */
  private static final int TAUGHT_FILES = 2_000;

  private record Likeness(List<String> alias, List<String> columns) {}

  private record Stamp(long size, long modifiedMs) {}

  /**
   * Only files with new names are read, so that a night does not read all the earlier ones. Each is
   * returned with the aliases that the table lacked, so the commit asks the same questions again.
   */
  List<InputFile> among(LoadedInputs had, Consumer<String> notes) throws IOException {
    Load load = job.load();
    EarlierFiles earlier = new EarlierFiles(job.table(), readers, this::hadAliases);
    List<InputFile> unknown = earlier.among(List.copyOf(had.loaded()));
    earlier.requireSameFolders(unknown);
    List<Fingerprint> named = Fingerprint.of(had.onlyNew(load.skipChanged(), notes), readers);
    List<Fingerprint> seen = had(named, one -> one.moved(false));
    Set<Fingerprint> twins = twins(seen, had.loaded());
    Function<Fingerprint, List<String>> moved = one -> one.moved(twins.contains(one));
    if (!seen.isEmpty()) {
      ask(seen, moved).onlyNew(load.skipChanged(), notes);
    }
    Set<Fingerprint> known = seen.stream().filter(one -> !twins.contains(one)).collect(toSet());
    List<Fingerprint> fresh = named.stream().filter(one -> !known.contains(one)).toList();
    List<List<String>> lessons =
        earlier.aliasesOf(
            unknown.stream().filter(f -> !fresh.isEmpty() && !had.changed().contains(f)).toList());
    List<InputFile> files = new ArrayList<>(claiming(fresh, had, moved, lessons));
    if (!lessons.isEmpty()) {
      InputFile first = files.getFirst();
      Stream<String> taught = lessons.stream().limit(TAUGHT_FILES).flatMap(List::stream);
      files.set(
          0,
          first.withAliases(
              first.aliases(), Stream.concat(first.sharedAliases().stream(), taught).toList()));
    }
    return files;
  }

  /** For a job that loads all of its files or none. */
  List<InputFile> all(List<InputFile> files) throws IOException {
    List<Fingerprint> prints = Fingerprint.of(files, readers);
    if (job.load().mode() != Load.Mode.PLAIN) {
      return prints.stream().map(one -> one.knownBy(one.moved(false))).toList();
    }
    LoadedInputs had = new LoadedInputs(client, job.table(), files);
    had.requireAllNew();
    return claiming(prints, had, one -> one.moved(false), List.of());
  }

  /** Stops at a repeat, and gives each file the aliases by which its commit finds a later one. */
  private List<InputFile> claiming(
      List<Fingerprint> fresh,
      LoadedInputs had,
      Function<Fingerprint, List<String>> moved,
      List<List<String>> earlier)
      throws IOException {
    boolean once = !job.load().allowCopies();
    // The turns come first, so that a commit during the checks either shows in them or takes one.
    Map<String, String> turns = once ? repeats(Set.of()).nextTurns(fresh) : Map.of();
    Repeats repeats = repeats(earlier.stream().flatMap(List::stream).collect(toSet()));
    if (had.imports() > 0) {
      repeats.requireNoneOfOldRelease(fresh, !once);
    }
    if (once) {
      repeats.requireNone(fresh);
      requireNoneUnpacked(fresh, had, repeats);
    }
    return fresh.stream()
        .map(
            one ->
                one.knownBy(
                    Stream.concat(
                            moved.apply(one).stream(), once ? one.claimed(turns) : Stream.of())
                        .toList()))
        .toList();
  }

  /** It counts these aliases as the table's too. */
  private Repeats repeats(Set<String> also) {
    Function<List<String>, Set<String>> had =
        asked ->
            Stream.concat(hadAliases(asked).stream(), asked.stream().filter(also::contains))
                .collect(toSet());
    return new Repeats(job.table(), readers, had, "--allow-copies");
  }

  /** Release 0.5.0 left nothing of the rows within gzip, so one that has gone has only its name. */
  private void requireNoneUnpacked(List<Fingerprint> fresh, LoadedInputs had, Repeats repeats) {
    List<InputFile> packed =
        fresh.stream().map(one -> new InputFile(one.file().uri() + ".gz", 0, 0, null)).toList();
    List<InputFile> loaded = List.copyOf(new LoadedInputs(client, job.table(), packed).loaded());
    Set<String> present = uris(had.loaded());
    for (InputFile file : new EarlierFiles(job.table(), readers, this::hadAliases).among(loaded)) {
      if (!present.contains(file.uri())) {
        throw repeats.refusal(
            "Table %s has had %s, and a new file may be that one unpacked"
                .formatted(job.table(), file.uri()));
      }
    }
  }

  private LoadedInputs ask(List<Fingerprint> files, Function<Fingerprint, List<String>> aliases) {
    return new LoadedInputs(
        client,
        job.table(),
        files.stream()
            .map(one -> one.file().withAliases(aliases.apply(one), List.of()))
            .filter(file -> !file.aliases().isEmpty())
            .toList());
  }

  private List<Fingerprint> had(
      List<Fingerprint> files, Function<Fingerprint, List<String>> aliases) {
    Set<String> uris = files.isEmpty() ? Set.of() : uris(ask(files, aliases).loaded());
    return files.stream().filter(one -> uris.contains(one.file().uri())).toList();
  }

  /**
   * Of files that have the bytes and the time of a loaded one, those that were not moved. That
   * shows if the loaded one is still there, under other values of the same columns.
   */
  private Set<Fingerprint> twins(List<Fingerprint> seen, Set<InputFile> loaded) throws IOException {
    Set<Fingerprint> sameFolders = Set.copyOf(had(seen, one -> one.moved(true)));
    List<Fingerprint> others = seen.stream().filter(one -> !sameFolders.contains(one)).toList();
    Set<Stamp> stamps = others.stream().map(one -> stamp(one.file())).collect(toSet());
    List<InputFile> alike = loaded.stream().filter(file -> stamps.contains(stamp(file))).toList();
    Set<Likeness> present =
        Stream.concat(sameFolders.stream(), Fingerprint.of(alike, readers).stream())
            .map(this::likeness)
            .filter(likeness -> !likeness.columns().isEmpty())
            .collect(toSet());
    return others.stream().filter(one -> present.contains(likeness(one))).collect(toSet());
  }

  private static Set<String> uris(Set<InputFile> files) {
    return files.stream().map(InputFile::uri).collect(toSet());
  }

  private static Stamp stamp(InputFile file) {
    return new Stamp(file.size(), file.modifiedMs());
  }

  private Likeness likeness(Fingerprint one) {
    FileColumns columns = readers.columns(one.file());
    return new Likeness(one.moved(false), columns.folders().stream().map(Folder::name).toList());
  }

  /** It asks under a path that no file has, so that only the aliases count. */
  private Set<String> hadAliases(List<String> wanted) {
    if (wanted.isEmpty()) {
      return Set.of();
    }
    InputFile nameless = new InputFile("/", 0, 0, null);
    List<String> aliases = wanted.stream().distinct().toList();
    List<InputFile> asked =
        aliases.stream().map(alias -> nameless.withAliases(List.of(alias), List.of())).toList();
    return client.loadedFiles(job.table(), asked).loaded().stream()
        .map(aliases::get)
        .collect(toSet());
  }
}
