package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls that must get through even when the network between two live nodes is cut. */
final class Calls {
  private final Loop loop;
  private final Owners owners;
  private final Peers peers;

  Calls(Context context, Peers peers) {
    this.loop = context.loop();
    this.owners = context.owners();
    this.peers = peers;
  }

  void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    peers.serve(operation, handler);
    owners.serveLetters(operation, handler);
  }

  boolean outOfReach(Peer peer) {
    return owners.condition(peer.id()) == Owners.Condition.OUT_OF_REACH;
  }

  CompletableFuture<byte[]> direct(Peer peer, String operation, byte[] request, long timeoutMs) {
    CompletableFuture<byte[]> answer = peers.call(peer.url(), operation, request, timeoutMs);
    Futures.on(answer, _ -> {}, _ -> owners.doubt(peer.id()));
    return answer;
  }

  /** Calls through the store as well as directly, and gives the first answer. */
  CompletableFuture<byte[]> bothWays(Peer peer, String operation, byte[] request, long timeoutMs) {
    CompletableFuture<byte[]> first = new CompletableFuture<>();
    Futures.on(direct(peer, operation, request, timeoutMs), first::complete, _ -> {});
    Futures.pipe(
        Futures.within(
            loop,
            Timing.LETTER_MS,
            "A letter to " + peer.name(),
            owners.callByLetter(peer.id(), operation, request)),
        first);
    return first;
  }
}
