package dev.firth.server.stream;

import dev.firth.rows.OtherSchema;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.server.ingest.Target;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.ProducerIds;
import dev.firth.wire.Share;
import org.jspecify.annotations.Nullable;

/**
 * A share that came encoded, checked against the revision of its table that this node knows.
 *
 * @param ifNew why its rows no longer fit the table. It is refused so unless it is a repeat.
 */
record CheckedShare(Share share, RowSchema schema, @Nullable FirthException ifNew) {
  /** Whether the table is known well enough to check the share. Never so for typed JSON. */
  static boolean canCheck(Share share, Target target) {
    StreamLayout layout = target.table().layout();
    return share.basis().revision() <= layout.revision()
        && layout.schemas().containsKey(share.schemaId())
        && share.bucket() < layout.buckets();
  }

  /** For a share that a peer has checked, and that keeps the basis which that gave it. */
  static CheckedShare fromPeer(Share share, Target target) {
    return new CheckedShare(share, check(share, target, share.basis().specId()), null);
  }

  /** Throws if the table has never taken such rows. */
  static CheckedShare fromClient(Share share, Target target) {
    Frames.checkIdOfWrite(share.id());
    requireSameHistory(share, target);
    try {
      return under(target.schema().specId(), share, target, null);
    } catch (FirthException misfit) {
      for (int specId : target.compiled().otherSpecs()) {
        try {
          return under(specId, share, target, misfit);
        } catch (FirthException _) {
          // It may fit one that is earlier still.
        }
      }
      throw misfit;
    }
  }

  /** The share's numbers may be from changes that a restore has undone, and now mean others. */
  private static void requireSameHistory(Share share, Target target) {
    Basis sent = share.basis();
    if (sent.schemaChecksum() == 0) {
      return;
    }
    boolean forCurrent = sent.revision() == target.revision() && sent.claim() == Basis.Claim.NEW;
    if (!canCheck(share, target)
        || sent.schemaChecksum() != target.compiled().checksum(share.schemaId())
        || (forCurrent && share.schemaId() != target.schema().schemaId())) {
      // A sender that names a revision can encode its values again, and any can change the bucket.
      boolean curable = sent.revision() != 0 || share.bucket() >= target.table().layout().buckets();
      throw new FirthException(
          curable ? ErrorCode.STALE_REVISION : ErrorCode.CONFLICT,
          ("The rows are for columns or buckets that %s does not have, as after a restore."
                  + " Look the table up, and write them again")
              .formatted(target.table().ref()));
    }
  }

  private static CheckedShare under(
      int specId, Share share, Target target, @Nullable FirthException misfit) {
    RowSchema schema = check(share, target, specId);
    Basis sent = share.basis();
    FirthException ifNew = misfit;
    if (share.schemaId() != target.schema().schemaId()) {
      OtherSchema other = target.compiled().other(share.schemaId());
      other.requireUsable();
      // A sender that names a revision is turned back, and can encode its values again.
      if (sent.revision() == 0 && ifNew == null) {
        ifNew = other.lostValue(share.rows(), share.rowCount());
      }
    }
    boolean outdated = ifNew != null || mayBeEncodedOtherwise(share, target);
    Basis.Claim claim = outdated ? Basis.Claim.REPEAT : sent.claim();
    return new CheckedShare(share.on(new Basis(target.revision(), specId, claim)), schema, ifNew);
  }

  /** Whether its sender might make other rows of the same values, if it knew the table as it is. */
  private static boolean mayBeEncodedOtherwise(Share share, Target target) {
    Basis sent = share.basis();
    if (sent.revision() == 0 || sent.revision() == target.revision()) {
      return false;
    }
    return sent.schemaChecksum() == 0
        || !target
            .compiled()
            .changedSince(share.schemaId())
            .areNullIn(share.rows(), share.rowCount());
  }

  private static RowSchema check(Share share, Target target, int specId) {
    StreamTable table = target.table();
    if (share.basis().revision() > target.revision()) {
      throw new FirthException(
          ErrorCode.INVALID, table.ref() + " has no revision " + share.basis().revision());
    }
    if (share.bucket() >= table.layout().buckets()) {
      throw new FirthException(ErrorCode.INVALID, table.ref() + " has no bucket " + share.bucket());
    }
    // The sender may have chosen the bucket under any N that the table has had, so this goes by the
    // first N, and the owner checks the rest. Under one bucket, any key passes.
    int buckets = share.spread() || ProducerIds.isProduced(share.id()) ? 1 : table.firstBuckets();
    RowSchema schema = target.compiled().forShares(share.schemaId(), specId, buckets);
    schema.check(share.rows(), share.rowCount(), share.bucket() % buckets);
    return schema;
  }
}
