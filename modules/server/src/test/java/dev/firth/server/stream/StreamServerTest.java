package dev.firth.server.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.WriteStats;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class StreamServerTest extends StreamFixture {
  @Test
  void framesAreReadHoweverTheyAreSplit() {
    Random random = new Random(1);
    List<String> ids = new ArrayList<>();
    ByteBuf all = Unpooled.directBuffer();
    for (int n = 1; n <= 500; n++) {
      ids.add("w:" + n);
      all.writeBytes(frame(n, share(TABLE, "w:" + n, 0, "k".repeat(random.nextInt(200)))));
    }

    while (all.isReadable()) {
      int most = random.nextBoolean() ? 12 : 600;
      send(channel, all.readRetainedSlice(Math.min(all.readableBytes(), 1 + random.nextInt(most))));
    }

    assertThat(submitted).isEqualTo(ids);
    assertThat(answers(channel).values()).hasSize(500).containsOnly("ack");
    assertThat(budget.used()).isZero();
  }

  @Test
  void compressedSharesAreTakenWithinTheBudget() {
    send(channel, compressed(1, frame(1, share("w:1"))));
    send(channel, compressed(2, frame(2, share(TABLE, "w:2", 0, "k".repeat(2 << 20)))));
    send(channel, compressed(3, compressed(3, frame(3, share("w:3")))));
    send(channel, compressed(4, frame(4, share("w:4"))));

    assertThat(answers(channel))
        .isEqualTo(Map.of(1, "ack", 2, "overloaded", 3, "invalid", 4, "ack"));
    assertThat(submitted).containsExactly("w:1", "w:4");
    assertThat(budget.used()).isZero();
  }

  private static ByteBuf compressed(int tag, ByteBuf frame) {
    byte[] packed = Zstd.compress(ByteBufUtil.getBytes(frame.skipBytes(Frames.LENGTH_BYTES)));
    return Unpooled.directBuffer()
        .writeInt(Frames.MIN_BYTES + 1 + packed.length)
        .writeByte(Frames.COMPRESSED)
        .writeInt(tag)
        .writeByte(Frames.ZSTD)
        .writeBytes(packed);
  }

  @Test
  void oneTurnsAnswersLeaveInOneWrite() {
    send(channel, Unpooled.wrappedBuffer(frame(1, share("w:1")), frame(2, share("w:2"))));

    assertThat(channel.outboundMessages()).hasSize(1);
    assertThat(answers(channel)).isEqualTo(Map.of(1, "ack", 2, "ack"));
  }

  @Test
  void eachPingWithATagGetsAPongOfItsOwn() {
    ByteBuffer pings = ByteBuffer.allocate(100);
    IntStream.of(1, Frames.PING_TAG, 2).forEach(tag -> Frames.putPing(pings, tag));

    send(channel, Unpooled.wrappedBuffer(pings.flip()));

    assertThat(answers(channel)).isEqualTo(Map.of(1, "pong", Frames.PING_TAG, "pong", 2, "pong"));
  }

  @Test
  void nodeThatIsBehindSaysSoToPeersEachSecondAndToClientsEveryThree() {
    ManualLoop thread = new ManualLoop(2);
    StreamServer slow =
        new StreamServer(thread, loop, writes, newIntake(), budget, new WriteStats(loop::wallMs));
    EmbeddedChannel read = new EmbeddedChannel();
    EmbeddedChannel unread = new EmbeddedChannel();
    slow.accept(read, Caller.UNRESTRICTED, Sender.CLIENT);
    slow.accept(unread, Caller.UNRESTRICTED, Sender.CLIENT);
    EmbeddedChannel peer = new EmbeddedChannel();
    slow.accept(peer, Caller.UNRESTRICTED, Sender.PEER);
    List<Boolean> clientHeard = new ArrayList<>();
    List<Boolean> peerHeard = new ArrayList<>();

    for (long turnMs : List.of(0L, 100L, 700L, 700L, 700L, 700L, 700L)) {
      read.writeInbound(frame(1, share("w:1")));
      loop.advance(turnMs);
      thread.advance(0);
      loop.advance(0);
      thread.advance(0);
      clientHeard.add(answers(unread).containsKey(Frames.PING_TAG));
      peerHeard.add(answers(peer).containsKey(Frames.PING_TAG));
    }

    assertThat(peerHeard).containsExactly(false, false, true, false, true, false, true);
    assertThat(clientHeard).containsExactly(false, false, true, false, false, false, true);
  }

  @Test
  void sharesWaitInOrderForANewSchemaWhileOtherTablesGoOn() {
    send(channel, frame(1, share("known")));
    send(channel, frame(2, share(TABLE, "new schema", 1, "k")));
    send(channel, frame(3, share("behind it")));
    send(channel, frame(4, share(OTHER, "other table", 0, "k")));
    assertThat(submitted).containsExactly("known", "other table");

    loop.advance(RELOAD_MS);

    assertThat(submitted).containsExactly("known", "other table", "new schema", "behind it");
    assertThat(budget.used()).isZero();
  }

  @Test
  void badShareIsRefusedAlone() {
    TableRef dropped = new TableRef(new UUID(9, 9), TABLE.name());
    send(channel, frame(1, new Share(TABLE, 0, "two rows", Place.ALONE, 0, 2, share("x").rows())));
    send(
        channel,
        frame(2, new Share(TABLE, 5, "no such bucket", Place.ALONE, 0, 1, share("x").rows())));
    send(channel, frame(3, share(TABLE, "no such schema", 7, "k")));
    send(channel, frame(4, share(dropped, "dropped", 0, "k")));
    send(channel, frame(5, share("i".repeat(257))));
    send(channel, frame(6, share("good")));
    loop.advance(10 * RELOAD_MS);

    assertThat(answers(channel))
        .isEqualTo(
            Map.of(
                1,
                "invalid",
                2,
                "invalid",
                3,
                "invalid",
                4,
                "stale_table",
                5,
                "too_large",
                6,
                "ack"));
    assertThat(submitted).containsExactly("good");
  }

  @Test
  void tokenIsHeldToItsTableAndKey() {
    send(channel, frame(1, share(OTHER, "warm", 0, "k")));
    EmbeddedChannel robot =
        connect(new Caller(Set.of(Access.Scope.WRITE), List.of("a.t"), "k", false, Caller.NEVER));

    send(robot, frame(1, share(TABLE, "k:1", 0, "k")));
    send(robot, frame(2, share(TABLE, "k:2", 0, "another key")));
    send(robot, frame(3, share(TABLE, "other:1", 0, "k")));
    send(robot, frame(4, share(new TableRef(OTHER.uuid(), TABLE.name()), "k:3", 0, "k")));

    assertThat(answers(robot))
        .isEqualTo(Map.of(1, "ack", 2, "forbidden", 3, "forbidden", 4, "forbidden"));
  }

  @Test
  void frameThatExceedsTheBudgetIsPassedOver() {
    ByteBuf large = frame(1, share(TABLE, "large", 0, "k".repeat(2 << 20)));
    while (large.isReadable()) {
      send(channel, large.readRetainedSlice(Math.min(large.readableBytes(), 50_000)));
    }
    send(channel, frame(2, share("small")));

    assertThat(answers(channel)).isEqualTo(Map.of(1, "overloaded", 2, "ack"));
    assertThat(budget.used()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A refused frame is answered only once all of it has been passed over",
      withExceptions = AssertionError.class)
  void theSenderOfARefusedFrameHearsBeforeItHasSentTheRest() {
    ByteBuf large = frame(1, share(TABLE, "large", 0, "k".repeat(2 << 20)));

    send(channel, large.writerIndex(50_000));

    assertThat(answers(channel)).containsEntry(1, "overloaded");
  }

  @Test
  void aFrameThatHasBegunKeepsItsRoomWhileOthersArrive() {
    ByteBuf large = frame(1, share(TABLE, "large", 0, "k".repeat(600_000)));
    send(channel, large.readRetainedSlice(100));

    assertThatThrownBy(() -> budget.open().expect(600_000)).isInstanceOf(FirthException.class);

    send(channel, large);
    assertThat(answers(channel)).isEqualTo(Map.of(1, "ack"));
    budget.open().expect(600_000);
  }

  @Test
  void senderThatStallsInAFrameLosesItsMemory() {
    send(channel, frame(1, share("w:1")).writerIndex(30));
    assertThat(budget.used()).isPositive();

    server.age(60_000);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
    assertThat(budget.used()).isZero();
  }

  @Test
  void answersThatAreNotReadAreChargedAndTakenBackWhenMemoryIsShort() {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    ByteBuf bad = Unpooled.directBuffer();
    IntStream.rangeClosed(1, 2_000).forEach(n -> bad.writeBytes(frame(n, share("i".repeat(257)))));
    send(channel, bad);
    assertThat(budget.used()).isGreaterThan(100_000);

    loop.advance(Timeouts.SILENT_MS + 1);
    budget.open().grow(800_000);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void senderThatDoesNotReadIsNotRead() {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    channel.runPendingTasks();
    assertThat(channel.config().isAutoRead()).isFalse();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    channel.runPendingTasks();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void damagedStreamsGetOnlyRefusalsThatAreMeantForUsers() {
    Pattern claimedLength = Pattern.compile("takes (\\d+) bytes, and the limit is");
    Random random = new Random(2);
    List<String> seen = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      EmbeddedChannel victim = connect(Caller.UNRESTRICTED);
      ByteBuf bytes = frame(1, share("w:1")).writeBytes(frame(2, share("w:2")));
      bytes.setByte(random.nextInt(bytes.readableBytes()), random.nextInt());
      send(victim, bytes);
      loop.advance(2 * RELOAD_MS);
      seen.addAll(
          answers(
                  victim,
                  refusal -> {
                    Matcher length = claimedLength.matcher(refusal.message());
                    boolean tooLong =
                        length.find() && Long.parseLong(length.group(1)) > Limits.WRITE_ID_BYTES;
                    assertThat(refusal.code() == ErrorCode.TOO_LARGE)
                        .as(refusal.message())
                        .isEqualTo(tooLong);
                  })
              .values());
      victim.finishAndReleaseAll();
    }

    assertThat(seen)
        .contains("ack", "invalid", "stale_table")
        .isSubsetOf("ack", "grant", "pong", "invalid", "too_large", "stale_table", "conflict");
    assertThat(budget.used()).isZero();
  }

  @Test
  void askIsCheckedLikeAShare() {
    EmbeddedChannel other =
        connect(new Caller(Set.of(Access.Scope.WRITE), List.of("a.u"), "k", false, Caller.NEVER));
    send(channel, frame(1, new Ask(TABLE, 0, 2, 20, 10, 5)));
    send(channel, frame(2, new Ask(TABLE, 1, 2, 20, 10, 5)));
    send(channel, frame(3, new Ask(TABLE, 0, 2, 9, 10, 5)));
    send(channel, frame(4, new Ask(new TableRef(new UUID(9, 9), TABLE.name()), 0, 1, 1, 1, 0)));
    send(other, frame(1, new Ask(TABLE, 0, 2, 20, 10, 5)));
    loop.advance(RELOAD_MS);

    assertThat(answers(channel))
        .isEqualTo(Map.of(1, "grant", 2, "stale_revision", 3, "invalid", 4, "stale_table"));
    assertThat(answers(other)).isEqualTo(Map.of(1, "forbidden"));
  }

  @Test
  void senderHearsThatItsSlowFrameIsArriving() {
    EmbeddedChannel slow = new EmbeddedChannel();
    server.accept(slow, Caller.UNRESTRICTED, Sender.CLIENT);
    ByteBuf bytes = frame(1, share("w:1"));
    List<Byte> types = new ArrayList<>();
    for (int piece : List.of(10, 10, 10, bytes.readableBytes() - 30)) {
      send(slow, bytes.readRetainedSlice(piece));
      loop.advance(Timeouts.REASSURE_MS);
      if (slow.readOutbound() instanceof ByteBuf out) {
        types.add(out.getByte(Frames.LENGTH_BYTES));
        out.release();
      }
    }

    assertThat(types).containsExactly(Frames.PONG, Frames.PONG, Frames.ADVISING_ACK);
  }
}
