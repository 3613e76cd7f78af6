package dev.firth.ids;

import java.nio.ByteBuffer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * What tells a retry of a write from other rows under its ID.
 *
 * @param schemaId the schema that the rows were encoded in
 * @param value the hash of that encoding
 * @param buckets the N that chose the rows, or 0 if their bucket has not been split since
 */
public record Digest(int schemaId, long value, int buckets) {
  private static final XXHash64 HASH = XXHashFactory.fastestInstance().hash64();

  /** Stands for the value of a write that has none, and so cannot be compared with a repeat. */
  public static final long NONE = 0;

  public Digest(int schemaId, long xxh64) {
    this(schemaId, xxh64, 0);
  }

  /** The value to store for a new write's rows. The buffer's position does not move. */
  public static long of(ByteBuffer rows) {
    return HASH.hash(rows, rows.position(), rows.remaining(), 0);
  }

  /** Whether these rows, encoded in this digest's schema, are the ones that it was made of. */
  public boolean matches(ByteBuffer rows) {
    return of(rows) == value;
  }

  /**
   * A Kafka producer needs the offset of a repeat, however old. So the digest of its batch is the
   * hash of the records plus the offset. For other records, this gives a number that is almost
   * surely no offset.
   */
  public long offsetOfBatch(long recordsHash) {
    return value - recordsHash;
  }

  Digest in(IdSnapshot.Digests run) {
    return new Digest(schemaId, value, run.buckets());
  }
}
