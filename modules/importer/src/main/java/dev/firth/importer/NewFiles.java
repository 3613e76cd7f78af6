package dev.firth.importer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import dev.firth.client.FirthClient;
import dev.firth.importer.input.BadRows;
import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.schema.NameSpellings;
import dev.firth.importer.text.FileColumns;
import dev.firth.importer.text.FileColumns.Folder;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** Picks the files of a job with {@code --new-files} that its table has not had by any path. */
record NewFiles(FirthClient client, Inputs inputs, Job job) {
  private static final int READS_AT_ONCE = 16;

  private record Likeness(List<String> alias, List<String> columns) {}

  private record Stamp(long size, long modifiedMs) {}

  /**
   * Only files with new names are sampled, so that a night does not read all the earlier ones. Each
   * is returned with the aliases that the table lacked, so the commit asks the same questions
   * again.
   */
  List<InputFile> among(LoadedInputs had, Consumer<String> notes) throws IOException {
    Load load = job.load();
    List<FileSample> named = FileSample.of(had.onlyNew(load.skipChanged(), notes), inputs);
    List<FileSample> seen = had(named, one -> one.moved(false));
    Set<FileSample> twins = twins(seen, had.loaded());
    Function<FileSample, List<String>> moved = one -> one.moved(twins.contains(one));
    if (!seen.isEmpty()) {
      ask(seen, moved).onlyNew(load.skipChanged(), notes);
    }
    Set<FileSample> known = seen.stream().filter(one -> !twins.contains(one)).collect(toSet());
    List<FileSample> fresh = named.stream().filter(one -> !known.contains(one)).toList();
    if (load.allowCopies()) {
      return fresh.stream().map(one -> one.knownBy(moved.apply(one))).toList();
    }

    Set<InputFile> copies = ask(fresh, FileSample::origins).changed();
    Set<InputFile> repeated = withRows(copies, fresh);
    if (!repeated.isEmpty()) {
      throw mayBeCopies(
          "%d file(s) look like copies of files whose rows table %s has had: %s"
              .formatted(repeated.size(), job.table(), LoadedInputs.some(repeated)));
    }
    requireNoCopiesAmong(fresh);
    if (had.imports() > 0) {
      requireNoneGrown(fresh);
    }
    Set<String> rowless = uris(copies);
    return fresh.stream()
        .map(
            one ->
                one.knownBy(
                    rowless.contains(one.file().uri())
                        ? moved.apply(one)
                        : Stream.concat(moved.apply(one).stream(), one.origins().stream())
                            .toList()))
        .toList();
  }

  private LoadedInputs ask(List<FileSample> samples, Function<FileSample, List<String>> aliases) {
    return new LoadedInputs(
        client,
        job.table(),
        samples.stream()
            .map(one -> one.file().withAliases(aliases.apply(one), List.of()))
            .filter(file -> !file.aliases().isEmpty())
            .toList());
  }

  private List<FileSample> had(
      List<FileSample> samples, Function<FileSample, List<String>> aliases) {
    Set<String> uris = samples.isEmpty() ? Set.of() : uris(ask(samples, aliases).loaded());
    return samples.stream().filter(one -> uris.contains(one.file().uri())).toList();
  }

