package dev.firth.server.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Loop;
import dev.firth.server.auth.Caller;
import dev.firth.server.peer.NettyPeers;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ForwarderTest extends StreamFixture {
  @Test
  void forwarderBatchesAndThenFailsOnSilence() {
    EmbeddedChannel near = new EmbeddedChannel();
    EmbeddedChannel far = new EmbeddedChannel();
    server.accept(far, Caller.UNRESTRICTED, Sender.PEER);
    Forwarder forwarder = new Forwarder(loop, (_, _, _) -> completedFuture(near));
    List<Answer> answers = new ArrayList<>();
    forwarder.forward("http://far", share("opens the link"), answers::add);
    send(far, near.readOutbound());
    near.writeInbound(far.<ByteBuf>readOutbound());

    forwarder.forward("http://far", share("w:1"), answers::add);
    forwarder.forward("http://far", share("w:2"), answers::add);
    loop.advance(50);
    send(far, near.readOutbound());
    near.writeInbound(far.<ByteBuf>readOutbound());
    forwarder.forward("http://far", share("unanswered"), answers::add);
    loop.advance(Timeouts.SILENT_MS + 200);

    assertThat(answers)
        .containsExactly(
            new Answer.Refusal(ErrorCode.NOT_OWNER, "opens the link"),
            new Answer.Refusal(ErrorCode.NOT_OWNER, "w:1"),
            new Answer.Refusal(ErrorCode.NOT_OWNER, "w:2"),
            new Answer.Refusal(ErrorCode.UNAVAILABLE, "http://far did not answer in time"));
    assertThat(near.isOpen()).isFalse();
  }

  @Test
  void forwarderWaitsForAnOwnerThatAnswersPingsAndNotForOneThatCannotServe() {
    EmbeddedChannel near = new EmbeddedChannel();
    EmbeddedChannel far = new EmbeddedChannel();
    server.accept(far, Caller.UNRESTRICTED, Sender.PEER);
    List<Answer> answers = new ArrayList<>();
    new Forwarder(loop, (_, _, _) -> completedFuture(near))
        .forward("http://far", new Ask(TABLE, 0, 1, 9, 9, 0), answers::add);

    shuttle(near, far, 2 * Timeouts.HANDOFF_MS);
    assertThat(answers).isEmpty();

    pingAnswer = new Answer.Refusal(ErrorCode.UNAVAILABLE, "no store");
    shuttle(near, far, Timeouts.SILENT_MS);
    assertThat(answers).containsExactly(pingAnswer);
  }

  @Test
  void afterAHangUpSharesGoWhereTheAddressLeadsThen() {
    EmbeddedChannel old = new EmbeddedChannel();
    EmbeddedChannel successor = new EmbeddedChannel();
    var channels = List.<Channel>of(old, successor).iterator();
    NettyPeers peers =
        new NettyPeers(loop, (_, _, _) -> completedFuture(channels.next()), old.eventLoop());
    List<Answer> answers = new ArrayList<>();
    peers.forward("http://far", share("w:1"), answers::add);
    loop.advance(50);

    peers.hangUp("http://far");
    peers.forward("http://far", share("w:2"), answers::add);
    loop.advance(50);

    assertThat(old.isOpen()).isFalse();
    assertThat(answers).hasSize(1).allMatch(Answer.Refusal.class::isInstance);
    assertThat(successor.outboundMessages()).hasSize(1);
    old.releaseOutbound();
    successor.releaseOutbound();
  }

  @Test
  void linksToManyNodesShareOneTimer() {
    AtomicInteger timers = new AtomicInteger();
    InvocationHandler counting =
        (_, method, arguments) -> {
          timers.addAndGet(method.getName().equals("schedule") ? 1 : 0);
          return method.invoke(loop, arguments);
        };
    Class<?>[] type = {Loop.class};
    Loop counted = (Loop) Proxy.newProxyInstance(getClass().getClassLoader(), type, counting);
    Forwarder forwarder =
        new Forwarder(counted, (_, _, _) -> completedFuture(new EmbeddedChannel()));
    for (int n = 0; n < 70; n++) {
      assertThat(forwarder.canForward("http://n" + n)).isCompletedWithValue(true);
    }

    loop.advance(1_000);

    assertThat(timers.get()).isLessThan(20);
  }

  @Test
  void manyRoutesToADeadNodeShareAFewDials() {
    AtomicInteger dials = new AtomicInteger();
    NettyPeers forwarder =
        new NettyPeers(
            loop,
            (_, _, _) -> {
              dials.incrementAndGet();
              return CompletableFuture.failedFuture(new IOException("refused"));
            },
            new EmbeddedChannel().eventLoop());
    List<Answer> answers = new ArrayList<>();
    for (int n = 0; n < 1_000; n++) {
      forwarder.forward("http://dead", share("w:" + n), answers::add);
      loop.advance(1);
    }
    loop.advance(Timeouts.OVERDUE_MS);

    assertThat(answers).hasSize(1_000);
    assertThat(dials.get()).isLessThan(10);
  }

  @Test
  void forwarderKeepsASlowDialAndReportsAFailedOne() {
    Map<String, CompletableFuture<Channel>> dials =
        Map.of("http://slow", new CompletableFuture<>(), "http://deaf", new CompletableFuture<>());
    Forwarder forwarder = new Forwarder(loop, (url, _, _) -> dials.get(url));
    List<Answer> answers = new ArrayList<>();
    forwarder.forward("http://slow", share("too early"), answers::add);
    var slow = forwarder.canForward("http://slow");
    var deaf = forwarder.canForward("http://deaf");
    loop.advance(Timeouts.SILENT_MS + 200);
    assertThat(answers).hasSize(1);

    EmbeddedChannel near = new EmbeddedChannel();
    dials.get("http://slow").complete(near);
    dials.get("http://deaf").completeExceptionally(new IOException("no answer"));

    assertThat(slow).isCompletedWithValue(true);
    assertThat(deaf).isCompletedWithValue(false);
    assertThat(near.isOpen()).isTrue();
    assertThat(near.outboundMessages()).as("what was refused is not sent").isEmpty();
  }

  private void shuttle(EmbeddedChannel near, EmbeddedChannel far, long forMs) {
    for (long ms = 0; ms < forMs; ms += 50) {
      loop.advance(50);
      while (near.readOutbound() instanceof ByteBuf bytes) {
        send(far, bytes);
      }
      while (far.readOutbound() instanceof ByteBuf bytes) {
        near.writeInbound(bytes);
      }
    }
  }
}
