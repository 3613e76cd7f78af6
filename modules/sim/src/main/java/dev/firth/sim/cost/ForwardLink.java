package dev.firth.sim.cost;

import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import dev.firth.wire.Silence;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A model of the server's class of this name: the forwarding end of a connection to one node. */
final class ForwardLink implements StreamSocket.Sender {
  private static final long CHECK_MS = 100;

  private record Sent(Request request, Consumer<Answer> callback) {}

  final CompletableFuture<Boolean> opened = new CompletableFuture<>();

  private final Machine machine;
  private final String url;
  private final Runnable onEnd;
  private final StreamSocket socket;
  private final Map<Integer, Sent> unanswered = new LinkedHashMap<>();
  private int lastTag;
  private final Silence silence = new Silence();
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

  void send(Request request, Consumer<Answer> callback) {
    if (unanswered.isEmpty()) {
      silence.begin(machine.world.nowMs());
    }
    lastTag = Frames.nextTag(lastTag);
    Sent sent = new Sent(request, callback);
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
          silence.begin(machine.world.nowMs());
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
            silence.heard(machine.world.nowMs());
          } else if (tag == Frames.PING_TAG) {
            refuseAll(no.message());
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
    long bytes = (long) sent.request().rows().remaining() * machine.scale;
    machine.protocol.charge(Prices.CHECK * machine.scale + bytes * Prices.SEND_BYTE);
    machine.outbound.carry(this, bytes, machine.scale, () -> socket.send(tag, sent.request()));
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
    switch (silence.check(machine.world.nowMs())) {
      case PING -> socket.ping();
      case LEAVE -> giveUp(url + " did not answer in time");
      case WAIT -> {}
    }
    checkSoon();
  }

  private void giveUp(String reason) {
    if (opened.isDone()) {
      end(reason);
    } else {
      refuseAll(reason);
    }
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
