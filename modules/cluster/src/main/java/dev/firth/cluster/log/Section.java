package dev.firth.cluster.log;

import dev.firth.ids.Digest;
import dev.firth.rows.LoggedRows;
import dev.firth.runtime.Crc;
import dev.firth.runtime.SummedBody;
import dev.firth.wire.Limits;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table's shares within one segment of this node's log. Rows are copied once, into these
 * chunks; the segment's put and the flush both read them there.
 */
public final class Section {
  private final TableRef table;
  private final long slot;
  private final List<ByteBuf> chunks = new ArrayList<>();
  private ByteBuffer entries = ByteBuffer.allocate(Entry.MAX_BYTES);
  private final BitSet buckets = new BitSet();
  private int rowBytes;
  private int rowsCrc;
  private int memoryBytes;
  private long cost;
  private @Nullable Round round;
  private long votedWallMs;

  Section(TableRef table, long slot) {
    this.table = table;
    this.slot = slot;
  }

  Entry append(Share share, long epoch, long offset, ByteBufAllocator allocator) {
    int length = share.rows().remaining();
    if (chunks.isEmpty() || chunks.getLast().writableBytes() < length) {
      int size = chunkBytes(length);
      chunks.add(allocator.ioBuffer(size, size));
      memoryBytes += size;
    }
    if (entries.remaining() < Entry.MAX_BYTES) {
      entries = ByteBuffer.allocate(entries.capacity() * 2).put(entries.flip());
    }
    chunks.getLast().writeBytes(share.rows().duplicate());
    // The copy has waited for the rows and for the chunk at once, and has left the rows in the
    // cache.
    int checksum = Crc.of(share.rows());
    Entry entry =
        new Entry(
            share.bucket(),
            epoch,
            offset,
            share.rowCount(),
            share.schemaId(),
            share.basis().specId(),
            length,
            checksum,
            Digest.of(share.rows()),
            share.place().stub(),
            share.id());
    int start = entries.position();
    entry.writeTo(entries);
    buckets.set(entry.bucket());
    rowBytes += entry.length();
    rowsCrc = Crc.join(rowsCrc, entry.checksum(), entry.length());
    memoryBytes += entries.position() - start;
    return entry;
  }

  /** Doubling keeps a quiet table's single share nearly exact, and a busy table's chunks few. */
  private int chunkBytes(int shareBytes) {
    int size = Math.max(shareBytes, Math.min(Integer.highestOneBit(rowBytes), Limits.BLOCK_BYTES));
    boolean fitsBlock = size > Limits.LEAST_BLOCK_BYTES / 2 && size < Limits.BLOCK_BYTES;
    return fitsBlock ? 2 * Integer.highestOneBit(size - 1) : size;
  }

  /** Views of the shares, valid until {@link #release}. Any thread may ask once it is closed. */
  public List<LoggedRows> rows() {
    List<LoggedRows> rows = new ArrayList<>();
    Iterator<ByteBuf> rest = chunks.iterator();
    ByteBuffer chunk = ByteBuffer.allocate(0);
    for (Entry entry : Entry.readWithoutIds(entries())) {
      if (!chunk.hasRemaining()) {
        chunk = rest.next().nioBuffer();
      }
      rows.add(take(entry, chunk));
    }
    return rows;
  }

  /** The entry's rows, which are the next bytes of {@code from}. */
  static LoggedRows take(Entry entry, ByteBuffer from) {
    ByteBuffer bytes = from.slice(from.position(), entry.length());
    from.position(from.position() + entry.length());
    // In the order in which a flush reads them, which would otherwise make two more views of each.
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    return new LoggedRows(
        entry.bucket(), entry.offset(), entry.rowCount(), entry.schemaId(), entry.specId(), bytes);
  }

  public void release() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
  }

  public TableRef table() {
    return table;
  }

  public long slot() {
    return slot;
  }

  /** Makes its shares count only if the round is committed, at some time after this one. */
  void makeTentative(Round itsRound, long wallMs) {
    round = itsRound;
    votedWallMs = wallMs;
  }

  public @Nullable Round round() {
    return round;
  }

  /** The time to store with it, in a segment that closes at this one. */
  long wallMs(long closedWallMs) {
    return round == null ? closedWallMs : votedWallMs;
  }

  void addCost(long more) {
    cost += more;
  }

  /** What the shares add to the node's debt. */
  public long cost() {
    return cost;
  }

  public int memoryBytes() {
    return memoryBytes;
  }

  BitSet buckets() {
    return buckets;
  }

  int rowBytes() {
    return rowBytes;
  }

  /** Has the body share this section's rows. */
  void addRowsTo(SummedBody body) {
    body.add(chunks.stream().map(ByteBuf::retainedSlice).toList(), rowsCrc);
  }

  ByteBuffer entries() {
    return entries.slice(0, entries.position());
  }
}
