package dev.firth.sim.cost;

import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A model of the server's class of this name: the forwarding end of a connection to one node. */
final class ForwardLink implements StreamSocket.Sender {
  private static final long CHECK_MS = 100;
  private static final long STUCK_MS = 15_000;

  private record Sent(Share share, Consumer<Answer> callback, long atMs) {}

  final CompletableFuture<Boolean> opened = new CompletableFuture<>();

  private final Machine machine;
  private final String url;
  private final Runnable onEnd;
  private final StreamSocket socket;
  private final SequencedMap<Integer, Sent> unanswered = new LinkedHashMap<>();
  private int lastTag;
  private long heardAtMs;
  private boolean checking;
  private boolean ended;

  ForwardLink(Machine machine, Datacenter datacenter, String url, Runnable onEnd) {
    this.machine = machine;
    this.url = url;
    this.onEnd = onEnd;
    socket = new StreamSocket(datacenter, url, true, machine.files, this);
    machine.protocol.charge(Prices.CONNECT);
    machine.host.loop().schedule(Peers.DIAL_TIMEOUT_MS, this::endDial);
  }

  void send(Share share, Consumer<Answer> callback) {
    lastTag = Frames.nextTag(lastTag);
    Sent sent = new Sent(share, callback, machine.world.nowMs());
    unanswered.put(lastTag, sent);
    if (opened.isDone()) {
      transmit(lastTag, sent);
    }
    checkSoon();
  }

  void close() {
    socket.close();
  }

  @Override
  public void opened() {
    machine.protocol.execute(
        () -> {
          heardAtMs = machine.world.nowMs();
          unanswered.forEach(this::transmit);
          opened.complete(true);
        });
  }

  @Override
  public void drained() {}

  @Override
  public void answered(int tag, Answer answer) {
    machine.protocol.execute(
        () -> {
          if (!(answer instanceof Answer.Refusal no && no.code() == ErrorCode.UNAVAILABLE)) {
            heardAtMs = machine.world.nowMs();
          }
          if (unanswered.remove(tag) instanceof Sent sent) {
            sent.callback().accept(answer);
          }
        });
  }

  @Override
  public void failed(String reason) {
    machine.protocol.execute(() -> end(reason));
  }

  private void transmit(int tag, Sent sent) {
    long bytes = (long) sent.share().rows().remaining() * machine.scale;
    machine.protocol.charge(Prices.CHECK * machine.scale + bytes * Prices.SEND_BYTE);
    machine.outbound.carry(this, bytes, machine.scale, () -> socket.send(tag, sent.share()));
  }

  private void endDial() {
    if (!opened.isDone()) {
      end(url + " took no connection");
    }
  }

  private void checkSoon() {
    if (!checking && !unanswered.isEmpty()) {
      checking = true;
      machine.host.loop().schedule(CHECK_MS, this::check);
    }
  }

  private void check() {
    checking = false;
    if (unanswered.isEmpty()) {
      return;
    }
    long nowMs = machine.world.nowMs();
    long waitedMs = nowMs - unanswered.firstEntry().getValue().atMs();
    if (Math.min(waitedMs, nowMs - heardAtMs) > Peers.FORWARD_TIMEOUT_MS || waitedMs > STUCK_MS) {
      if (opened.isDone()) {
        end(url + " did not answer in time");
      } else {
        refuseAll(url + " did not answer in time");
      }
    }
    checkSoon();
  }

  private void end(String reason) {
    if (!ended) {
      ended = true;
      onEnd.run();
      socket.close();
      machine.outbound.forget(this);
      refuseAll(reason);
      opened.complete(false);
    }
  }

  private void refuseAll(String reason) {
    List<Sent> lost = List.copyOf(unanswered.values());
    unanswered.clear();
    lost.forEach(sent -> sent.callback().accept(new Answer.Refusal(ErrorCode.UNAVAILABLE, reason)));
  }
}