  /**
   * Of files that have the bytes and the time of a loaded one, those that were not moved. That
   * shows if the loaded one is still there, under other values of the same columns.
   */
  private Set<FileSample> twins(List<FileSample> seen, Set<InputFile> loaded) throws IOException {
    Set<FileSample> sameFolders = Set.copyOf(had(seen, one -> one.moved(true)));
    List<FileSample> others = seen.stream().filter(one -> !sameFolders.contains(one)).toList();
    Set<Stamp> stamps = others.stream().map(one -> stamp(one.file())).collect(toSet());
    List<InputFile> alike = loaded.stream().filter(file -> stamps.contains(stamp(file))).toList();
    Set<Likeness> present =
        Stream.concat(sameFolders.stream(), FileSample.of(alike, inputs).stream())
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

  private Likeness likeness(FileSample sample) {
    FileColumns columns =
        new FileColumns(sample.file().uri(), job.read(), NameSpellings.learning());
    return new Likeness(sample.moved(false), columns.folders().stream().map(Folder::name).toList());
  }

  private void requireNoCopiesAmong(List<FileSample> fresh) throws IOException {
    Map<String, InputFile> firstByAlias = new HashMap<>();
    Map<InputFile, InputFile> originals = new LinkedHashMap<>();
    for (FileSample one : fresh) {
      for (String alias : one.copied(true)) {
        if (firstByAlias.putIfAbsent(alias, one.file()) instanceof InputFile first) {
          originals.put(one.file(), first);
        }
      }
    }
    Set<InputFile> copies = withRows(originals.keySet(), fresh);
    if (!copies.isEmpty()) {
      InputFile copy = copies.iterator().next();
      throw mayBeCopies(
          "%d new file(s) look like copies of other new ones, such as %s and %s"
              .formatted(copies.size(), requireNonNull(originals.get(copy)).uri(), copy.uri()));
    }
  }

  private void requireNoneGrown(List<FileSample> fresh) throws IOException {
    List<InputFile> files = fresh.stream().map(FileSample::file).toList();
    Set<InputFile> starts = withRows(GrownFiles.among(files, inputs, this::hadAliases), fresh);
    if (!starts.isEmpty()) {
      InputFile start = starts.iterator().next();
      throw new FirthException(
          ErrorCode.CONFLICT,
          "The first %d bytes of %s look like a file whose rows table %s has had, as in a log that grew and was copied. If so, put a file with only the later rows in its place. If all its rows are new, give --allow-copies"
              .formatted(start.size(), start.uri(), job.table()));
    }
  }

  /** It asks under a path that no file has, so that only the aliases count. */
  private Set<String> hadAliases(List<String> aliases) {
    InputFile nameless = new InputFile("/", 0, 0, null);
    List<InputFile> asked =
        aliases.stream().map(alias -> nameless.withAliases(List.of(alias), List.of())).toList();
    return client.loadedFiles(job.table(), asked).loaded().stream()
        .map(aliases::get)
        .collect(toSet());
  }

  /**
   * Nothing tells a copy from a new export of equal rows, so neither is loaded or left out unasked.
   */
  private static FirthException mayBeCopies(String finding) {
    return new FirthException(
        ErrorCode.CONFLICT,
        finding
            + ". If they are, move the copies out of the job's inputs. If their rows are new, give --allow-copies");
  }

  /** A copy without rows, as on a quiet day, makes no difference. */
  private Set<InputFile> withRows(Set<InputFile> copies, List<FileSample> fresh)
      throws IOException {
    if (copies.isEmpty()) {
      return Set.of();
    }
    Schema schema = schemaFor(fresh);
    Readers readers = new Readers(inputs, job.read(), _ -> {});
    Set<InputFile> filled = new ConcurrentSkipListSet<>(Comparator.comparing(InputFile::uri));
    Parallel.each(
        List.copyOf(copies),
        READS_AT_ONCE,
        file -> {
          if (readers.hasRows(file, schema)) {
            filled.add(file);
          }
        });
    return filled;
  }

  /** The table's schema, or the one that this job would make it with. */
  private Schema schemaFor(List<FileSample> fresh) throws IOException {
    Optional<String> existing = Planner.unlessMissing(() -> client.catalog().schema(job.table()));
    if (existing.isPresent()) {
      return SchemaParser.fromJson(existing.get());
    }
    Readers readers =
        new Readers(inputs, job.read(), _ -> {})
            .settingAside(new BadRows(requireNonNullElse(job.maxBadRows(), 0L)));
    return Planner.newSchema(job, fresh.stream().map(FileSample::file).toList(), readers);
  }
}
