package dev.firth.rows;

import dev.firth.parquet.GroupSize;
import dev.firth.parquet.ParquetFile;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.Prefetch;
import dev.firth.rows.PartitionIndex.Group;
import dev.firth.rows.PartitionIndex.Run;
import java.util.Iterator;
import java.util.List;

/** Gives one partition's logged rows to one file after another, in order of key. For one thread. */
final class SortedRuns {
  private static final int ROW_HEAD_BYTES = 128;
  private static final int FETCHED_RUN_BYTES = 8 << 10;

  /** A merge takes some memory for each row of a group, however short the rows are. */
  private static final int MOST_GROUP_ROWS = 1 << 20;

  /** Why {@link #fill} has stopped. */
  enum End {
    NO_MORE_ROWS,
    FILE_IS_FULL,
    /** A share that was placed by its first key has another, so the file is of no use. */
    MIXED_KEYS
  }

  private final int keyFieldId;
  private final List<LoggedRows> shares;
  private final PartitionFinder finder;
  private final boolean byFirstKey;
  private final Iterator<Run> runs;
  private final Iterator<Run> ahead;
  private int taken;

  /** What the last section had no room for. */
  private Run left = new Run(0, 0, 0, 0);

  private KeyRuns section;
  private KeyRuns.Keyed[] sorted = {};
  private int position;

  /** With {@code byFirstKey}, a short share is taken to have one key. */
  SortedRuns(
      int keyFieldId,
      List<LoggedRows> shares,
      Group group,
      PartitionFinder finder,
      boolean byFirstKey) {
    this.keyFieldId = keyFieldId;
    this.shares = shares;
    this.finder = finder;
    this.byFirstKey = byFirstKey;
    this.runs = group.iterator();
    this.ahead = group.iterator();
    this.section = new KeyRuns(keyFieldId);
  }

  /** Adds the next rows, of which there must be some, to an empty file of such a row. */
  End fill(ParquetFile file, Field row) {
    while (position < sorted.length || sortNextSection()) {
      End end = addSection(file, GroupSize.ofFlush(section.bytes(), row));
      if (end != End.NO_MORE_ROWS) {
        return end;
      }
    }
    return End.NO_MORE_ROWS;
  }

  private boolean sortNextSection() {
    if (left.rowCount() == 0 && !runs.hasNext()) {
      return false;
    }
    section = new KeyRuns(keyFieldId);
    if (left.rowCount() > 0) {
      LoggedRows share = shares.get(left.share());
      left = section.add(left, share, finder.source(share));
    }
    Prefetch prefetch = new Prefetch();
    while (!section.isFull() && runs.hasNext()) {
      if (taken++ % Prefetch.RANGES == 0) {
        for (int i = 0; i < Prefetch.RANGES && ahead.hasNext(); i++) {
          Run run = ahead.next();
          LoggedRows share = shares.get(run.share());
          int bytes = byFirstKey ? 0 : share.meanRowBytes() * run.rowCount();
          prefetch.add(share.bytes(), run.start(), fetchedBytes(bytes, run.rowCount()));
        }
        prefetch.fetch();
      }
      Run whole = runs.next();
      LoggedRows share = shares.get(whole.share());
      if (byFirstKey && KeyRuns.isShortShare(whole, share)) {
        section.addByFirstKey(whole, share, finder.source(share));
      } else {
        left = section.add(whole, share, finder.source(share));
      }
    }
    sorted = section.sorted();
    position = 0;
    return true;
  }

  private End addSection(ParquetFile file, GroupSize size) {
    Prefetch prefetch = new Prefetch();
    long groupBytes = 0;
    for (int i = position; i < sorted.length; i++) {
      if (i % Prefetch.RANGES == 0) {
        for (int j = i; j < Math.min(i + Prefetch.RANGES, sorted.length); j++) {
          KeyRuns.Keyed run = sorted[j];
          prefetch.add(run.rows(), run.start(), fetchedBytes(run.bytes(), run.rowCount()));
        }
        prefetch.fetch();
      }
      KeyRuns.Keyed next = sorted[i];
      if (file.groupRows() >= MOST_GROUP_ROWS
          || (size.mayEnd(groupBytes)
              && (size.mustEnd(groupBytes) || !section.sameKey(sorted[i - 1], next)))) {
        file.endGroup();
        groupBytes = Math.max(0, size.excess(groupBytes));
      }
      int rowBytes = Math.ceilDiv(next.bytes(), next.rowCount());
      ParquetFile.Place place = new ParquetFile.Place(next.bucket(), next.offset());
      int added =
          file.isFull()
              ? 0
              : file.add(
                  next.source(), next.rows(), next.start(), next.rowCount(), rowBytes, place);
      if (added < next.rowCount()) {
        sorted[i] = next.without(added);
        position = i;
        return End.FILE_IS_FULL;
      } else if (byFirstKey && !file.lastHadOneKey()) {
        return End.MIXED_KEYS;
      }
      groupBytes += next.bytes();
    }
    position = sorted.length;
    file.endGroup();
    return End.NO_MORE_ROWS;
  }

  /**
   * How much of a run to bring into the cache, as the rows were logged a second ago and in another
   * order. Long rows are read only at their start, until the file is copied.
   */
  private static int fetchedBytes(int bytes, int rows) {
    int wanted = bytes > (long) rows * ParquetFile.SHORT_ROW_BYTES ? 0 : bytes;
    return Math.min(Math.max(wanted, ROW_HEAD_BYTES), FETCHED_RUN_BYTES);
  }
}
