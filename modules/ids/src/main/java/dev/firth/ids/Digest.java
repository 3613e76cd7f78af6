package dev.firth.ids;

import dev.firth.runtime.Crc;
import java.nio.ByteBuffer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * What tells a retry of a write from other rows under its ID.
 *
 * @param schemaId the schema that the rows were encoded in
 * @param value the hash of that encoding
 * @param buckets the N that chose the rows, or 0 if their bucket has not been split since
 * @param strict false if a release up to 0.4.0 logged the write, and may have changed its values
 */
public record Digest(int schemaId, Kind kind, long value, int buckets, boolean strict) {
  private static final XXHash64 HASH = XXHashFactory.fastestInstance().hash64();

  /** The hash function of a digest. */
  public enum Kind {
    /**
     * Stored up to release 0.3.0, and now only compared. It is linear, so it is the same for all
     * values of one length that end in their own CRC32C.
     */
    CRC32C,
    XXH64;

    /** Hashes a buffer's remaining bytes. Its position does not move. */
    public long of(ByteBuffer rows) {
      return this == CRC32C ? Crc.of(rows) : HASH.hash(rows, rows.position(), rows.remaining(), 0);
    }
  }

  public Digest(int schemaId, long xxh64) {
    this(schemaId, Kind.XXH64, xxh64, 0, true);
  }

  /** The value to store for a new write's rows. */
  public static long of(ByteBuffer rows) {
    return Kind.XXH64.of(rows);
  }

  /** Whether these rows, encoded in this digest's schema, are the ones that it was made of. */
  public boolean matches(ByteBuffer rows) {
    return kind.of(rows) == value;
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
    return new Digest(schemaId, kind, value, run.buckets(), run.strict());
  }
}
