package dev.firth.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process out of the cluster while its address leads to another, as when it wakes on a
 * machine that hung and was replaced. It would be given buckets that no write could reach.
 */
public final class OwnAddress {
  private static final Logger LOG = LoggerFactory.getLogger(OwnAddress.class);
  private static final String WHO = "who";

  /** Two processes that have not met first read each other's records. */
  private static final long ANSWER_MS = Timing.LATE_MS + 2 * Timing.TRIP_MS;

  private final Loop loop;
  private final Peers peers;
  private final String url;
  private final byte[] process;

  public OwnAddress(Loop loop, Peers peers, String url) {
    this.loop = loop;
    this.peers = peers;
    this.url = url;
    this.process = loop.nonce().getBytes(UTF_8);
    peers.serve(WHO, _ -> completedFuture(process));
  }

  /**
   * Completes once no other process answers at the address. Some networks do not let a process
   * reach itself there, so no answer at all is no objection.
   */
  public CompletableFuture<Void> whenNotTaken() {
    return whenNotTaken(true);
  }

  private CompletableFuture<Void> whenNotTaken(boolean first) {
    peers.hangUp(url);
    return peers
        .call(url, WHO, new byte[0], ANSWER_MS)
        .handle(
            (answer, error) ->
                error == null
                    ? !Arrays.equals(answer, process)
                    : Futures.cause(error).getCause() instanceof Peers.Stranger)
        .thenCompose(
            taken -> {
              if (!taken) {
                return Futures.done();
              }
              if (first) {
                LOG.warn("Another process answers at {}. This one stays out while it does.", url);
              }
              return loop.sleep(Timing.MEMORY_MS).thenCompose(_ -> whenNotTaken(false));
            });
  }
}
