package dev.firth.sim.world;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One node's calls to the others. */
final class SimPeers implements Peers {
  private final World world;
  private final Network network;
  private final Host host;
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();

  SimPeers(World world, Network network, Host host) {
    this.world = world;
    this.network = network;
    this.host = host;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String url, String operation, byte[] request, long timeoutMs) {
    world.trace(() -> "calls " + operation + " on " + url);
    if (operation.equals("upkeep.merge")) {
      world.mark("a merge is handed to another node");
    }
    return fromLoop(
        () ->
            network.callLoosely(
                host.name(), url, timeoutMs, peer -> peer.peers().handle(operation, request)));
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    handlers.put(operation, handler);
  }

  @Override
  public void serveWithRows(
      String operation, Function<ByteBuf, CompletableFuture<byte[]>> handler) {
    serve(
        operation,
        request -> {
          ByteBuf lent = new LentBytes(ByteBuffer.wrap(request));
          CompletableFuture<byte[]> answer = handler.apply(lent);
          lent.release();
          return answer;
        });
  }

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    if (!network.forwardsTo(url)) {
      Answer refusal = new Answer.Refusal(ErrorCode.UNAVAILABLE, url + " takes no connection");
      host.loop().schedule(FORWARD_TIMEOUT_MS, () -> callback.accept(refusal));
      return;
    }
    Futures.logFailure(
        fromLoop(
                () ->
                    network.submit(
                        host.name(),
                        url,
                        FORWARD_TIMEOUT_MS,
                        request,
                        (peer, answer) -> peer.node().writes().submitForwarded(request, answer)))
            .thenAccept(callback),
        "Answering a forwarded share");
  }

  @Override
  public CompletableFuture<Boolean> canForward(String url) {
    return network.forwardsTo(url)
        ? CompletableFuture.completedFuture(true)
        : host.loop().sleep(DIAL_TIMEOUT_MS).thenApply(_ -> false);
  }

  private CompletableFuture<byte[]> handle(String operation, byte[] request) {
    var handler = handlers.get(operation);
    if (handler == null) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "Nothing serves " + operation + " yet");
    }
    return handler.apply(request);
  }

  private <T> CompletableFuture<T> fromLoop(Supplier<CompletableFuture<T>> exchange) {
    CompletableFuture<T> result = new CompletableFuture<>();
    host.send(
        () ->
            Futures.on(
                exchange.get(),
                value -> host.loop().execute(() -> result.complete(value)),
                error -> host.loop().execute(() -> result.completeExceptionally(error))));
    return result;
  }
}
