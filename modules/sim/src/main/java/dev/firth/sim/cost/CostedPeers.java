package dev.firth.sim.cost;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.Lease;
import dev.firth.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's calls, paid for on the protocol loop at both ends, and its links for shares. */
final class CostedPeers implements Peers {
  private final Machine machine;
  private final Datacenter datacenter;
  private final Peers free;
  private final Map<String, ForwardLink> links = new TreeMap<>();

  CostedPeers(Machine machine, Datacenter datacenter, Peers free) {
    this.machine = machine;
    this.datacenter = datacenter;
    this.free = free;
    machine.host.onCrash(() -> links.values().forEach(ForwardLink::close));
  }

  @Override
  public CompletableFuture<byte[]> call(
      String url, String operation, byte[] request, long timeoutMs) {
    datacenter.meters.called(operation, 1);
    return free.call(url, operation, charge(request), timeoutMs).thenCompose(this::receive);
  }

  /** Sampled rows stand for more, which cross both machines' links first. */
  @Override
  public CompletableFuture<byte[]> callWithRows(
      String url, String operation, ByteBuf request, Lease lease, long timeoutMs) {
    byte[] message = ByteBufUtil.getBytes(request);
    if (machine.scale == 1 || !(datacenter.running(url) instanceof Machine peer)) {
      return call(url, operation, message, timeoutMs);
    }
    long bytes = (long) message.length * machine.scale;
    CompletableFuture<Void> carried = new CompletableFuture<>();
    Runnable arrived = () -> machine.protocol.execute(() -> carried.complete(null));
    Runnable send =
        () ->
            machine.outbound.carry(
                peer, bytes, 1, () -> peer.inbound.carry(machine, bytes, 1, arrived));
    long narrowMs = Math.max(machine.peerLink.take(bytes), peer.peerLink.take(bytes));
    if (narrowMs == 0) {
      send.run();
    } else {
      machine.world.after(narrowMs, send);
    }
    return Futures.within(machine.host.loop(), timeoutMs, "A call to " + url, carried)
        .thenCompose(_ -> call(url, operation, message, timeoutMs));
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    free.serve(operation, request -> receive(request).thenCompose(handler).thenApply(this::charge));
  }

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    datacenter.meters.called("forward", machine.scale);
    linkTo(url).send(request, callback);
  }

  @Override
  public CompletableFuture<Boolean> canForward(String url) {
    return linkTo(url).opened;
  }

  private ForwardLink linkTo(String url) {
    return links.computeIfAbsent(
        url, _ -> new ForwardLink(machine, datacenter, url, () -> links.remove(url)));
  }

  private CompletableFuture<byte[]> receive(byte[] message) {
    long delayMs = machine.inbound.delayMs();
    return (delayMs == 0 ? Futures.done() : machine.host.loop().sleep(delayMs))
        .thenApply(_ -> charge(message));
  }

  private byte[] charge(byte[] message) {
    machine.protocol.charge(Prices.CALL + message.length * Prices.METADATA_BYTE);
    machine.outbound.pass(message.length, 1);
    return message;
  }
}
