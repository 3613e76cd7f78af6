package dev.firth.client;

import static java.util.Objects.requireNonNullElse;

import dev.firth.client.net.IoThread;
import dev.firth.client.schema.Misfit;
import dev.firth.client.schema.StoredWrite;
import dev.firth.client.spool.Spool;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps each write on disk, and sends it when it can: once, and in order. Safe for any thread.
 *
 * <p>It never waits for the network, and never gives a write up. The next writer of the same table
 * and folder sends what this one leaves. A failure of the disk is an {@link UncheckedIOException}.
 */
public final class SpooledWriter implements AutoCloseable {
  private static final long CLOSING_MS = 5_000;
  private static final Duration POLL = Duration.ofMillis(100);

  /** A write that the table would not take. Deleting its file gives it up. */
  public record Refused(String id, String reason, List<?> rows, Path file) {}

  private final Spool spool;
  private final SpoolSender sender;
  private final WriteIds ids;
  private final Consumer<SpooledWriter> afterClose;
  private boolean closed;

  SpooledWriter(Spool spool, SpoolSender sender, WriteIds ids, Consumer<SpooledWriter> afterClose) {
    this.spool = spool;
    this.sender = sender;
    this.ids = ids;
    this.afterClose = afterClose;
  }

  /**
   * Takes maps or records, and returns the write's ID once it is on the disk.
   *
   * @throws FirthException with {@link ErrorCode#OVERLOADED} if the spool is full
   */
  public synchronized String write(Iterable<?> rows) {
    List<Object> all = new ArrayList<>();
    rows.forEach(all::add);
    String id = nextId(all);
    Frames.checkIdOfWrite(id);
    if (!all.isEmpty()) {
      try {
        spool.append(new StoredWrite(id, all).encode());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      sender.wake();
    }
    return id;
  }

  /** A write is cheapest if its ID is at home in the bucket of its rows. Any home is correct. */
  private String nextId(List<Object> rows) {
    TableLayout layout = sender.layout();
    if (layout != null && !rows.isEmpty() && rows.get(0) != null) {
      try {
        int bucket = layout.bucketOfRow(layout.encoder().valuesOf(rows.get(0)));
        return ids.next(this, bucket, layout.buckets());
      } catch (Misfit e) {
        // The table may have changed by the time that the rows are sent.
      }
    }
    return ids.nextForUnknownBuckets(this);
  }

  /** How much of the spool the table has yet to acknowledge. */
  public long pendingBytes() {
    return spool.pendingBytes();
  }

  /**
   * Waits until the table has every earlier write, and throws if any has been set aside. After the
   * timeout it throws {@link ErrorCode#UNAVAILABLE}.
   */
  public void flush(Duration timeout) {
    sender.hurry();
    if (!isEmptiedWithin(timeout)) {
      String trouble = requireNonNullElse(sender.trouble(), "no answer yet");
      throw new FirthException(
          ErrorCode.UNAVAILABLE, pendingBytes() + " bytes are still in the spool: " + trouble);
    }
    sender.reportRefusals();
  }

  private boolean isEmptiedWithin(Duration timeout) {
    try {
      return spool.awaitRemoved(timeout);
    } catch (InterruptedException e) {
      throw Waits.interrupted(e);
    }
  }

  /** The writes that have been set aside, by any run, oldest first. Their rows are maps. */
  public Stream<Refused> refused() {
    try {
      return spool.refusals().writes().stream().map(this::readRefused);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Refused readRefused(Path file) {
    try {
      StoredWrite write = StoredWrite.decode(Files.readAllBytes(file));
      return new Refused(write.id(), spool.refusals().reason(file), write.rows(), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Puts those writes at the end of the spool, under their IDs. */
  public void resendRefused() {
    try {
      spool.appendRefused();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      sender.wake();
    }
  }

  /** Sends for up to 5 s more if the table is in reach, and throws if a write was set aside. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (spool) {
      try {
        sendWhatIsLeft();
      } finally {
        sender.stop();
        afterClose.accept(this);
      }
      sender.reportRefusals();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendWhatIsLeft() {
    long deadlineMs = IoThread.nowMs() + CLOSING_MS;
    boolean isEmpty = false;
    while (!isEmpty && sender.trouble() == null && IoThread.nowMs() < deadlineMs) {
      isEmpty = isEmptiedWithin(POLL);
    }
  }
}
