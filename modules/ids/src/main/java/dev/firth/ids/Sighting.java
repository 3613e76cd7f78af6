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
   * @param digest the hash of its rows in that schema, or {@link Digest#NONE}
   * @param epoch the one in which it was logged
   * @param stub tells which sending of the write was logged, or is 0
   * @param buckets see {@link Digest#buckets}. Unless it is 0, the rest is of the wider bucket.
   */
  record Recent(
      long offset, int rowCount, int schemaId, long digest, int epoch, int stub, int buckets)
      implements Sighting {
    public Recent(long offset, int rowCount, int schemaId, long xxh64, int epoch, int stub) {
      this(offset, rowCount, schemaId, xxh64, epoch, stub, 0);
    }

    public Recent(long offset, int rowCount, int schemaId, long xxh64) {
      this(offset, rowCount, schemaId, xxh64, 0, 0);
    }

    /** What is kept of a logged write with this ID. See {@link Digest#offsetOfBatch}. */
    Recent keptUnder(String id) {
      return ProducerIds.isSequenced(id)
          ? new Recent(offset, rowCount, schemaId, digest + offset, epoch, stub, buckets)
          : this;
    }

    public List<Digest> digests() {
      return digest == Digest.NONE ? List.of() : List.of(new Digest(schemaId, digest, buckets));
    }
  }

  /**
   * The store must be read first. When {@code ready} completes, on the loop, asking again at once
   * gets further. It fails when the store does.
   */
  record Pending(CompletableFuture<Void> ready) implements Sighting {}
}
