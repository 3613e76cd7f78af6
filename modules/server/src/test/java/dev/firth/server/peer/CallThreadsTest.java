package dev.firth.server.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.BufferLease;
import dev.firth.runtime.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Calls pass between their connections' threads and the loop, which each run when told here. */
class CallThreadsTest {
  private final ManualLoop loop = new ManualLoop(0);
  private final EmbeddedChannel calling = new EmbeddedChannel();
  private final EmbeddedChannel answering = new EmbeddedChannel();
  private final CallLink link = new CallLink(loop, "http://peer", calling);
  private final List<ByteBuf> kept = new ArrayList<>();

  CallThreadsTest() {
    CallFrames.install(answering);
    answering.pipeline().addLast(new CallEndpoint(loop, Map.of("keep", this::keep)));
  }

  @Test
  void rowsOutliveACallThatEndsBeforeTheyAreCopied() {
    ByteBuf rows = Unpooled.wrappedBuffer(bytes(1));
    CompletableFuture<byte[]> call = new CompletableFuture<>();
    link.send("keep", rows, new BufferLease(rows), call);
    call.cancel(false);
    rows.release();
    assertThat(rows.refCnt()).isPositive();

    carry(calling, answering);
    loop.advance(1);

    assertThat(rows.refCnt()).isZero();
    assertThat(ByteBufUtil.getBytes(kept.getFirst())).isEqualTo(bytes(1));
  }

  @Test
  void readingStopsWhileTheLoopIsBehindAndKeptRequestsStayWhole() {
    List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    for (int n = 0; n < 20; n++) {
      ByteBuf rows = Unpooled.wrappedBuffer(bytes(n));
      calls.add(new CompletableFuture<>());
      link.send("keep", rows, new BufferLease(rows), calls.getLast());
      carry(calling, answering);
    }
    assertThat(answering.config().isAutoRead()).isFalse();

    loop.advance(1);
    carry(answering, calling);
    loop.advance(1);

    assertThat(answering.config().isAutoRead()).isTrue();
    for (int n = 0; n < 20; n++) {
      assertThat(calls.get(n).getNow(null)).containsExactly(n + 1);
      assertThat(ByteBufUtil.getBytes(kept.get(n))).isEqualTo(bytes(n));
    }
  }

  private CompletableFuture<byte[]> keep(ByteBuf request) {
    kept.add(request.retain());
    return completedFuture(new byte[] {(byte) kept.size()});
  }

  private static byte[] bytes(int seed) {
    byte[] bytes = new byte[600_000];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    from.runPendingTasks();
    while (from.readOutbound() instanceof ByteBuf block) {
      to.writeInbound(block);
    }
  }
}
