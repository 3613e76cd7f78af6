package dev.firth.client.spool;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of records in a folder. Any thread appends, and one reads and removes.
 *
 * <p>Removing is not synced. After a power cut some records come back, and are sent as duplicates.
 *
 * <p>If the disk has no room to set an entry aside, its segment is held: it leaves the queue in its
 * turn, but stays on the disk with only such entries, and the next run reads it again.
 */
public final class Spool implements Closeable {
  private static final long SEGMENT_BYTES = 4 << 20;
  private static final int LEAST_SEGMENTS = 16;

  /** A process loses its lock on a file when it closes any handle of it, so it opens only one. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final Index index;
  private final Refusals refusals;
  private final long maxBytes;
  private final long segmentBytes;
  private final Cursor cursor;
  private final Note acknowledged;

  /** It also bears the spool's lock. */
  private final RandomAccessFile cursorFile;

  /** An append holds this while the disk works, and the spool's own lock only briefly. */
  private final Object appending = new Object();

  private final List<Segment> segments = new ArrayList<>();
  private final AppendTimes appendTimes = new AppendTimes();
  private final List<Segment> held = new ArrayList<>();
  private @Nullable FirthException inherited;
  private String inheritedAcknowledged = "";
  private long lastNumber;

  /** Java must release a lock to take it again, so this is a second one, on the next byte. */
  private @Nullable FileLock renewed;

  /** How much of the first segment has been removed. */
  private long start;

  private int readIndex;
  private long readOffset;
  private long appendedBytes;
  private long removedBytes;
  private long refusedBytes;
  private boolean closed;

  private Spool(Path folder, long maxBytes) throws IOException {
    this.folder = folder;
    this.maxBytes = maxBytes;
    index = new Index(folder.resolve("index"));
    refusals = new Refusals(folder.resolve("refused"));
    acknowledged = new Note(folder.resolve("acknowledged"));
    segmentBytes = Math.min(SEGMENT_BYTES, maxBytes / LEAST_SEGMENTS);
    cursorFile = new RandomAccessFile(folder.resolve("cursor").toFile(), "rw");
    cursor = new Cursor(cursorFile, folder.resolve("damaged"));
    try {
      if (cursorFile.getChannel().tryLock(0, 1, false) == null) {
        throw taken(folder);
      }
      renewLock();
      recover();
    } catch (IOException | RuntimeException e) {
      cursorFile.close();
      throw e;
    }
  }

  public static Spool open(Path folder, long maxBytes) throws IOException {
    Folders.create(folder.toAbsolutePath());
    Path real = folder.toRealPath();
    if (!OPEN.add(real)) {
      throw taken(real);
    }
    try {
      return new Spool(real, maxBytes);
    } catch (IOException | RuntimeException e) {
      OPEN.remove(real);
      throw e;
    }
  }

  private static FirthException taken(Path folder) {
    return new FirthException(ErrorCode.CONFLICT, "Another writer has the spool " + folder);
  }

  private void recover() throws IOException {
    Map<Segment.Name, Long> listed = index.load();
    Set<Path> files = new TreeSet<>(Folders.numberedFiles(folder));
    listed.keySet().forEach(name -> files.add(name.in(folder)));
    lastNumber = Folders.lastNumber(refusals.folder());
    for (Path file : files) {
      if (!file.toString().endsWith(Segment.SUFFIX)) {
        throw new FirthException(
            ErrorCode.INVALID, "The Java client cannot read " + file + ". Give it its own folder");
      }
      Segment.Name name = Segment.Name.of(file);
      Segment segment = new Segment(file, index, listed.getOrDefault(name, 0L));
      segment.confirmUnlisted();
      segments.add(segment);
      lastNumber = Math.max(lastNumber, name.number());
    }
    start = segments.isEmpty() ? 0 : cursor.load(segments.get(0));
    appendedBytes = segments.stream().mapToLong(segment -> segment.size).sum() - start;
    refusedBytes = refusals.size();
    refusals.forgetMended(segments);
    inherited = refusals.unreported();
    inheritedAcknowledged = acknowledged.load();
    rewind();
    deleteFinished();
  }

