package dev.firth.cluster.ingest;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.firth.wire.Basis;
import java.util.List;

/**
 * What one owner is to log of a bundle. The rows travel beside it, one buffer for each piece.
 *
 * @param token from the owner's {@link Promise}
 * @param stampMs the bundle's time of day, which decides the version that it enters
 * @param tie see {@link dev.firth.tables.Flush#tie}
 * @param tentative false if the coordinator itself owns all of it, so that it counts as it is
 *     logged
 */
public record BundlePart(
    long token, long stampMs, long tie, boolean tentative, List<Write> writes) {

  /** One write, with the digest of all its rows. */
  public record Write(
      String id, long digest, long ticket, int schemaId, Basis basis, List<Piece> pieces) {}

  /** A write's rows in one bucket. One without rows claims the ID in its home. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Piece(int bucket, int rowCount, int length) {}

  /** Where a piece has come to lie. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Placed(long epoch, long offset) {}
}
