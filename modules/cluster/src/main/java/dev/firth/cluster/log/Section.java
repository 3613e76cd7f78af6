package dev.firth.cluster.log;

import dev.firth.ids.Digest;
import dev.firth.rowformat.LoggedRows;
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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run of one table's entries within one segment of this node's log. Rows are copied once, into
 * these chunks; the segment's put and the flush both read them there.
 */
public final class Section {
  private final TableRef table;
  private final @Nullable Note note;
  private final List<ByteBuf> chunks = new ArrayList<>();
  private ByteBuffer entries = ByteBuffer.allocate(Entry.MAX_BYTES);
  private final BitSet buckets = new BitSet();
  private int rowBytes;
  private int rowsCrc;
  private int memoryBytes;
  private long cost;
  private PartRef ref;
  private long wallMs;
  private boolean aborted;

  /** The table's section before this one, until this one has rows. */
  private @Nullable Section before;

  /** The rows that the section before had, which this one is likely to match. */
  private int expectedBytes;

  /** The whole size of the last chunk, of which this section may have only the end. */
  private int lastChunkBytes;

  Section(TableRef table, PartId id, @Nullable Note note) {
    this.table = table;
    this.ref = new PartRef(id, Map.of());
    this.note = note;
    if (note != null && note.abort() instanceof Note.Abort abort) {
      abort.rows().keySet().forEach(buckets::set);
    }
  }

  /** Goes on in the spare room of the table's last section, to which nothing more is appended. */
  void follow(@Nullable Section last) {
    before = last;
    if (last != null) {
      last.before = null;
      expectedBytes = last.rowBytes;
    }
  }

  /** {@code digest} is that of the whole write, or {@link Digest#NONE} if this is all of it. */
  Entry append(Share share, long epoch, long offset, long digest, ByteBufAllocator allocator) {
    int length = share.rows().remaining();
    if (length > 0 && (chunks.isEmpty() || chunks.getLast().writableBytes() < length)) {
      chunks.add(chunkFor(length, allocator));
      before = null;
    }
    if (entries.remaining() < Entry.MAX_BYTES) {
      entries = ByteBuffer.allocate(entries.capacity() * 2).put(entries.flip());
    }
    if (length > 0) {
      chunks.getLast().writeBytes(share.rows().duplicate());
    }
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
            digest == Digest.NONE ? Digest.of(share.rows()) : digest,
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

  /** Spare room has been counted by the section that allocated it. */
  private ByteBuf chunkFor(int shareBytes, ByteBufAllocator allocator) {
    if (before != null && before.canSpare(shareBytes)) {
      ByteBuf last = before.chunks.getLast();
      lastChunkBytes = before.lastChunkBytes;
      return last.retainedSlice(last.writerIndex(), last.writableBytes()).clear();
    }
    lastChunkBytes = chunkBytes(shareBytes);
    memoryBytes += lastChunkBytes;
    return allocator.ioBuffer(lastChunkBytes, lastChunkBytes);
  }

  /** Only a busy table passes a chunk on, or a trickle could keep it long after it was counted. */
  private boolean canSpare(int bytes) {
    return !chunks.isEmpty()
        && chunks.getLast().writableBytes() >= bytes
        && rowBytes >= lastChunkBytes / 4;
  }

  /** Doubling keeps a quiet table's single share nearly exact, and a busy table's chunks few. */
  private int chunkBytes(int shareBytes) {
    int likely = Integer.highestOneBit(Math.max(rowBytes, expectedBytes));
    int size = Math.max(shareBytes, Math.min(likely, Limits.BLOCK_BYTES));
    boolean fitsBlock = size > Limits.LEAST_BLOCK_BYTES / 2 && size < Limits.BLOCK_BYTES;
    return fitsBlock ? 2 * Integer.highestOneBit(size - 1) : size;
  }

  /** Views of the shares, valid until {@link #release}. Any thread may ask once it is closed. */
  public List<LoggedRows> rows() {
    List<LoggedRows> rows = new ArrayList<>();
    Iterator<ByteBuf> rest = chunks.iterator();
    ByteBuffer chunk = ByteBuffer.allocate(0);
    for (Entry entry : Entry.readWithoutIds(entries())) {
      if (entry.isClaim()) {
        continue;
      }
      if (!chunk.hasRemaining()) {
        chunk = rest.next().nioBuffer();
      }
      rows.add(
          take(ref.skipped().isEmpty() ? entry : entry.skipping(ref.skipped()), chunk, wallMs));
    }
    return rows;
  }

  /** The entry's rows, which are the next bytes of {@code from}. */
  static LoggedRows take(Entry entry, ByteBuffer from, long wallMs) {
    ByteBuffer bytes = from.slice(from.position(), entry.length());
    from.position(from.position() + entry.length());
    // In the order in which a flush reads them, which would otherwise make two more views of each.
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    return new LoggedRows(
        entry.bucket(),
        entry.offset(),
        entry.rowCount(),
        entry.schemaId(),
        entry.specId(),
        bytes,
        wallMs);
  }

  /** A closed section's twin, whose {@link #rows} stay valid until it too is released. */
  public Section retained() {
    Section twin = new Section(table, ref.id(), note);
    twin.ref = ref;
    twin.wallMs = wallMs;
    twin.entries = entries;
    chunks.forEach(chunk -> twin.chunks.add(chunk.retain()));
    return twin;
  }

  public void release() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
  }

  public TableRef table() {
    return table;
  }

  public long slot() {
    return ref.id().slot();
  }

  public PartRef ref() {
    return ref;
  }

  @Nullable Note note() {
    return note;
  }

  public boolean isTentative() {
    return note != null && note.tentative() != null;
  }

  /** See {@link dev.firth.tables.Flush#tie}. */
  public long tie() {
    return note != null && note.tentative() instanceof Note.Tentative tentative
        ? tentative.tie()
        : 0;
  }

  /** A bundle's time, or else that at which the last entry was logged. */
  public long wallMs() {
    return wallMs;
  }

  void dateAt(long timeMs) {
    wallMs = timeMs;
  }

  /** Notes that its bundle was aborted. */
  public void abort() {
    aborted = true;
  }

  /** Lowers its offsets, as so many rows before it have been aborted. */
  public void skip(Map<Integer, Long> rows) {
    ref = ref.skipping(rows);
  }

  /** Whether it has rows that count. */
  public boolean needsFlush() {
    return rowBytes > 0 && !aborted;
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

  /** The part of its memory that holds rows and entries. */
  public int usedBytes() {
    return rowBytes + entries.position();
  }

  /** Those that it has entries in, or takes entries back from. */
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