  /** The first failure that an earlier run did not report. */
  public @Nullable FirthException inheritedFailure() {
    return inherited;
  }

  /** What an earlier run last gave to {@link #saveAcknowledged}, or empty. */
  public String inheritedAcknowledged() {
    return inheritedAcknowledged;
  }

  public synchronized void saveAcknowledged(String writes) {
    requireOpen();
    acknowledged.save(writes);
  }

  public Refusals refusals() {
    return refusals;
  }

  public synchronized long pendingBytes() {
    return appendedBytes - removedBytes;
  }

  /** Whether the oldest record may be from before a moment. Those of earlier runs may be. */
  public synchronized boolean hasRecordBefore(AppendTimes.Moment moment) {
    return removedBytes < appendTimes.firstAfter(moment, appendedBytes);
  }

  /** Returns once the record is on the disk. */
  public void append(byte[] data) throws IOException {
    synchronized (appending) {
      requireRoom((long) Segment.HEADER_BYTES + data.length);
      appendWithoutBound(data);
    }
  }

  /** Moves the refused writes to the end of the queue. */
  public void appendRefused() throws IOException {
    synchronized (appending) {
      queueHeld();
      for (Path write : refusals.writes()) {
        appendWithoutBound(Files.readAllBytes(write));
        refusals.remove(write);
      }
    }
  }

  private synchronized void queueHeld() throws IOException {
    requireOpen();
    sealLast();
    for (Segment segment : held) {
      segment.heldUntil = 0;
      segments.add(segment);
      appendTimes.add(appendedBytes);
      appendedBytes += segment.size;
    }
    held.clear();
  }

  private synchronized void sealLast() throws IOException {
    if (!segments.isEmpty()) {
      segments.get(segments.size() - 1).seal();
    }
    deleteFinished();
  }

  private void appendWithoutBound(byte[] data) throws IOException {
    Segment segment = openSegment();
    requireOwn(segment);
    try {
      segment.append(data);
    } catch (IOException e) {
      // On a full disk the file would never reach its size, and so never be deleted.
      if (segment.size > 0) {
        sealLast();
      }
      throw e;
    }
    requireOwn(segment);
    synchronized (this) {
      long bytes = (long) Segment.HEADER_BYTES + data.length;
      segment.size += bytes;
      segment.confirm(segment.size);
      appendTimes.add(appendedBytes);
      appendedBytes += bytes;
      if (segment.size >= segmentBytes) {
        segment.seal();
      }
    }
  }

