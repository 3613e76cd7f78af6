package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.LogGuard;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a node's log position to one of its heirs just before it acknowledges writes. The heir that
 * freezes the node's record first asks the others, and stores the position in it. Otherwise, if the
 * store lost a segment written after the last heartbeat, the log would simply seem shorter.
 * Acknowledgements do not wait for the message to arrive.
 */
public final class LogEnds implements LogGuard {
  private static final String TELL = "log-end";

  record Word(String incarnation, long position) {}

  private final Context context;
  private final Health health;
  private final Heartbeat heartbeat;
  private final ClusterClock clock;

  /** Which heir is told. It is the next one whenever one fails to answer. */
  private int turn;

  public LogEnds(Context context, Health health, Heartbeat heartbeat) {
    this.clock = context.clock();
    this.context = context;
    this.health = health;
    this.heartbeat = heartbeat;
    context.peers().serve(TELL, body -> hear(Json.read(body, Word.class)));
  }

  @Override
  public CompletableFuture<?> checkClock() {
    return health.clockCheck().check();
  }

  @Override
  public long clockLeadMs() {
    return clock.leadMs();
  }

  /** The last heartbeat is the one recent object that is never deleted. */
  @Override
  public CompletableFuture<?> checkStore() {
    return NodeRecord.read(context.storage(), context.self().id(), heartbeat.beats());
  }

  @Override
  public long checkedWriteMs() {
    return heartbeat.provenMs();
  }

  @Override
  public boolean checkIsSlow() {
    return NodeRecord.isSlow(context.storage(), context.self());
  }

  @Override
  public void reached(long position) {
    heartbeat.logReached(position);
    List<Member> heirs = health.heirs(context.self());
    if (!heirs.isEmpty()) {
      int told = turn % heirs.size();
      Word word = new Word(context.self().id(), position);
      Futures.on(
          tell(context, heirs.get(told), word, Timing.TRIP_MS), _ -> {}, _ -> turn = told + 1);
    }
  }

  /** Learns what the other heirs have been told of a node's log, as far as they answer promptly. */
  static CompletableFuture<Void> gather(Context context, Watch watch, List<Member> heirs) {
    Word nothing = new Word(watch.member().id(), 0);
    return Futures.each(
        heirs.stream().filter(heir -> !context.isSelf(heir)).toList(),
        heir ->
            tell(context, heir, nothing, Timing.TRIP_MS / 2)
                .thenAccept(answer -> watch.logReached(Json.read(answer, Long.class)))
                .exceptionally(_ -> null));
  }

  private static CompletableFuture<byte[]> tell(
      Context context, Member heir, Word word, long timeoutMs) {
    return context.peers().call(heir.url(), TELL, Json.write(word), timeoutMs);
  }

  /** Answers with the furthest position that this node has been told. */
  private CompletableFuture<byte[]> hear(Word word) {
    long position = 0;
    for (Watch watch : health.watches()) {
      if (watch.member().id().equals(word.incarnation())) {
        position = watch.logReached(word.position());
      }
    }
    return completedFuture(Json.write(position));
  }
}
