package dev.firth.cluster;

import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Level;
import dev.firth.store.Storage;
import dev.firth.tables.StreamTables;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * What every part of one incarnation shares.
 *
 * @param bufferBytes the memory for rows that are not yet in an uploaded file
 * @param patient whether no node is ever given up for being slow, which only tests may choose
 * @param uploadSlots bounds the files of large flushes that are being encoded or uploaded
 * @param encodedColumns bounds the columns of the flushes whose first files are being encoded
 * @param swollenBatches bounds the batches of files that nulls make far larger than their rows
 * @param rowCalls times the calls that carry rows to other nodes
 */
public record Context(
    Member self,
    Lifetime life,
    Loop loop,
    ClusterClock clock,
    Storage storage,
    Peers peers,
    ByteBufAllocator allocator,
    StreamTables streams,
    Counters counters,
    Overload overload,
    long bufferBytes,
    boolean patient,
    Gate uploadSlots,
    Gate encodedColumns,
    Gate swollenBatches,
    RowCalls rowCalls) {
  /** At 125 ms a put, this stores the 10,000 files of the largest write in 2.5 s. */
  private static final int UPLOAD_SLOTS = 512;

  /** Each takes a kilobyte or more, however few its rows are. */
  private static final int ENCODED_COLUMNS = 40_000;

  /** One takes about a quarter of this. */
  private static final long HEAP_PER_SWOLLEN_BATCH = 384 << 20;

  public Context(
      Member self,
      Lifetime life,
      Loop loop,
      ClusterClock clock,
      Storage storage,
      Peers peers,
      ByteBufAllocator allocator,
      StreamTables streams,
      Counters counters,
      Overload overload,
      long bufferBytes,
      boolean patient) {
    this(
        self,
        life,
        loop,
        clock,
        storage,
        peers,
        allocator,
        streams,
        counters,
        overload,
        bufferBytes,
        patient,
        new Gate(UPLOAD_SLOTS),
        new Gate(ENCODED_COLUMNS),
        new Gate(Math.max(1, loop.heap().heapBytes() / HEAP_PER_SWOLLEN_BATCH)),
        new RowCalls(loop));
  }

  public Level level() {
    return storage.level();
  }

  public boolean isSelf(@Nullable Member member) {
    return member != null && member.id().equals(self.id());
  }
}
