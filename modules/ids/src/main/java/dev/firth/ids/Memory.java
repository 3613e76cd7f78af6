package dev.firth.ids;

import dev.firth.runtime.HeapBudget;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * Keeps a node's IDs within their budget. Cached blocks go first, then the details of recent
 * writes, then their digests, and last the filters, because a new ID without its filter costs a
 * trip to the store. Directories, and IDs that are not yet stored, count but cannot go.
 */
final class Memory implements HeapBudget.Shrinkable {
  static final long RECENT_MS = 60_000;

  /** Longer, so that repeats which a backlog has delayed do not turn to the store and add to it. */
  private static final long DIGESTS_MS = 2 * RECENT_MS;

  private record Remembered<T>(RecentWrites home, T writes, long sinceMs) {}

  private final long budget;
  private final Ceilings ceilings;
  private final SequencedSet<Block> withData = new LinkedHashSet<>();
  private final SequencedSet<Block> withFilter = new LinkedHashSet<>();
  private final Queue<Remembered<Batch>> recent = new ArrayDeque<>();
  private final Queue<Remembered<DigestTable>> digests = new ArrayDeque<>();
  private long dataBytes;
  private long filterBytes;
  private long recentBytes;
  private long digestBytes;
  private long pinnedBytes;
  private long inheritingBytes;
  private String lastId = "";
  private IdKey lastKey = IdKey.of(lastId);

  Memory(long budget) {
    this.budget = budget;
    this.ceilings = new Ceilings(budget / 8);
  }

  Ceilings ceilings() {
    return ceilings;
  }

  /** An ID is sought and then added, and a gateway's is added to many buckets in a row. */
  IdKey keyOf(String id) {
    if (!id.equals(lastId)) {
      lastKey = IdKey.of(id);
      lastId = id;
    }
    return lastKey;
  }

  long used() {
    return dataBytes + filterBytes + recentBytes + digestBytes + pinnedBytes + ceilings.bytes();
  }

  /** The input that a merge holds at once. */
  int roundBytes() {
    return Math.clamp(budget / 16, 1 << 10, 8 << 20);
  }

  /** Blocks grow with their run, so that its directory stays small. */
  int blockBytes(long runBytes) {
    return Math.clamp(runBytes / 64, Math.max(128, roundBytes() / 256), roundBytes() / 8);
  }

  /** Counts, or with a negative number stops counting, bytes that cannot be evicted. */
  void pin(long bytes) {
    pinnedBytes += bytes;
  }

  /** Pins room for a filter that is about to be read, unless it would push out other filters. */
  boolean reserve(int bytes) {
    boolean fits = used() - dataBytes - recentBytes - digestBytes + bytes <= budget;
    if (fits) {
      pin(bytes);
    }
    return fits;
  }

  /** Books the reading of an earlier owner's details, unless the node is reading too many. */
  boolean beginInheriting(int bytes) {
    boolean fits = inheritingBytes + bytes <= budget / 4;
    inheritingBytes += fits ? bytes : 0;
    return fits;
  }

  void endInheriting(int bytes) {
    inheritingBytes -= bytes;
  }

  void cacheFilter(Block block, byte[] filter) {
    if (!block.discarded && withFilter.add(block)) {
      block.filter = filter;
      filterBytes += filter.length;
    }
  }

  void cacheData(Block block, byte[] data) {
    if (!block.discarded && withData.add(block)) {
      block.data = data;
      dataBytes += data.length;
    }
  }

  /** Takes charge of the bytes that new blocks were built with. */
  void adopt(List<Block> blocks) {
    for (Block block : blocks) {
      if (block.filter != null && block.data != null) {
        cacheFilter(block, block.filter);
        cacheData(block, block.data);
      }
    }
  }

  void discard(List<Block> blocks) {
    for (Block block : blocks) {
      block.discarded = true;
      evictData(block);
      evictFilter(block);
    }
  }

  /** Keeps a stored batch in a bucket's list for a while. */
  void remember(RecentWrites home, Batch batch, long nowMs) {
    home.batches().add(batch);
    recent.add(new Remembered<>(home, batch, nowMs));
    recentBytes += batch.bytes();
  }

  void trim(long nowMs) {
    while (!recent.isEmpty() && nowMs - recent.element().sinceMs() > RECENT_MS) {
      forget();
    }
    while (!digests.isEmpty() && nowMs - digests.element().sinceMs() > DIGESTS_MS) {
      forgetDigests();
    }
    shrinkTo(1);
  }

  @Override
  public void shrinkTo(double share) {
    long room = (long) (budget * share);
    while (dataBytes > room / 4 || (used() > room && dataBytes > room / 16)) {
      evictData(withData.getFirst());
    }
    while (used() > room && recentBytes > room / 8) {
      keepDigestsOf(recent.element());
      forget();
    }
    while (used() > room && !digests.isEmpty()) {
      forgetDigests();
    }
    while (used() > room && filterBytes > 0) {
      evictFilter(withFilter.getFirst());
    }
    while (used() > room && !recent.isEmpty()) {
      forget();
    }
  }

  private void forget() {
    Remembered<Batch> oldest = recent.remove();
    oldest.home().forget(oldest.writes());
    recentBytes -= oldest.writes().bytes();
  }

  private void keepDigestsOf(Remembered<Batch> evicted) {
    DigestTable table = evicted.writes().toDigestTable();
    if (!table.isEmpty()) {
      evicted.home().digestTables().add(table);
      digests.add(new Remembered<>(evicted.home(), table, evicted.sinceMs()));
      digestBytes += table.bytes();
    }
  }

  private void forgetDigests() {
    Remembered<DigestTable> oldest = digests.remove();
    oldest.home().digestTables().remove(oldest.writes());
    digestBytes -= oldest.writes().bytes();
  }

  private void evictData(Block block) {
    block.data = null;
    if (withData.remove(block)) {
      dataBytes -= block.dataAt.length();
    }
  }

  private void evictFilter(Block block) {
    block.filter = null;
    if (withFilter.remove(block)) {
      filterBytes -= block.filterAt.length();
    }
  }
}
