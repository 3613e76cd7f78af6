package dev.firth.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses which small files to merge. A file joins a merge only if that leaves it in a large file,
 * or in one {@value #GROWTH} times its size, or if its partition has settled. So a byte is
 * rewritten once in all but the quietest tables.
 */
final class Tiers {
  /** A file of this size is never rewritten. */
  static final long LARGE_BYTES = 4 << 20;

  /** A merge stops taking files at this weight. */
  static final long MERGE_BYTES = 16 << 20;

  static final int GROWTH = 8;

  /** What a column's footer entry takes in memory once parsed, which can outweigh its rows. */
  private static final int COLUMN_BYTES = 600;

  private static final int MERGE_FILES = 256;

  /** Files of one partition that should become one. */
  record Merge(List<SmallFile> files, long weight, boolean settled) {}

  private final int scale;
  private final long fileOverhead;
  private final long settledBeforeMs;

  Tiers(int columns, long settledBeforeMs, int scale) {
    this.scale = scale;
    this.fileOverhead = (long) columns * COLUMN_BYTES;
    this.settledBeforeMs = settledBeforeMs;
  }

  List<Merge> choose(List<SmallFile> files) {
    Map<List<Object>, List<SmallFile>> partitions = new LinkedHashMap<>();
    files.stream()
        .sorted(Comparator.comparing(SmallFile::uri))
        .forEach(
            file -> partitions.computeIfAbsent(file.partition(), _ -> new ArrayList<>()).add(file));
    List<Merge> merges = new ArrayList<>();
    partitions.values().forEach(oldestFirst -> choose(oldestFirst, merges));
    return merges;
  }

  private void choose(List<SmallFile> oldestFirst, List<Merge> merges) {
    boolean settled = oldestFirst.getLast().wallMs() < settledBeforeMs;
    List<SmallFile> rest = new ArrayList<>();
    long weight = 0;
    for (SmallFile file : oldestFirst) {
      rest.add(file);
      weight += weight(file);
      if (weight >= MERGE_BYTES || rest.size() == MERGE_FILES) {
        merges.add(new Merge(rest, weight, settled));
        rest = new ArrayList<>();
        weight = 0;
      }
    }
    // A settled partition is probably closed for good, but a table without any goes on growing.
    int worthSettling = oldestFirst.getFirst().live().file().partition().size() > 0 ? 2 : GROWTH;
    List<SmallFile> chosen = settled && rest.size() >= worthSettling ? rest : lowestTiers(rest);
    if (!chosen.isEmpty()) {
      merges.add(new Merge(chosen, chosen.stream().mapToLong(this::weight).sum(), settled));
    }
  }

  /** As many of the smallest files as make up {@value #GROWTH} times the largest of them. */
  private static List<SmallFile> lowestTiers(List<SmallFile> files) {
    List<SmallFile> bySize =
        files.stream().sorted(Comparator.comparingLong(SmallFile::bytes)).toList();
    int count = 0;
    long total = 0;
    for (int i = 0; i < bySize.size(); i++) {
      total += bySize.get(i).bytes();
      count = total >= GROWTH * bySize.get(i).bytes() ? i + 1 : count;
    }
    return bySize.subList(0, count);
  }

  private long weight(SmallFile file) {
    return file.bytes() * scale + fileOverhead;
  }
}
