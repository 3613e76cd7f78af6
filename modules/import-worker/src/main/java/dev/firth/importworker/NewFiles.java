package dev.firth.importworker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.firth.client.FirthClient;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.FileColumns.Folder;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds which of a job's files its table has not had by any path. */
record NewFiles(FirthClient client, Readers readers, Job job) {
  private record Likeness(List<String> alias, List<String> columns) {}

  private record Stamp(long size, long modifiedMs) {}

  /**
   * Only files with new names are read, so that a night does not read all the earlier ones. Each is
   * returned with the aliases that the table lacked, so the commit asks the same questions again.
   */
  List<InputFile> among(LoadedInputs had, Consumer<String> notes) throws IOException {
    Load load = job.load();
    requireSameFolders(had.loaded());
    List<Fingerprint> named = Fingerprint.of(had.onlyNew(load.skipChanged(), notes), readers);
    List<Fingerprint> seen = had(named, one -> one.moved(false));
    Set<Fingerprint> twins = twins(seen, had.loaded());
    Function<Fingerprint, List<String>> moved = one -> one.moved(twins.contains(one));
    if (!seen.isEmpty()) {
      ask(seen, moved).onlyNew(load.skipChanged(), notes);
    }
    Set<Fingerprint> known = seen.stream().filter(one -> !twins.contains(one)).collect(toSet());
    List<Fingerprint> fresh = named.stream().filter(one -> !known.contains(one)).toList();
    // The turns come first, so that a commit during the checks either shows in them or takes one.
    Map<String, String> turns = load.allowCopies() ? Map.of() : repeats().nextTurns(fresh);
    requireNoRepeats(fresh, had);
    if (load.allowCopies()) {
      return fresh.stream().map(one -> one.knownBy(moved.apply(one))).toList();
    }
    return fresh.stream()
        .map(
            one -> {
              List<String> own = new ArrayList<>(withContent(moved.apply(one), one));
              one.marks().stream().limit(1).map(turns::get).forEach(own::add);
              return one.knownBy(List.copyOf(own));
            })
        .toList();
  }

  /** For a job that loads all of its files or none. */
  List<InputFile> all(List<InputFile> files, boolean tableExists) throws IOException {
    List<Fingerprint> prints = Fingerprint.of(files, readers);
    if (job.load().mode() == Load.Mode.PLAIN && tableExists) {
      LoadedInputs had = new LoadedInputs(client, job.table(), files);
      had.requireAllNew();
      requireNoRepeats(prints, had);
    } else if (job.load().mode() == Load.Mode.PLAIN && !job.load().allowCopies()) {
      new Repeats(job.table(), readers, _ -> Set.of(), "--allow-copies").requireNone(prints);
    }
    boolean once = job.load().mode() == Load.Mode.PLAIN && !job.load().allowCopies();
    return prints.stream()
        .map(one -> one.knownBy(once ? withContent(one.moved(false), one) : one.moved(false)))
        .toList();
  }

  /** By this alias the commit finds a copy that was loaded after the plan. */
  private static List<String> withContent(List<String> aliases, Fingerprint file) {
    return Stream.concat(aliases.stream(), file.remembered().reversed().stream().limit(1)).toList();
  }

  private Repeats repeats() {
    return new Repeats(job.table(), readers, this::hadAliases, "--allow-copies");
  }

  private void requireNoRepeats(List<Fingerprint> fresh, LoadedInputs had) throws IOException {
    if (!fresh.isEmpty() && had.imports() > 0) {
      repeats().requireNoneOfOldRelease(fresh, job.load().allowCopies());
    }
    if (!job.load().allowCopies()) {
      repeats().requireNone(fresh);
      // Release 0.5.0 left nothing of the rows within gzip.
      List<InputFile> packed =
          fresh.stream().map(one -> new InputFile(one.file().uri() + ".gz", 0, 0, null)).toList();
      Set<String> present = uris(had.loaded());
      for (String uri : uris(new LoadedInputs(client, job.table(), packed).loaded())) {
        if (!present.contains(uri)) {
          throw repeats()
              .refusal(
                  "Table %s has had %s, and a new file may be that one unpacked"
                      .formatted(job.table(), uri));
        }
      }
    }
  }

  /** A link to a loaded file has other rows if its folders give them other values. */
  private void requireSameFolders(Set<InputFile> loaded) {
    Map<InputFile, String> folders = new HashMap<>();
    loaded.forEach(file -> folders.put(file, readers.columns(file).folderText()));
    folders.entrySet().removeIf(one -> one.getKey().resolved() == null || one.getValue().isEmpty());
    List<String> asked = new ArrayList<>();
    folders.forEach((file, own) -> asked.addAll(Fingerprint.linked(file, own, "")));
    Set<String> known = hadAliases(asked);
    folders.forEach(
        (file, own) -> {
          InputFile target = new InputFile(requireNonNull(file.resolved()), 0, 0, null);
          if (!known.containsAll(Fingerprint.linked(file, own))
              && (!own.contains(readers.columns(target).folderText())
                  || known.containsAll(Fingerprint.linked(file, "")))) {
            throw new FirthException(
                ErrorCode.CONFLICT,
                "%s is a link to a file that table %s has had under other folder values. Leave it out, or make it a copy"
                    .formatted(file.uri(), job.table()));
          }
        });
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
