package dev.firth.wire;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The rows of one write that fall in one bucket: the unit that is logged atomically and once.
 *
 * @param id the write ID
 * @param place keeps a pipelined stream in order across retries, routes and owners
 * @param schemaId the Iceberg schema that the rows are encoded in
 * @param rows the encoded rows, from position to limit. Readers never move the position.
 * @param granted it is sent on an {@link Answer.Grant}, so the owner has kept room for it
 * @param wholeFrom the least N under which its bucket would get these rows of the write and no
 *     others, or 0 if the sender does not say
 * @param basis the definition of the table that the rows were made for
 * @param siblings the shares that it is taken with, or not at all
 */
public record Share(
    TableRef table,
    int bucket,
    String id,
    Place place,
    int schemaId,
    int rowCount,
    ByteBuffer rows,
    boolean granted,
    int wholeFrom,
    Basis basis,
    Siblings siblings)
    implements Request {

  /**
   * Finds {@link #wholeFrom()} for the part of a write that goes to this bucket.
   *
   * @param buckets any N that the table has had
   * @param parts all of the write's
   */
  public static <T> int wholeFrom(
      int bucket, int buckets, List<T> parts, ToIntFunction<T> bucketOf) {
    // Every N that the table has had is this odd number times a power of two.
    int odd = buckets / Integer.lowestOneBit(buckets);
    int power = 1;
    for (T part : parts) {
      // Two parts are in one bucket under each N that divides their distance.
      int distance = bucketOf.applyAsInt(part) - bucket;
      if (Integer.lowestOneBit(distance) >= power && distance % odd == 0) {
        power = 2 * Integer.lowestOneBit(distance);
      }
    }
    return odd * power;
  }

  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows) {
    this(table, bucket, id, place, schemaId, rowCount, rows, false, 0);
  }

  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows,
      boolean granted,
      int wholeFrom) {
    this(table, bucket, id, place, schemaId, rowCount, rows, granted, wholeFrom, Basis.NONE);
  }

  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows,
      boolean granted,
      int wholeFrom,
      Basis basis) {
    this(
        table,
        bucket,
        id,
        place,
        schemaId,
        rowCount,
        rows,
        granted,
        wholeFrom,
        basis,
        Siblings.NONE);
  }

  public Share among(Siblings other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, granted, wholeFrom, basis, other);
  }

  public Share on(Basis other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, granted, wholeFrom, other, siblings);
  }

  /** The same rows, in other bytes. */
  public Share with(ByteBuffer other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, other, granted, wholeFrom, basis, siblings);
  }

  public Share asGranted() {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, true, wholeFrom, basis, siblings);
  }

  public Share at(Place other) {
    return new Share(
        table, bucket, id, other, schemaId, rowCount, rows, granted, wholeFrom, basis, siblings);
  }

  /** This share with rows that outlive the network buffer it was read from. */
  public Share detached() {
    if (!rows.isDirect()) {
      return this;
    }
    byte[] copy = new byte[rows.remaining()];
    rows.get(rows.position(), copy);
    return with(ByteBuffer.wrap(copy));
  }
}
