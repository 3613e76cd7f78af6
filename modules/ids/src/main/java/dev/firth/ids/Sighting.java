package dev.firth.ids;

import dev.firth.wire.ProducerIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a bucket knows of a write ID. */
public sealed interface Sighting {
  Sighting NEVER = new Never();
  Sighting LONG_AGO = new LongAgo();

  /** The bucket has not accepted it. */
  record Never() implements Sighting {}

  /** The bucket accepted it, and has no details in memory. */
  record LongAgo() implements Sighting {}

  /** The same, with what the store has of it: no digest if it was stored without, and else one. */
  record Old(List<Digest> digests) implements Sighting {}

  /**
   * The bucket accepted it lately.
   *
   * @param rowCount 0 for a claim, which stores the ID in a bucket that has none of the rows
   * @param digest the hash of its rows in that schema
   * @param epoch the one in which it was logged
   * @param stub tells which sending of the write was logged, or is 0
   * @param buckets see {@link Digest#buckets}. Unless it is 0, the rest is of the wider bucket.
   * @param strict see {@link Digest#strict}
   */
  record Recent(
      long offset,
      int rowCount,
      int schemaId,
      Digest.Kind kind,
      long digest,
      int epoch,
      int stub,
      int buckets,
      boolean strict)
      implements Sighting {
    public Recent(long offset, int rowCount, int schemaId, long xxh64, int epoch, int stub) {
      this(offset, rowCount, schemaId, Digest.Kind.XXH64, xxh64, epoch, stub, 0, true);
    }

    public Recent(long offset, int rowCount, int schemaId, long xxh64) {
      this(offset, rowCount, schemaId, xxh64, 0, 0);
    }

    /** What is kept of a logged write with this ID. See {@link Digest#offsetOfBatch}. */
    Recent keptUnder(String id) {
      return ProducerIds.isSequenced(id)
          ? new Recent(
              offset, rowCount, schemaId, kind, digest + offset, epoch, stub, buckets, strict)
          : this;
    }

    public Digest toDigest() {
      return new Digest(schemaId, kind, digest, buckets, strict);
    }
  }

  /**
   * The store must be read first. When {@code ready} completes, on the loop, asking again at once
   * gets further. It fails when the store does.
   */
  record Pending(CompletableFuture<Void> ready) implements Sighting {}
}
