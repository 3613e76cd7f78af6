package dev.firth.cluster.bundle;

import dev.firth.cluster.Context;
import dev.firth.ids.Digest;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Caches answers that took so long that the sender may have timed out, so that its retry is
 * answered at once. Asking the owners again would be just as slow, and could time out again.
 */
final class LateAnswers {
  private record Sent(int schemaId, long digest, int bucket, boolean spread, int buckets) {
    Sent(Share share, int buckets) {
      this(share.schemaId(), Digest.of(share.rows()), share.bucket(), share.spread(), buckets);
    }
  }

  private record Kept(Sent sent, int stub, List<Answer.Ack> acks) {}

  private final Context context;
  private final Map<String, Kept> byId = new HashMap<>();

  LateAnswers(Context context) {
    this.context = context;
  }

  /** Takes note of where a write's rows lie among so many buckets. */
  void answered(PendingWrite write, int buckets, List<Answer.Ack> acks) {
    if (context.loop().nowMs() - write.arrivedMs > Timeouts.OVERDUE_MS) {
      String id = write.id();
      Kept kept = new Kept(new Sent(write.sent, buckets), write.sent.place().stub(), acks);
      byId.put(id, kept);
      context.life().after(Timeouts.HANDOFF_MS, () -> byId.remove(id, kept));
    }
  }

  /** The answer to a retry of the very same bytes, or null if the owners must be asked. */
  @Nullable List<Answer.Ack> find(Share retry, int buckets) {
    if (!(byId.get(retry.id()) instanceof Kept kept)
        || !kept.sent.equals(new Sent(retry, buckets))) {
      return null;
    }
    if (kept.stub == retry.place().stub()) {
      return kept.acks;
    } else if (kept.acks.stream().anyMatch(ack -> ack.owner().equals(Answer.Ack.FORMER_OWNER))) {
      // A duplicate's answer names today's owners.
      return null;
    }
    return kept.acks.stream()
        .map(a -> new Answer.Ack(a.bucket(), a.epoch(), a.offset(), a.rows(), true, a.owner()))
        .toList();
  }
}
