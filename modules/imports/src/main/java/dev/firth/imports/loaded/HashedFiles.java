package dev.firth.imports.loaded;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A list of files without their names, so that a million take under 30 MB. It is immutable. */
public final class HashedFiles {
  public static final HashedFiles NONE = new HashedFiles(List.of());

  /** How many ranges stand for the names of files that are hashed together. */
  private static final int RANGES = 64;

  private record Range(String first, String last) {}

  private record Batch(List<FileHash> hashes, List<Range> names) {}

  private final List<Batch> batches;

  private HashedFiles(List<Batch> batches) {
    this.batches = batches;
  }

  /** With many files, call it off the loop. */
  public static HashedFiles of(List<SourceFile> files) {
    if (files.isEmpty()) {
      return NONE;
    }
    List<Range> names =
        FileHash.isPseudonym(files.getFirst().name())
            ? List.of(new Range(Run.LEAST, Run.GREATEST))
            : files.stream()
                .map(SourceFile::name)
                .sorted()
                .gather(Gatherers.windowFixed(Math.ceilDiv(files.size(), RANGES)))
                .map(some -> new Range(some.getFirst(), some.getLast()))
                .toList();
    return new HashedFiles(List.of(new Batch(files.stream().map(FileHash::of).toList(), names)));
  }

  public HashedFiles followedBy(HashedFiles more) {
    return new HashedFiles(Stream.concat(batches.stream(), more.batches.stream()).toList());
  }

  public int size() {
    return batches.stream().mapToInt(batch -> batch.hashes().size()).sum();
  }

  public boolean isEmpty() {
    return batches.isEmpty();
  }

  List<FileHash> hashes() {
    return batches.stream().flatMap(batch -> batch.hashes().stream()).toList();
  }

  /** Some of the names, among them the least and the greatest. */
  Stream<String> bounds() {
    return ranges().flatMap(range -> Stream.of(range.first(), range.last()));
  }

  /** False only if no name lies between the least and the greatest of a run's. */
  boolean mayMeet(Run run) {
    return ranges()
        .anyMatch(
            range ->
                range.first().compareTo(run.last()) <= 0
                    && range.last().compareTo(run.first()) >= 0);
  }

  private Stream<Range> ranges() {
    return batches.stream().flatMap(batch -> batch.names().stream());
  }
}
