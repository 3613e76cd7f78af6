package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.client.BulkImport;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Range;
import dev.firth.runtime.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The ranges of files that an import has given to each of its parts. */
final class PinnedFiles {
  private final List<List<Range>> parts;

  PinnedFiles(BulkImport bulk) {
    this(
        Arrays.stream(Json.MAPPER.convertValue(bulk.inputs(), Range[][].class))
            .map(List::of)
            .toList());
  }

  PinnedFiles(List<List<Range>> parts) {
    this.parts = parts;
  }

  static PinnedFiles whole(List<InputFile> files) {
    return new PinnedFiles(
        List.of(files.stream().map(file -> new Range(file, 0, file.size())).toList()));
  }

  /** By their URIs. */
  Map<String, InputFile> files() {
    return filesOf(IntStream.range(0, parts.size()));
  }

  /**
   * The first way in which the files differ from these, and the import cannot go on. A file may
   * have been mended if no part of it has been done.
   */
  Optional<String> difference(List<InputFile> files, Set<Integer> missing, boolean mayBeMore) {
    Map<String, InputFile> pinned = files();
    Map<String, InputFile> done =
        filesOf(IntStream.range(0, parts.size()).filter(part -> !missing.contains(part)));
    for (InputFile file : files) {
      InputFile then = pinned.remove(file.uri());
      if (then == null && !mayBeMore) {
        return Optional.of("Input " + file.uri() + " is new");
      } else if (then != null && !then.isStill(file) && done.containsKey(file.uri())) {
        return Optional.of("Input " + file.uri() + " has changed, and rows of it have been read");
      }
    }
    return pinned.keySet().stream().findFirst().map(uri -> "Input " + uri + " is gone");
  }

  /** The new versions of those that have changed. */
  List<InputFile> changed(List<InputFile> files) {
    Map<String, InputFile> pinned = files();
    return files.stream()
        .filter(file -> pinned.get(file.uri()) instanceof InputFile then && !then.isStill(file))
        .toList();
  }

  /** The same parts, with other versions of some files. A file's last range takes up any growth. */
  PinnedFiles with(List<InputFile> versions) {
    Map<String, InputFile> byUri =
        versions.stream().collect(Collectors.toMap(InputFile::uri, file -> file));
    Set<String> ended = new HashSet<>();
    List<List<Range>> moved = new ArrayList<>();
    for (List<Range> part : parts.reversed()) {
      List<Range> ranges = new ArrayList<>();
      for (Range range : part) {
        InputFile now = byUri.get(range.file().uri());
        ranges.add(now == null ? range : moved(range, now, ended.add(now.uri())));
      }
      moved.add(ranges);
    }
    return new PinnedFiles(moved.reversed());
  }

  /** As a plan's inputs, in text: as trees, a million files would take a gigabyte. */
  List<JsonNode> json() {
    return parts.stream()
        .map(part -> part.stream().map(PinnedFiles::sharingOnce).toList())
        .map(part -> new RawValue(new String(Json.write(part), UTF_8)))
        .<JsonNode>map(Json.MAPPER.getNodeFactory()::rawValueNode)
        .toList();
  }

  /** Only a file's first range needs the aliases that are merely remembered. */
  private static Range sharingOnce(Range range) {
    InputFile file = range.file();
    return range.start() == 0
        ? range
        : new Range(file.withAliases(file.aliases(), List.of()), range.start(), range.end());
  }

  private static Range moved(Range range, InputFile now, boolean last) {
    long end = last ? now.size() : Math.min(range.end(), now.size());
    return new Range(now, Math.min(range.start(), now.size()), end);
  }

  private Map<String, InputFile> filesOf(IntStream numbers) {
    Map<String, InputFile> files = new TreeMap<>();
    numbers.forEach(
        part -> parts.get(part).forEach(range -> files.put(range.file().uri(), range.file())));
    return files;
  }
}
