package dev.firth.client;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a cluster has gone back to an older copy of its store. One client's writes get
 * rising offsets in each bucket, so a lower one means that acknowledged rows are gone. Used on the
 * client's I/O thread.
 */
final class OffsetWatch {
  private static final class Latest {
    long write = -1;
    long endOffset;
  }

  private final Map<Route, Latest> byBucket = new HashMap<>(2);

  /**
   * Takes the acks of the client's write with this number, and returns the failure to report if
   * they have gone back. Each bucket reports one loss once.
   */
  Answer.@Nullable Refusal check(KnownTable table, long write, List<Answer.Ack> acks) {
    Answer.Refusal wentBack = null;
    for (Answer.Ack ack : acks) {
      Latest latest = byBucket.computeIfAbsent(table.route(ack.bucket()), unused -> new Latest());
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
    return wentBack;
  }
}
