package dev.firth.server.net;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.Timeouts;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Paces dials to addresses that have just failed. Every call and share for a dead node would
 * otherwise dial it, and a hundred may die together. Other dials never wait, so dead nodes cannot
 * keep this one from the living. Callers have one dial at a time for each address and protocol.
 */
public final class DialBudget implements Dialer {
  /** Between any two redials. Both links to a tenth of 1,000 nodes are then tried each second. */
  private static final long SPACING_MS = 5;

  /** Short, since the next caller needs the refusal too before it can turn to another node. */
  private static final long FIRST_PAUSE_MS = 50;

  /** A forwarding node tries twice before it must reassure its sender. */
  private static final long LONGEST_PAUSE_MS = Timeouts.REASSURE_MS / 2;

  /** An address that nobody has wanted for this long starts afresh. */
  private static final long MEMORY_MS = Timeouts.SILENT_MS;

  private record Link(String url, String protocol) {}

  private record Failure(long atMs, long pauseMs) {}

  private final Loop loop;
  private final Dialer dialer;
  private final SequencedMap<Link, Failure> oldestFirst = new LinkedHashMap<>();
  private long nextTurnMs = Long.MIN_VALUE;

  public DialBudget(Loop loop, Dialer dialer) {
    this.loop = loop;
    this.dialer = dialer;
  }

  @Override
  public CompletableFuture<Channel> dial(String url, String path, String protocol) {
    while (!oldestFirst.isEmpty()
        && loop.nowMs() - oldestFirst.firstEntry().getValue().atMs() > MEMORY_MS) {
      oldestFirst.pollFirstEntry();
    }
    Link link = new Link(url, protocol);
    Failure last = oldestFirst.remove(link);
    if (last == null) {
      return attempt(link, path, FIRST_PAUSE_MS);
    }
    return until(last.atMs() + last.pauseMs())
        .thenCompose(_ -> awaitTurn())
        .thenCompose(_ -> attempt(link, path, Math.min(4 * last.pauseMs(), LONGEST_PAUSE_MS)));
  }

  private CompletableFuture<Channel> attempt(Link link, String path, long nextPauseMs) {
    return dialer
        .dial(link.url(), path, link.protocol())
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                oldestFirst.putLast(link, new Failure(loop.nowMs(), nextPauseMs));
              }
            });
  }

  private CompletableFuture<Void> awaitTurn() {
    long turnMs = Math.max(nextTurnMs, loop.nowMs());
    nextTurnMs = turnMs + SPACING_MS;
    return until(turnMs);
  }

  private CompletableFuture<Void> until(long atMs) {
    return atMs <= loop.nowMs() ? Futures.done() : loop.sleep(atMs - loop.nowMs());
  }
}
