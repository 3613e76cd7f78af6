package dev.firth.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * High-water marks for records whose counters only rise. Each is a separate object, raised after
 * its record is written and before any answer that depends on the write. So even a process that has
 * never seen the record can tell that it is lost or stale. A missing or corrupt mark proves
 * nothing, and is written again.
 */
public final class Marks {
  /** It sorts before the records, so a copy that is made in key order has no mark ahead of one. */
  public static final String PREFIX = "at-least/";

  private static final int FORMAT = 1;
  private static final int MOST_BYTES = 256;

  record Body(int format, long counter, String nonce) {}

  /** A mark as it was read. One that has never been raised is at 0. */
  public record Mark(String key, long counter, @Nullable String etag) {
    /** What to raise first, for a record that is being created. */
    public static Mark unraised(String key) {
      return new Mark(key, 0, null);
    }
  }

  private final Loop loop;
  private final Storage storage;

  Marks(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** The mark of the record under this key. Reads that begin afterwards must find that counter. */
  public CompletableFuture<Mark> read(String key) {
    // A ranged read gives the ETag even of an object that fails its checksum.
    return storage.getRange(PREFIX + key, 0, MOST_BYTES).thenApply(found -> parse(key, found));
  }

  /** Answers with the counter that the mark has then reached, which may be a higher one. */
  public CompletableFuture<Long> raise(Mark from, long counter) {
    return raised(from, counter).thenApply(Mark::counter);
  }

  /** As {@link #raise}, but it answers with the mark, from which the next raise needs no read. */
  public CompletableFuture<Mark> raised(Mark from, long counter) {
    if (from.counter() >= counter) {
      return completedFuture(from);
    }
    return tryToRaise(from, counter).thenCompose(next -> raised(next, counter));
  }

  /** Answers with the mark as it then is, which another process may have moved first. */
  public CompletableFuture<Mark> tryToRaise(Mark from, long counter) {
    byte[] next = Json.write(new Body(FORMAT, counter, loop.nonce()));
    return storage
        .swap(PREFIX + from.key(), from.etag(), next)
        .thenApply(swap -> parse(from.key(), swap.current()));
  }

  private static Mark parse(String key, Optional<Blob> found) {
    return found
        .map(blob -> new Mark(key, counter(key, blob), blob.etag()))
        .orElse(Mark.unraised(key));
  }

  private static long counter(String key, Blob blob) {
    try {
      Checksums.verify(key, blob.bytes());
      return Json.read(blob.bytes(), Body.class).counter();
    } catch (FirthException e) {
      return 0;
    }
  }
}
