package dev.firth.kafka.fetch;

import dev.firth.runtime.Loop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One connection's place in one partition. It is idle, reading, or holds a page or an error for the
 * client. Used on the loop.
 */
final class Cursor {
  /** How long a read waits at the end of a log. Each empty page also brings news of doublings. */
  private static final long LONG_WAIT_MS = 5_000;

  /** A page from an owner's memory was current when it was read. It is trusted for so long. */
  private static final long TRUSTED_MS = 1_000;

  /** What the last page showed of the rows from {@link #offset} on. */
  private enum Lag {
    UNKNOWN,
    BEHIND,
    AT_END
  }

  final Topic topic;
  final int bucket;
  private final Loop loop;
  private final BodyBudget.Claim memory;
  private final Runnable changed;
  private final BooleanSupplier windowIsFull;
  private long offset = -1;
  private long end = -1;
  private Lag lag = Lag.UNKNOWN;
  private boolean starting;
  private long askedOffset;
  private long askedMs;
  private long readMs;
  private long lastPageBytes;
  private long expectedBytes;
  private @Nullable TableRef table;
  private @Nullable CompletableFuture<BucketPage> reading;
  private @Nullable BucketPage page;
  private Errors error = Errors.NONE;

  /**
   * {@code changed} runs whenever a read ends. {@code windowIsFull} tells whether the connection's
   * other cursors hold all that they may.
   */
  Cursor(
      Loop loop,
      Topic topic,
      int bucket,
      BodyBudget.Claim memory,
      Runnable changed,
      BooleanSupplier windowIsFull) {
    this.windowIsFull = windowIsFull;
    this.loop = loop;
    this.topic = topic;
    this.bucket = bucket;
    this.memory = memory;
    this.changed = changed;
  }

  /** Notes that the client asks for an offset. What was read for another one is dropped. */
  void seek(long wanted) {
    touch();
    askedOffset = wanted;
    if (wanted != offset) {
      close();
      offset = wanted;
      end = -1;
      starting = wanted >= 0;
      lag = Lag.UNKNOWN;
      error = Errors.NONE;
    }
    if (wanted < 0) {
      error = Errors.OFFSET_OUT_OF_RANGE;
    }
  }

  /** Notes that the client is still waiting for it. */
  void touch() {
    askedMs = loop.nowMs();
  }

  Positions.Fetched fetched() {
    return new Positions.Fetched(bucket, askedOffset);
  }

  /** When it last got a page. */
  long readMs() {
    return readMs;
  }

  /** Starts a read. Until one has found the end of the log, it waits only {@code shortWaitMs}. */
  void read(int maxBytes, long shortWaitMs) {
    // A single row can be larger than what is asked for.
    expectedBytes = isBehind() ? Math.max(maxBytes, lastPageBytes) : 0;
    try {
      memory.resize(expectedBytes);
    } catch (FirthException full) {
      error = ReadErrors.of(full);
      return;
    }
    var read = topic.read(bucket, offset, maxBytes, lag == Lag.AT_END ? LONG_WAIT_MS : shortWaitMs);
    reading = read;
    var _ =
        read.thenAccept(found -> hold(found, maxBytes))
            .whenComplete(
                (_, failure) -> {
                  if (!read.isCancelled()) {
                    starting = false;
                    reading = null;
                    if (failure != null) {
                      error = ReadErrors.of(failure);
                      memory.release();
                      lag = isBehind() ? lag : Lag.UNKNOWN;
                    }
                    changed.run();
                  }
                });
  }

  boolean isIdle() {
    return reading == null && page == null && !hasError();
  }

  /** Whether it is reading for the first time since the client came here, or its page expired. */
  boolean isStarting() {
    return starting && reading != null && !topic.parents.holdsBack(bucket);
  }

  /** Lets later answers go out without this read. */
  void stopAwaiting() {
    starting &= reading == null;
  }

  /** Whether its page has the first rows of a partition that waited for its parents. */
  boolean holdsFirstRows() {
    return page != null && topic.parents.hasPassed(bucket, offset);
  }

  boolean isBehind() {
    return lag == Lag.BEHIND;
  }

  boolean hasError() {
    return error != Errors.NONE;
  }

  Errors takeError() {
    Errors taken = error;
    error = Errors.NONE;
    return taken;
  }

  @Nullable BucketPage page() {
    return page;
  }

  /** The table that it last read. */
  @Nullable TableRef table() {
    return table;
  }

  /** The bytes that it holds, or expects of a read that catches up. */
  long bytes() {
    if (page != null) {
      return lastPageBytes;
    }
    return reading == null ? 0 : expectedBytes;
  }

  /**
   * The high watermark, or -1 if it is unknown. A client that is told its own offset concludes that
   * it has read everything, and a page's end is only a lower bound. So that takes an empty page.
   */
  long highWatermark() {
    return end > offset || lag == Lag.AT_END ? end : -1;
  }

  /** Moves past a batch that is being sent. */
  void advance(BatchWriter.Batch sent) {
    offset = sent.next();
    if (page != null && offset < page.next()) {
      page = new BucketPage(page.table(), sent.rest(), page.next(), page.end());
    } else {
      dropPage();
    }
  }

  /** Drops a page that was read before a time. Tells whether the client has asked since then. */
  boolean expireBefore(long timeMs) {
    if (page != null && readMs < timeMs) {
      starting = true;
      dropPage();
    }
    if (askedMs < timeMs) {
      close();
    }
    return askedMs >= timeMs;
  }

  void close() {
    if (reading != null) {
      reading.cancel(false);
      reading = null;
    }
    dropPage();
  }

  private void hold(BucketPage found, int askedBytes) {
    table = found.table().ref();
    end = found.end();
    if (found.next() == offset) {
      lag = Lag.AT_END;
      memory.release();
      return;
    }
    lag = found.next() < end ? Lag.BEHIND : Lag.UNKNOWN;
    lastPageBytes = found.bytes();
    if (expectedBytes == 0 && lastPageBytes > askedBytes && windowIsFull.getAsBoolean()) {
      // One large row from each partition would leave no memory to encode any. It waits its turn.
      lag = Lag.BEHIND;
      return;
    }
    memory.resize(lastPageBytes);
    readMs = loop.nowMs();
    page = found;
  }

  /** The table of its page, if that must be shown to exist before more of the page is sent. */
  @Nullable TableRef unconfirmedTable() {
    return page != null
            && (offset < page.table().committed(bucket) || readMs < loop.nowMs() - TRUSTED_MS)
        ? table
        : null;
  }

  void dropPage() {
    page = null;
    memory.release();
  }
}
