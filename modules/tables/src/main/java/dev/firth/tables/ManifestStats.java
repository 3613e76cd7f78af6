package dev.firth.tables;

import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What upkeep needs to know of a manifest's live files in order to skip it. A manifest never
 * changes, so neither does this.
 *
 * @param ranges every live file's URI lies in one of these
 * @param inherited whether every entry is a new file that takes its snapshot's ID from the manifest
 *     list, so that any snapshot can list the manifest as its own append
 * @param smallestBytes the size of the smallest file that compaction could take
 * @param retentionColumn that column's ID when the manifest was read, or null if there was none
 * @param oldestMs retention has nothing to do before its limit passes this time. It is the lowest
 *     {@link MaxAge#dueMs} of any file.
 */
public record ManifestStats(
    List<Range> ranges,
    boolean inherited,
    long smallestBytes,
    @Nullable Integer retentionColumn,
    long oldestMs) {
  /**
   * A manifest can have millions of files, so their ranges are joined whenever there are so many.
   */
  private static final int RANGES_IN_MEMORY = 32_768;

  /** Enough to keep apart a table's folders, or a few late files from the rest. */
  private static final int RANGES = 4;

  /** Both ends are included. */
  public record Range(String first, String last) {}

  /**
   * Reads a manifest.
   *
   * @param dataPrefix the URI under which nodes write the table's files
   * @param live gets the URI of each live file
   */
  public static ManifestStats of(
      byte[] file, String dataPrefix, @Nullable MaxAge age, long nowMs, Consumer<String> live) {
    var scan =
        new Consumer<EntryFormat.Brief>() {
          List<Range> ranges = new ArrayList<>();
          boolean inherited = true;
          long smallestBytes = Long.MAX_VALUE;
          long oldestMs = Long.MAX_VALUE;

          @Override
          public void accept(EntryFormat.Brief entry) {
            inherited &= entry.status() == EntryFormat.Status.ADDED && !entry.namesSnapshot();
            if (entry.status() == EntryFormat.Status.DELETED) {
              return;
            }
            live.accept(entry.uri());
            ranges.add(new Range(entry.uri(), entry.uri()));
            if (ranges.size() == RANGES_IN_MEMORY) {
              ranges = join(ranges);
            }
            Optional<DataKey> key = DataKey.parse(dataPrefix, entry.uri());
            if (entry.bytes() < smallestBytes && key.filter(one -> !one.full()).isPresent()) {
              smallestBytes = entry.bytes();
            }
            if (age != null) {
              long newestMs = age.newestMs(entry.upperBounds(), entry.nullCounts());
              long dueMs = age.dueMs(age.boundMs(entry.lowerBounds()), newestMs, key, nowMs);
              oldestMs = Math.min(oldestMs, dueMs);
            }
          }
        };
    EntryFormat.readBriefs(file, age != null, scan);
    Integer column = age == null ? null : age.column().fieldId();
    return new ManifestStats(
        join(scan.ranges), scan.inherited, scan.smallestBytes, column, scan.oldestMs);
  }

  /** False only if none of the files is live in the manifest. */
  public boolean mayHoldAny(NavigableSet<String> uris) {
    return ranges.stream()
        .anyMatch(r -> uris.ceiling(r.first) instanceof String uri && uri.compareTo(r.last) <= 0);
  }

  /** Cuts between the neighbours that have least in common. Nodes' names start with the time. */
  private static List<Range> join(List<Range> any) {
    any.sort(Comparator.comparing(Range::first));
    List<Range> sorted = new ArrayList<>();
    for (Range next : any) {
      if (sorted.isEmpty() || next.first.compareTo(sorted.getLast().last) > 0) {
        sorted.add(next);
      } else if (next.last.compareTo(sorted.getLast().last) > 0) {
        sorted.add(new Range(sorted.removeLast().first, next.last));
      }
    }
    if (sorted.isEmpty()) {
      return sorted;
    }
    int[] common = new int[sorted.size()];
    for (int i = 1; i < common.length; i++) {
      common[i] = commonPrefix(sorted.get(i - 1).last, sorted.get(i).first);
    }
    List<Integer> cuts =
        IntStream.range(1, common.length)
            .boxed()
            .sorted(Comparator.comparingInt(i -> common[i]))
            .limit(RANGES - 1)
            .sorted()
            .toList();
    List<Range> ranges = new ArrayList<>();
    int start = 0;
    for (int cut : cuts) {
      ranges.add(new Range(sorted.get(start).first, sorted.get(cut - 1).last));
      start = cut;
    }
    ranges.add(new Range(sorted.get(start).first, sorted.getLast().last));
    return ranges;
  }

  private static int commonPrefix(String a, String b) {
    int length = 0;
    while (length < a.length() && length < b.length() && a.charAt(length) == b.charAt(length)) {
      length++;
    }
    return length;
  }
}
