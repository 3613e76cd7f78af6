package dev.firth.cluster.routing;

import dev.firth.cluster.Context;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Timing;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps a node that has been replaced from passing writes on. If its clocks were stopped with it,
 * it sees no pause, and admits writes by revocations of any age. Its own log is sealed by then, but
 * other owners' are not. So a forwarded share says when its sender was last known to be live, and
 * the owner judges that by its own clock, which costs no trip.
 */
final class SenderProof {
  /** A spare's heartbeats are this far apart, and a share may then come by letter. */
  private static final long GOOD_FOR_MS = Timing.SPARE_BEAT_MS + Timing.LETTER_MS;

  private final Context context;
  private final Health health;

  SenderProof(Context context, Health health) {
    this.context = context;
    this.health = health;
  }

  Request attach(Request request) {
    return request instanceof Share share && share.basis().checked()
        ? share.on(share.basis().sentByNodeLiveAt(second(health.liveWallMs())))
        : request;
  }

  /** Hands a request from a peer on without its proof, or refuses it if that is too old. */
  void check(
      Request request, Consumer<Answer> callback, BiConsumer<Request, Consumer<Answer>> next) {
    if (!(request instanceof Share share) || share.basis().senderLiveSecond() == 0) {
      next.accept(request, callback);
    } else if (share.basis().senderLiveSecond() >= second(context.loop().wallMs() - GOOD_FOR_MS)) {
      next.accept(share.on(share.basis().sentByNodeLiveAt(0)), callback);
    } else {
      callback.accept(
          new Answer.Refusal(
              ErrorCode.NOT_OWNER, "the node that passed it on has had no heartbeat for too long"));
    }
  }

  /** Counts from 2020, so that 31 bits last until 2088. An earlier time gives 0. */
  private static int second(long wallMs) {
    return Math.clamp(Math.ceilDiv(wallMs, 1_000) - 1_577_836_800L, 0, Integer.MAX_VALUE);
  }
}
