package dev.firth.cluster.ingest;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A share that its owner has judged, and that waits for the rest of its write or follows one that
 * does.
 *
 * @param share as it came, on the heap
 * @param fresh the share as it is to be logged, or null if it adds no rows
 * @param filesCost see {@link dev.firth.cluster.flush.FileAccount#charge}
 * @param answer for a share that adds no rows
 * @param callback null if it has had its answer, and is kept only for its siblings to go by
 */
record Gathered(
    OwnedBucket bucket,
    Share share,
    @Nullable Share fresh,
    long filesCost,
    @Nullable Answer answer,
    @Nullable Consumer<Answer> callback) {

  /** Which share of which write. */
  record Slot(Candidates.Key write, int bucket) {}

  /** A share without siblings is a write by itself. */
  static Candidates.Key keyOf(Share share) {
    long token = share.siblings().any() ? share.siblings().token() : share.place().ticket();
    return new Candidates.Key(token, share.id());
  }

  /** Whether it waits for the share before it in its stream. */
  boolean follows() {
    return callback != null && !bucket.tookPrevious(share);
  }

  Slot slot() {
    return new Slot(keyOf(share), share.bucket());
  }

  /**
   * What its siblings are refused with. A parted share may yet prove to be a retry, so they are
   * turned back only for now.
   */
  Answer.@Nullable Refusal veto() {
    if (!share.siblings().any() || !(answer instanceof Answer.Refusal refusal)) {
      return null;
    }
    return refusal.code() == ErrorCode.SHARE_PARTED
        ? new Answer.Refusal(
            ErrorCode.SIBLING_PARTED,
            "Other rows of '%s' must first be compared with its first try".formatted(share.id()))
        : refusal;
  }
}
