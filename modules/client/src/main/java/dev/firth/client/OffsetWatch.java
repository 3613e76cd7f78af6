package dev.firth.client;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a cluster has gone back to an older copy of its store. One client's writes get
 * rising offsets in each bucket, so a lower one means that acknowledged rows are gone.
 */
final class OffsetWatch {
  private static final class Latest {
    long write = -1;
    long endOffset;
  }

  private record Bucket(TableRef table, int number) {}

  private final Map<Bucket, Latest> byBucket = new HashMap<>(2);
  private final @Nullable Consumer<FirthException> onLoss;

  /** Without {@code onLoss}, the write that shows a loss fails. */
  OffsetWatch(@Nullable Consumer<FirthException> onLoss) {
    this.onLoss = onLoss;
  }

  /** For a new session, which numbers its writes anew. Late acks of the old cannot mislead it. */
  synchronized OffsetWatch successor() {
    OffsetWatch next = new OffsetWatch(onLoss);
    byBucket.forEach((bucket, latest) -> next.latestIn(bucket).endOffset = latest.endOffset);
    return next;
  }

  private Latest latestIn(Bucket bucket) {
    return byBucket.computeIfAbsent(bucket, unused -> new Latest());
  }

  /**
   * Takes the acks of the client's write with this number, and returns the failure to report if
   * they have gone back. Each bucket reports one loss once.
   */
  synchronized Answer.@Nullable Refusal check(
      KnownTable table, String id, long write, List<Answer.Ack> acks) {
    Answer.Refusal wentBack = null;
    for (Answer.Ack ack : acks) {
      Latest latest = latestIn(new Bucket(table.route(ack.bucket()).table(), ack.bucket()));
      if (ack.duplicate() || write <= latest.write) {
        continue;
      }
      if (ack.offset() < latest.endOffset) {
        wentBack =
            new Answer.Refusal(
                ErrorCode.CONFLICT,
                ("It was written, but at offset %d of bucket %d, where earlier writes had reached %d."
                        + " The cluster has gone back to an older copy of its store."
                        + " Send the writes since that copy again under their IDs")
                    .formatted(ack.offset(), ack.bucket(), latest.endOffset));
      }
      latest.write = write;
      latest.endOffset = ack.offset() + ack.rows();
    }
    if (wentBack != null && onLoss != null) {
      onLoss.accept(new FirthException(wentBack.code(), "Write " + id + ": " + wentBack.message()));
      return null;
    }
    return wentBack;
  }
}
