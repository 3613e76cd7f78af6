package dev.firth.ids;

import java.util.ArrayList;
import java.util.List;

/**
 * Stores digests in runs like those of IDs, as keys that hold both an ID and its digest. Those sort
 * as the IDs do, so a writer's digests lie together and take about twelve bytes each.
 *
 * <p>A key has room for 32 bits of a digest. So each takes two that sort side by side.
 * docs/storage-format.md has the layout.
 */
final class DigestKeys {
  /** How many keys a digest takes. */
  static final int PIECES = 2;

  /** How many low bits of an ID's number go into the key's number. */
  private static final int NUMBER_BITS = 15;

  private static final int SCHEMA_BITS = 15;
  private static final long XXH64_MARK = 1L << 62;

  private DigestKeys() {}

  /** Whether a key has room for a schema's ID, as it has for a table's first 32,768 schemas. */
  static boolean fits(int schemaId) {
    return schemaId >>> SCHEMA_BITS == 0;
  }

  /** The least key that a digest of this ID can have. */
  static IdKey first(IdKey id) {
    return new IdKey(high(id.high()), low(id.number()), number(id.number(), 0, 0, 0));
  }

  /** The greatest. */
  static IdKey last(IdKey id) {
    long number = number(id.number(), (1 << SCHEMA_BITS) - 1, -1, PIECES - 1);
    return new IdKey(high(id.high()), low(id.number()), number);
  }

  /**
   * Keeps the order of both kinds of ID, and makes them all numbered. Writers that collide in these
   * 63 bits see each other's digests, and a retry needs to match only one.
   */
  static long high(long idHigh) {
    return (idHigh ^ Long.MIN_VALUE) >>> 1;
  }

  static long low(long idNumber) {
    return XXH64_MARK | idNumber >>> NUMBER_BITS;
  }

  /** Piece 0 holds the digest's low 32 bits, and piece 1 its high ones. */
  static long number(long idNumber, int schemaId, long digest, int piece) {
    long prefix = (idNumber & ((1L << NUMBER_BITS) - 1)) << SCHEMA_BITS | schemaId;
    int bits = (int) (digest >>> (piece * Integer.SIZE));
    return (prefix * PIECES + piece) << Integer.SIZE | Integer.toUnsignedLong(bits);
  }

  /** The digests in the numbers of one ID's keys. */
  static List<Digest> decode(List<Long> numbers) {
    List<Digest> digests = new ArrayList<>();
    for (long number : numbers) {
      long prefix = number >>> Integer.SIZE;
      int schemaId = (int) (prefix / PIECES) & ((1 << SCHEMA_BITS) - 1);
      if (prefix % 2 == 0) {
        for (long other : numbers) {
          if (other >>> Integer.SIZE == prefix + 1) {
            long value = other << Integer.SIZE | Integer.toUnsignedLong((int) number);
            digests.add(new Digest(schemaId, value));
          }
        }
      }
    }
    return digests;
  }
}
