package dev.firth.cluster.ingest;

import dev.firth.wire.Basis;
import java.util.List;

/**
 * What one owner is to log of a bundle. The rows travel beside it, as one piece for each write and
 * bucket. A piece without rows claims the ID in its home.
 *
 * @param token from the owner's {@link Promise}
 * @param stampMs the bundle's time of day, which decides the version that it enters
 * @param tie see {@link dev.firth.tables.Flush#tie}
 * @param tentative false if the coordinator itself owns all of it, so that it counts as it is
 *     logged
 */
public record BundlePart(
    long token, long stampMs, long tie, boolean tentative, List<Write> writes) {

  /** One write, with the digest of all its rows, and the number of its pieces here. */
  public record Write(String id, long digest, long ticket, int schemaId, Basis basis, int pieces) {}

  /** Where the pieces have come to lie, in their order. */
  public record Placed(List<Long> epochs, List<Long> offsets) {
    public static final Placed NOWHERE = new Placed(List.of(), List.of());
  }
}