  /** A program that copies its own spool loses the lock, so another writer may have come. */
  private void requireOwn(Segment segment) throws IOException {
    renewLock();
    if (!segment.isInPlace()) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          segment.path + " was deleted or replaced. Close the writer and open another");
    }
  }

  private void renewLock() throws IOException {
    if (renewed != null) {
      renewed.release();
    }
    renewed = cursorFile.getChannel().tryLock(1, 1, false);
    if (renewed == null) {
      throw taken(folder);
    }
  }

  /** The next entry that has not been read since {@link #rewind}. */
  public synchronized @Nullable Entry read() throws IOException {
    requireOpen();
    for (; readIndex < segments.size(); readIndex++, readOffset = 0) {
      Segment segment = segments.get(readIndex);
      if (readOffset < segment.size) {
        Entry entry = segment.read(readOffset);
        readOffset = entry.nextStart;
        return entry;
      } else if (!segment.isSealed()) {
        break;
      }
    }
    return null;
  }

  public synchronized void rewind() {
    readIndex = 0;
    readOffset = start;
  }

  public synchronized void remove(Entry oldest) throws IOException {
    requireOpen();
    // An earlier deletion may have failed.
    deleteFinished();
    if (oldest.segment.heldUntil > 0) {
      oldest.segment.settleUntil(oldest.nextStart);
    } else {
      cursor.movePast(oldest);
    }
    removedBytes += oldest.nextStart - start;
    start = oldest.nextStart;
    notifyAll();
    deleteFinished();
  }

  /** Keeps an entry that is about to be removed though the table lacks it. Gives what to report. */
  public synchronized FirthException setAside(Entry entry, FirthException reason) {
    requireOpen();
    try {
      FirthException failure =
          new FirthException(
              reason.code(), "Set aside in " + refusals.folder() + ". " + reason.getMessage());
      refusedBytes += refusals.add(entry, reason);
      refusals.saveUnreported(failure, entry.state() == Entry.State.INTACT ? null : entry);
      return failure;
    } catch (IOException e) {
      entry.segment.hold(entry);
      return new FirthException(
          reason.code(),
          "Left in %s for the next run to try again, as it cannot be set aside: %s. %s"
              .formatted(entry.segment.path, e.getMessage(), reason.getMessage()));
    }
  }

  /** Leaves a failure to the next run, unless {@link #forgetUnreported} follows. */
  public synchronized void saveUnreported(FirthException failure) {
    try {
      if (!closed) {
        refusals.saveUnreported(failure, null);
      }
    } catch (IOException ignored) {
      // This run can still report it.
    }
  }

  public synchronized void forgetUnreported() {
    try {
      if (!closed) {
        refusals.forgetUnreported();
      }
    } catch (IOException ignored) {
      // The next run reports it once more.
    }
  }

  /** Whether all the records that are here now were removed in time. */
  public synchronized boolean awaitRemoved(Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    long goal = appendedBytes;
    while (removedBytes < goal && !closed && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return removedBytes >= goal;
  }

  @Override
  public void close() throws IOException {
    synchronized (appending) {
      synchronized (this) {
        if (closed) {
          return;
        }
        closed = true;
        notifyAll();
        try (cursorFile) {
          sealLast();
        } finally {
          OPEN.remove(folder);
        }
      }
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("The writer is closed");
    }
  }

  private synchronized void requireRoom(long bytes) throws IOException {
    long most = maxBytes - segmentBytes - 3L * Index.SLOT_BYTES;
    if (bytes > most) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "This spool takes writes of at most " + most + " bytes");
    }
    // One more slot is for a new segment, and one stands for the cursor.
    long slots = Index.SLOT_BYTES * (segments.size() + 2L);
    long heldBytes = held.stream().mapToLong(segment -> Index.SLOT_BYTES + segment.size).sum();
    long free = maxBytes - start - pendingBytes() - slots - heldBytes - bytes;
    if (refusedBytes > free && free >= 0) {
      // Someone may have deleted refused writes.
      refusedBytes = refusals.size();
    }
    if (refusedBytes > free) {
      throw new FirthException(
          ErrorCode.OVERLOADED,
          "The spool %s is full: %d bytes are unsent, and %d were refused. The write was not taken"
              .formatted(folder, pendingBytes(), refusedBytes + heldBytes));
    }
  }

  private synchronized Segment openSegment() throws IOException {
    requireOpen();
    if (segments.isEmpty() || segments.get(segments.size() - 1).isSealed()) {
      segments.add(Segment.create(folder, ++lastNumber, index));
    }
    return segments.get(segments.size() - 1);
  }

  private void deleteFinished() throws IOException {
    while (!segments.isEmpty() && segments.get(0).isSealed() && start >= segments.get(0).size) {
      // If a copy of the file is ever put back, it must be read from its start.
      cursor.clear();
      Segment first = segments.get(0);
      if (first.heldUntil > 0) {
        Compaction.compact(first);
        held.add(first);
      } else {
        first.delete();
      }
      segments.remove(0);
      start = 0;
      if (readIndex > 0) {
        readIndex--;
      } else {
        readOffset = 0;
      }
    }
  }
}
