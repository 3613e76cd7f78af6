package dev.firth.wire;

import java.nio.ByteBuffer;

/**
 * A write on its way to a bucket's owner, or the part of one that a bucket logs.
 *
 * @param id the write ID
 * @param place keeps a pipelined stream in order across retries, routes and owners
 * @param schemaId the Iceberg schema that the rows are encoded in
 * @param rows the encoded rows, from position to limit. Readers never move the position.
 * @param granted it is sent on an {@link Answer.Grant}, so the owner has kept room for it
 * @param basis the definition of the table that the rows were made for
 * @param spread its rows may fall in any buckets. {@code bucket} then only chooses the node that
 *     coordinates it, and the stream in which it has its place.
 * @param digest the hash of a {@linkplain ProducerIds#isSequenced producer's} records as they were
 *     sent, which tells a retry whatever the schema. It is 0 for any other write.
 * @param batch the rest of what is known of such a producer's batch
 * @param lease by which the rows can be kept beyond the call that lends them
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
    Basis basis,
    boolean spread,
    long digest,
    ProducerBatch batch,
    Lease lease)
    implements Request {

  /** A write whose retries are told by its rows. */
  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows,
      boolean granted,
      Basis basis,
      boolean spread) {
    this(
        table,
        bucket,
        id,
        place,
        schemaId,
        rowCount,
        rows,
        granted,
        basis,
        spread,
        0,
        ProducerBatch.NONE,
        Lease.NONE);
  }

  /** A write of one bucket that names no revision of its table. */
  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows) {
    this(table, bucket, id, place, schemaId, rowCount, rows, false, Basis.NONE, false);
  }

  public Share on(Basis other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, granted, other, spread, digest, batch,
        lease);
  }

  /** The same rows, in other bytes. */
  public Share with(ByteBuffer other) {
    return new Share(
        table,
        bucket,
        id,
        place,
        schemaId,
        rowCount,
        other,
        granted,
        basis,
        spread,
        digest,
        batch,
        Lease.NONE);
  }

  /** Those of the write's rows that fall in one bucket. */
  public Share part(int itsBucket, int itsRowCount, ByteBuffer itsRows) {
    return new Share(
        table, itsBucket, id, place, schemaId, itsRowCount, itsRows, granted, basis, false);
  }

  public Share asGranted() {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, true, basis, spread, digest, batch,
        lease);
  }

  public Share asSpread() {
    return new Share(table, bucket, id, place, schemaId, rowCount, rows, granted, basis, true)
        .leased(lease);
  }

  public Share at(Place other) {
    return new Share(
        table, bucket, id, other, schemaId, rowCount, rows, granted, basis, spread, digest, batch,
        lease);
  }

  /** The same rows as a producer's batch with this ID and digest. */
  public Share named(String itsId, long itsDigest) {
    return new Share(
        table, bucket, itsId, place, schemaId, rowCount, rows, granted, basis, spread, itsDigest,
        batch, lease);
  }

  public Share withBatch(ProducerBatch other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, granted, basis, spread, digest, other,
        lease);
  }

  public Share leased(Lease other) {
    return new Share(
        table, bucket, id, place, schemaId, rowCount, rows, granted, basis, spread, digest, batch,
        other);
  }

  /** This share with rows that stay valid for as long as its lease is retained. */
  public Share retainable() {
    return lease == Lease.NONE ? detached() : this;
  }

  /** This share with rows that outlive the network buffer it was read from. */
  public Share detached() {
    if (!rows.isDirect() && lease == Lease.NONE) {
      return this;
    }
    byte[] copy = new byte[rows.remaining()];
    rows.get(rows.position(), copy);
    return with(ByteBuffer.wrap(copy));
  }
}
