package dev.firth.ids;

import dev.firth.ids.Digest.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores digests in runs like those of IDs, as keys that hold both an ID and its digest. Those sort
 * as the IDs do, so a writer's digests lie together and take about twelve bytes each.
 *
 * <p>A key has room for 32 bits of a digest. A CRC32C takes one key, and an XXH64 takes two that
 * sort side by side. docs/storage-format.md has the layouts.
 */
final class DigestKeys {
  private static final int SCHEMA_BITS = 15;
  private static final long XXH64_MARK = 1L << 62;

  private DigestKeys() {}

  /** Whether a key has room for a schema's ID, as it has for a table's first 32,768 schemas. */
  static boolean fits(int schemaId) {
    return schemaId >>> SCHEMA_BITS == 0;
  }

  /** How many keys a digest takes. */
  static int pieces(Kind kind) {
    return kind == Kind.XXH64 ? 2 : 1;
  }

  /** The least key that a digest of this ID can have. */
  static IdKey first(Kind kind, IdKey id) {
    return new IdKey(high(id.high()), low(kind, id.number()), number(kind, id.number(), 0, 0, 0));
  }

  /** The greatest. */
  static IdKey last(Kind kind, IdKey id) {
    long number = number(kind, id.number(), (1 << SCHEMA_BITS) - 1, -1, pieces(kind) - 1);
    return new IdKey(high(id.high()), low(kind, id.number()), number);
  }

  /**
   * Keeps the order of both kinds of ID, and makes them all numbered. Writers that collide in these
   * 63 bits see each other's digests, and a retry needs to match only one.
   */
  static long high(long idHigh) {
    return (idHigh ^ Long.MIN_VALUE) >>> 1;
  }

  static long low(Kind kind, long idNumber) {
    return (kind == Kind.XXH64 ? XXH64_MARK : 0) | idNumber >>> numberBits(kind);
  }

  /** Piece 0 holds the digest's low 32 bits, and piece 1 its high ones. */
  static long number(Kind kind, long idNumber, int schemaId, long digest, int piece) {
    long prefix = (idNumber & ((1L << numberBits(kind)) - 1)) << SCHEMA_BITS | schemaId;
    int bits = (int) (digest >>> (piece * Integer.SIZE));
    return (prefix * pieces(kind) + piece) << Integer.SIZE | Integer.toUnsignedLong(bits);
  }

  /** The digests in the numbers of one ID's keys. */
  static List<Digest> decode(Kind kind, List<Long> numbers) {
    List<Digest> digests = new ArrayList<>();
    for (long number : numbers) {
      long prefix = number >>> Integer.SIZE;
      int schemaId = (int) (prefix / pieces(kind)) & ((1 << SCHEMA_BITS) - 1);
      if (kind == Kind.CRC32C) {
        digests.add(new Digest(schemaId, kind, (int) number, 0, true));
      } else if (prefix % 2 == 0) {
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

  /** How many low bits of an ID's number go into the key's number. */
  private static int numberBits(Kind kind) {
    return kind == Kind.XXH64 ? 15 : 16;
  }
}
