package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps nodes of an earlier release from running beside these. Its members must all be stopped, and
 * are frozen in case they are only paused. Then the heads and the roster get formats that they
 * refuse to read, so none can change a table or join again.
 */
public final class Upgrade {
  /** The cause of a refusal to start, which no retry would change. */
  private static final class StillRunning extends Exception {
    private static final long serialVersionUID = 1L;
  }

  private Upgrade() {}

  /** Whether a node failed to join because one of an earlier release is running. */
  public static boolean refused(Throwable error) {
    return error.getCause() instanceof StillRunning;
  }

  /** Freezes the members, or fails without having written if any of them is heard from. */
  static CompletableFuture<Void> fence(Context context, List<Member> members) {
    return Futures.map(members, member -> NodeRecord.read(context.storage(), member.id()))
        .thenApply(all -> all.stream().filter(Upgrade::live).toList())
        .thenCompose(
            live ->
                context
                    .loop()
                    .sleep(live.isEmpty() ? 0 : Timing.SILENT_MS)
                    .thenCompose(_ -> Futures.each(live, before -> requireSilent(context, before)))
                    .thenCompose(_ -> Futures.each(live, before -> freeze(context, before))));
  }

  private static CompletableFuture<Void> requireSilent(Context context, Stored<NodeRecord> before) {
    return NodeRecord.read(context.storage(), before.value().member().id())
        .thenAccept(after -> refuseIf(live(after) && !after.equals(before), after));
  }

  private static CompletableFuture<Void> freeze(Context context, Stored<NodeRecord> record) {
    Progress progress = record.value().progress();
    return NodeRecord.move(
            context.loop(), context.storage(), record, NodeRecord.State.FROZEN, progress)
        .thenAccept(after -> refuseIf(live(after), after));
  }

  private static boolean live(Stored<NodeRecord> record) {
    return record.value().state() == NodeRecord.State.LIVE;
  }

  private static void refuseIf(boolean running, Stored<NodeRecord> record) {
    if (running) {
      Member member = record.value().member();
      throw new FirthException(
          ErrorCode.INVALID,
          ("%s at %s runs an earlier release of Firth, which cannot share a store with this one."
                  + " Stop every such node, then start the new ones.")
              .formatted(member.name(), member.url()),
          new StillRunning());
    }
  }
}
