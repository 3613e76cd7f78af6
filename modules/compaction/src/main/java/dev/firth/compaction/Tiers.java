package dev.firth.compaction;

import dev.firth.tables.rules.UpkeepRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses which small files to merge. A file joins a merge only if that leaves it in a large file,
 * or in a small one {@value #GROWTH} times its size, or if its partition has settled. So a byte of
 * a busy table is rewritten once, and one of a quieter table twice or a few times.
 */
public final class Tiers {
  /** A merge stops taking files at this size. */
  public static final long LARGE_BYTES = 128 << 20;

  public static final int GROWTH = 8;

  /** What a column's footer entry takes in memory once parsed, which can outweigh its rows. */
  private static final int COLUMN_BYTES = 600;

  private static final int MERGE_FILES = 256;
  private static final long MERGE_FOOTER_BYTES = 16 << 20;

  /**
   * Files of one partition that should become one.
   *
   * @param weight about what they take in memory
   * @param due whether waiting would not make the merge any larger
   */
  record Merge(List<SmallFile> files, long weight, boolean due) {}

  private final int scale;
  private final long fileOverhead;
  private final long mostFiles;
  private final long smallBytes;
  private final int enoughFiles;
  private final long settledBeforeMs;

  Tiers(int columns, UpkeepRules rules, long settledBeforeMs, int scale) {
    this.scale = scale;
    this.fileOverhead = (long) columns * COLUMN_BYTES;
    this.mostFiles = Math.clamp(MERGE_FOOTER_BYTES / fileOverhead, GROWTH, MERGE_FILES);
    this.smallBytes = rules.smallBytes();
    this.enoughFiles = rules.enoughFiles();
    this.settledBeforeMs = settledBeforeMs;
  }

  List<Merge> choose(List<SmallFile> files, AgeWindows windows) {
    record Group(List<Object> partition, long window) {}
    Map<Group, List<SmallFile>> groups = new LinkedHashMap<>();
    files.stream()
        .sorted(Comparator.comparing(SmallFile::uri))
        .forEach(
            file ->
                groups
                    .computeIfAbsent(
                        new Group(file.partition(), windows.windowOf(file)), _ -> new ArrayList<>())
                    .add(file));
    List<Merge> merges = new ArrayList<>();
    groups.values().forEach(oldestFirst -> choose(oldestFirst, merges));
    return merges;
  }

  /**
   * How many more files, if they are like the newest, make a large one. Looking any sooner at a
   * table of large flushes would find nothing due, and any later would leave more of them waiting.
   */
  long filesToLarge(List<SmallFile> files) {
    return files.stream()
        .max(Comparator.comparing(SmallFile::uri))
        .map(newest -> Math.ceilDiv(LARGE_BYTES, Math.max(1, bytes(newest))))
        .orElse(Long.MAX_VALUE);
  }

  private void choose(List<SmallFile> oldestFirst, List<Merge> merges) {
    boolean settled = oldestFirst.getLast().wallMs() < settledBeforeMs;
    List<SmallFile> rest = new ArrayList<>();
    long bytes = 0;
    long largest = 0;
    for (SmallFile file : oldestFirst) {
      rest.add(file);
      bytes += bytes(file);
      largest = Math.max(largest, bytes(file));
      boolean enough =
          rest.size() >= enoughFiles && bytes >= Math.max(smallBytes, GROWTH * largest);
      if (enough || bytes >= LARGE_BYTES || rest.size() == mostFiles) {
        boolean due = settled || enough || bytes >= LARGE_BYTES / 2;
        List<SmallFile> lowest = due || bytes < smallBytes ? rest : lowestTiers(rest);
        merges.add(merge(lowest.isEmpty() ? rest : lowest, due));
        rest = new ArrayList<>();
        bytes = 0;
        largest = 0;
      }
    }
    // A settled partition is probably closed for good, but a table without any goes on growing.
    boolean partitioned = oldestFirst.getFirst().live().file().partition().size() > 0;
    int worthSettling = partitioned || bytes >= smallBytes ? 2 : GROWTH;
    List<SmallFile> chosen = settled && rest.size() >= worthSettling ? rest : lowestTiers(rest);
    if (!chosen.isEmpty()) {
      merges.add(merge(chosen, settled));
    }
  }

  /**
   * As many of the smallest files as make up {@value #GROWTH} times the largest of them, and a file
   * that is still small. One that is not would never become large.
   */
  private List<SmallFile> lowestTiers(List<SmallFile> files) {
    List<SmallFile> bySize =
        files.stream().sorted(Comparator.comparingLong(SmallFile::bytes)).toList();
    int count = 0;
    long total = 0;
    for (int i = 0; i < bySize.size(); i++) {
      total += bytes(bySize.get(i));
      count = total >= GROWTH * bytes(bySize.get(i)) && total < smallBytes ? i + 1 : count;
    }
    return bySize.subList(0, count);
  }

  private Merge merge(List<SmallFile> files, boolean due) {
    return new Merge(files, files.stream().mapToLong(f -> bytes(f) + fileOverhead).sum(), due);
  }

  private long bytes(SmallFile file) {
    return file.bytes() * scale;
  }
}
