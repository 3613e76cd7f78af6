package dev.firth.wire;

import java.nio.ByteBuffer;

/**
 * The rows of one write that fall in one bucket: the unit that is logged atomically and once.
 *
 * @param id the write ID
 * @param place keeps a pipelined stream in order across retries, routes and owners
 * @param schemaId the Iceberg schema that the rows are encoded in
 * @param rows the encoded rows, from position to limit. Readers never move the position.
 * @param granted it is sent on an {@link Answer.Grant}, so the owner has kept room for it
 */
public record Share(
    TableRef table,
    int bucket,
    String id,
    Place place,
    int schemaId,
    int rowCount,
    ByteBuffer rows,
    boolean granted)
    implements Request {

  public Share(
      TableRef table,
      int bucket,
      String id,
      Place place,
      int schemaId,
      int rowCount,
      ByteBuffer rows) {
    this(table, bucket, id, place, schemaId, rowCount, rows, false);
  }

  public Share asGranted() {
    return new Share(table, bucket, id, place, schemaId, rowCount, rows, true);
  }

  public Share at(Place other) {
    return new Share(table, bucket, id, other, schemaId, rowCount, rows, granted);
  }

  /** This share with rows that outlive the network buffer it was read from. */
  public Share detached() {
    if (!rows.isDirect()) {
      return this;
    }
    byte[] copy = new byte[rows.remaining()];
    rows.get(rows.position(), copy);
    return new Share(table, bucket, id, place, schemaId, rowCount, ByteBuffer.wrap(copy), granted);
  }
}
