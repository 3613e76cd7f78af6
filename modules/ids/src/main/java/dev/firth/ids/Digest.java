package dev.firth.ids;

/**
 * What tells a retry of a write from other rows under its ID.
 *
 * <p>Digests are stored in runs like those of IDs, as keys that hold both an ID and its digest.
 * Those sort as the IDs do, so a writer's digests lie together and take about seven bytes each.
 *
 * @param schemaId the schema that the rows were encoded in
 * @param crc the CRC32C of that encoding
 * @param buckets the N that chose the rows, or 0 if their bucket has not been split since
 */
public record Digest(int schemaId, int crc, int buckets) {
  private static final int NUMBER_BITS = 16;
  private static final int SCHEMA_BITS = 15;
  private static final int DIGEST_BITS = SCHEMA_BITS + Integer.SIZE;
  private static final long DIGEST_MASK = (1L << DIGEST_BITS) - 1;

  public Digest(int schemaId, int crc) {
    this(schemaId, crc, 0);
  }

  Digest under(int count) {
    return new Digest(schemaId, crc, count);
  }

  /** The least key that a digest of this ID can have. */
  static IdKey first(IdKey id) {
    return new IdKey(high(id.high()), low(id.number()), number(id.number(), 0));
  }

  /** The greatest. */
  static IdKey last(IdKey id) {
    return new IdKey(high(id.high()), low(id.number()), number(id.number(), DIGEST_MASK));
  }

  static Digest of(long keyNumber) {
    return new Digest((int) ((keyNumber & DIGEST_MASK) >>> Integer.SIZE), (int) keyNumber);
  }

  /** Whether a key has room for a schema's ID, as it has for a table's first 32,768 schemas. */
  static boolean fits(long schemaAndCrc) {
    return schemaAndCrc >>> DIGEST_BITS == 0;
  }

  /**
   * Keeps the order of both kinds of ID, and makes them all numbered. Writers that collide in these
   * 63 bits see each other's digests, and a retry needs to match only one.
   */
  static long high(long idHigh) {
    return (idHigh ^ Long.MIN_VALUE) >>> 1;
  }

  static long low(long idNumber) {
    return idNumber >>> NUMBER_BITS;
  }

  static long number(long idNumber, long schemaAndCrc) {
    return ((idNumber & ((1 << NUMBER_BITS) - 1)) << DIGEST_BITS) | schemaAndCrc;
  }
}
