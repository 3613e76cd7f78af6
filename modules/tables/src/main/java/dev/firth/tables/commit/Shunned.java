package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that commits pass over. One is taken back when it answers a ping, so a node that is cut
 * off from its committers waits out their silence once, and not again for every flush.
 */
final class Shunned {
  private static final String PING = "tables.ping";
  private static final long PING_GAP_MS = 2_000;
  private static final long PING_TIMEOUT_MS = 1_000;

  /** A node that no commit has wanted for this long is forgotten; it may be gone for good. */
  private static final long UNWANTED_MS = 60_000;

  private final Loop loop;
  private final Peers peers;
  private final Map<String, Long> wantedMs = new HashMap<>();

  Shunned(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    peers.serve(PING, request -> completedFuture(request));
  }

  void add(String url) {
    if (wantedMs.put(url, loop.nowMs()) == null) {
      pingLater(url);
    }
  }

  boolean passOver(String url) {
    return wantedMs.replace(url, loop.nowMs()) != null;
  }

  private void pingLater(String url) {
    Futures.on(
        loop.sleep(PING_GAP_MS)
            .thenCompose(_ -> peers.call(url, PING, new byte[0], PING_TIMEOUT_MS)),
        _ -> wantedMs.remove(url),
        _ -> {
          if (wantedMs.get(url) instanceof Long ms && loop.nowMs() - ms < UNWANTED_MS) {
            pingLater(url);
          } else {
            wantedMs.remove(url);
          }
        });
  }
}
