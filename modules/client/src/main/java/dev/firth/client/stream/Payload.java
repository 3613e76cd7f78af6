package dev.firth.client.stream;

import dev.firth.client.route.Route;
import dev.firth.wire.Basis;
import java.nio.ByteBuffer;

/**
 * A write's encoded rows, and where they go.
 *
 * @param route the bucket of the rows or, if they are spread, one whose owner should coordinate
 * @param buckets the N under which the rows all fall in that bucket, or {@link #SPREAD}
 * @param rows from position to limit. The bytes never change.
 */
public record Payload(
    Route route, int buckets, int schemaId, Basis basis, int rowCount, ByteBuffer rows) {
  /** Stands for N where the rows may fall in any buckets. */
  public static final int SPREAD = 0;

  /** Rows in a table's first schema, which name no revision. */
  public Payload(Route route, int buckets, int rowCount, ByteBuffer rows) {
    this(route, buckets, 0, Basis.NONE, rowCount, rows);
  }

  boolean isSpread() {
    return buckets == SPREAD;
  }

  public Payload spread() {
    return new Payload(route, SPREAD, schemaId, basis, rowCount, rows);
  }

  /** Whether a key may be in both. The two may be from either side of a doubling. */
  boolean overlaps(Payload other) {
    int fewer = Math.max(1, Math.min(buckets, other.buckets));
    return route.table().equals(other.route.table())
        && route.bucket() % fewer == other.route.bucket() % fewer;
  }
}
