package dev.firth.cluster.routing;

import dev.firth.runtime.Loop;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares that this node turned back before their owner saw them.
 *
 * <p>An owner takes a share once it knows the ID that the share follows. If that one is a repeat,
 * the owner knows it from long ago, and cannot tell that it was turned back this time, perhaps
 * behind a new write. So whoever turns a share back must also turn back those that follow it.
 */
public final class Gaps {
  private static final int MOST = 20_000;

  /** By then the sender has long heard of the refusal. */
  private static final long MEMORY_MS = 15_000;

  private record Key(TableRef table, int bucket, String id) {}

  private final Loop loop;
  private final LinkedHashSet<Key> turnedBack = new LinkedHashSet<>();
  private long lastMs;

  public Gaps(Loop loop) {
    this.loop = loop;
  }

  /** Notes that a share is turned back, and gives the refusal. */
  public Answer.Refusal turnBack(Share share, ErrorCode code, String message) {
    turnedBack.addLast(key(share, share.id()));
    if (turnedBack.size() > MOST) {
      turnedBack.removeFirst();
    }
    lastMs = loop.nowMs();
    return new Answer.Refusal(code, message);
  }

  /** The refusal for a share that follows one which was turned back, or null if it may go on. */
  Answer.@Nullable Refusal check(Share share) {
    if (turnedBack.isEmpty()) {
      return null;
    }
    if (share.after() instanceof String after && turnedBack.contains(key(share, after))) {
      return turnBack(
          share,
          ErrorCode.OUT_OF_ORDER,
          "'"
              + share.id()
              + "' follows '"
              + after
              + "', which was refused. Send that again first.");
    }
    turnedBack.remove(key(share, share.id()));
    if (loop.nowMs() - lastMs > MEMORY_MS) {
      turnedBack.clear();
    }
    return null;
  }

  private static Key key(Share share, String id) {
    return new Key(share.table(), share.bucket(), id);
  }
}
