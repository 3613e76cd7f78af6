package dev.firth.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.schema.NameSpellings;
import dev.firth.importer.text.FileColumns;
import dev.firth.importer.text.FileColumns.Folder;
import dev.firth.importer.text.ReadOptions;
import dev.firth.imports.loaded.SourceFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Lets a table know a file on a disk under another path. A move keeps its size and time, but two
 * logs may share those, so its first and last bytes are compared too. If its folders give columns
 * their values, a slash and a digest of those follow.
 */
final class FileSamples {
  private static final int END_BYTES = 4096;
  private static final int FILES_PER_TASK = 256;
  private static final int TASKS_AT_ONCE = 32;

  private FileSamples() {}

  /** The same files, where each that is on a disk and has any bytes has its sample. */
  static List<InputFile> addTo(List<InputFile> files, Inputs inputs) throws IOException {
    InputFile[] sampled = files.toArray(InputFile[]::new);
    Parallel.each(
        IntStream.iterate(0, first -> first < sampled.length, first -> first + FILES_PER_TASK)
            .boxed()
            .toList(),
        TASKS_AT_ONCE,
        first -> {
          for (int i = first; i < Math.min(sampled.length, first + FILES_PER_TASK); i++) {
            sampled[i] = addTo(sampled[i], inputs);
          }
        });
    return List.of(sampled);
  }

  /**
   * A file is sought by its bytes alone, since a move may change its folders. But if a loaded file
   * of its size and time is still there, under other values of the same columns, the two have other
   * rows, and it is sought only under its own folders.
   */
  static List<InputFile> toLookUp(
      List<InputFile> sampled, Set<InputFile> loaded, ReadOptions read) {
    Function<InputFile, List<Folder>> folders =
        file -> new FileColumns(file.uri(), read, NameSpellings.learning()).folders();
    Function<InputFile, Likeness> likeness =
        file ->
            new Likeness(
                file.size(),
                file.modifiedMs(),
                folders.apply(file).stream().map(Folder::name).toList());
    Set<Long> times = sampled.stream().map(InputFile::modifiedMs).collect(toSet());
    Map<Likeness, Set<List<Folder>>> values =
        loaded.stream()
            .filter(file -> times.contains(file.modifiedMs()))
            .collect(groupingBy(likeness, mapping(folders, toSet())));
    Predicate<InputFile> hasTwin =
        file ->
            values.getOrDefault(likeness.apply(file), Set.of()).stream()
                .anyMatch(other -> !other.equals(folders.apply(file)));
    return sampled.stream()
        .map(
            file ->
                file.sample() instanceof String sample && !hasTwin.test(file)
                    ? file.withSample(SourceFile.contentOf(sample))
                    : file)
        .toList();
  }

  private record Likeness(long size, long modifiedMs, List<String> columns) {}

  private static InputFile addTo(InputFile file, Inputs inputs) throws IOException {
    if (file.sample() != null || file.size() == 0 || Inputs.onStore(file.uri())) {
      return file;
    }
    CRC32C digest = new CRC32C();
    digest.update(inputs.read(file, 0, END_BYTES));
    if (file.size() > END_BYTES) {
      digest.update(inputs.read(file, file.size() - END_BYTES, END_BYTES));
    }
    String content = Long.toHexString(digest.getValue());
    List<MatchResult> folders = Inputs.COLUMN_FOLDER.matcher(file.uri()).results().toList();
    folders.forEach(folder -> digest.update(folder.group().getBytes(UTF_8)));
    return file.withSample(
        folders.isEmpty() ? content : content + "/" + Long.toHexString(digest.getValue()));
  }
}
