package dev.firth.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a.b", "c"));
  private static final Share SHARE =
      new Share(
          TABLE,
          1023,
          "röbot:2",
          new Place(-3, "röbot:1", 5),
          7,
          300,
          ByteBuffer.wrap(new byte[] {1, 2, 3}));

  @Test
  void shareSurvivesTheTrip() {
    ByteBuffer frame = frameOf(SHARE);

    Share read = Frames.getShare(frame, uuid -> null);

    assertThat(read).isEqualTo(SHARE);
    assertThat(read.table().name()).isEqualTo(TABLE.name());
    assertThat(Frames.tag(frame)).isEqualTo(-5);
    assertThat(Frames.getShare(frameOf(SHARE), uuid -> TABLE)).isEqualTo(SHARE);
  }

  @Test
  void spreadSharesAndAsksSurviveTheTrip() {
    Share spread = SHARE.asSpread();
    for (Share sent : List.of(spread, spread.asGranted(), spread.at(Place.ALONE))) {
      assertThat(Frames.isForNode(Frames.type(frameOf(sent)))).isTrue();
      assertThat(Frames.getShare(frameOf(sent), uuid -> null)).isEqualTo(sent);
    }
    Ask ask = new Ask(TABLE, 7, 3, 30, 10, 0, true);
    assertThat(Frames.getAsk(frameOf(ask), uuid -> null)).isEqualTo(ask);
  }

  @Test
  void theLargestAckFitsItsFrameAndNamesItsOwners() {
    for (int owners : List.of(3, Limits.BUCKETS)) {
      List<Answer.Ack> parts =
          IntStream.range(0, Limits.BUCKETS)
              .mapToObj(
                  b ->
                      new Answer.Ack(
                          b,
                          Integer.MAX_VALUE,
                          1L << 62,
                          1 << 25,
                          false,
                          "n".repeat(250) + b % owners))
              .toList();

      Answer.Ack read =
          (Answer.Ack) Frames.getAnswer(frameOf(parts.get(0).withParts(parts), ""), "");

      assertThat(read.parts()).hasSameSizeAs(parts).startsWith(parts.get(0), parts.get(1));
      assertThat(read.parts().equals(parts)).isEqualTo(owners == 3);
    }
  }

  @Test
  void asksGrantsAndFlagsSurviveTheTrip() {
    Ask ask = new Ask(TABLE, 7, 300, 1L << 33, 1 << 20, 4_000);
    assertThat(Frames.getAsk(frameOf(ask), uuid -> null)).isEqualTo(ask);
    assertThat(Frames.getShare(frameOf(SHARE.asGranted()), uuid -> null).granted()).isTrue();
    for (Answer answer :
        List.of(
            new Answer.Grant(1L << 33, "http://node:1"),
            new Answer.Ack(3, 1, 5, 20, false, "http://node:1", true, false, 0),
            new Answer.Ack(3, 1, 5, 20, false, "http://node:1", false, true, 0),
            new Answer.Ack(3, 1, 5, 20, false, "http://node:1", false, false, 300),
            Answer.PONG)) {
      assertThat(Frames.getAnswer(frameOf(answer, ""), "")).isEqualTo(answer);
    }
  }

  @Test
  void aShareFollowsAnotherOnlyByItsTicket() {
    Share alone = SHARE.at(Place.ALONE);
    assertThat(Frames.type(frameOf(alone))).isEqualTo(Frames.SHARE);
    assertThat(Frames.getShare(frameOf(alone), uuid -> null)).isEqualTo(alone);

    ByteBuffer byId = frameOf(SHARE.at(new Place(Place.NO_TICKET, "röbot:1", Place.NO_TICKET)));
    assertThatThrownBy(() -> Frames.getShare(byId, uuid -> null)).hasMessageContaining("ticket");
  }

  @Test
  void ackNamesItsOwnerOnlyWhenThatChanges() {
    Answer ack = new Answer.Ack(3, 1L << 40, Answer.Ack.NO_OFFSET, 20, true, "http://node:1");

    ByteBuffer first = frameOf(ack, "");
    ByteBuffer second = frameOf(ack, "http://node:1");

    assertThat(first.limit() - second.limit()).isEqualTo("http://node:1".length());
    assertThat(Frames.getAnswer(first, "")).isEqualTo(ack);
    assertThat(Frames.getAnswer(second, "http://node:1")).isEqualTo(ack);
  }

  @Test
  void longRefusalIsCutToFitItsFrame() {
    Answer refusal = new Answer.Refusal(ErrorCode.INVALID, "€".repeat(100_000));

    Answer.Refusal read = (Answer.Refusal) Frames.getAnswer(frameOf(refusal, ""), "");

    assertThat(read.code()).isEqualTo(ErrorCode.INVALID);
    assertThat(read.message()).startsWith("€€€");
  }

  @Test
  void idThatIsNotUtf8IsRefusedRatherThanMended() {
    ByteBuffer frame = frameOf(new Share(TABLE, 0, "x", Place.ALONE, 0, 1, ByteBuffer.allocate(0)));
    frame.put(frame.limit() - 4, (byte) 0xff);

    assertThatThrownBy(() -> Frames.getShare(frame, uuid -> null)).hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> Frames.checkId("a" + (char) 0xd800)).hasMessageContaining("surrogate");
  }

  @Test
  void damagedFrameIsReadOrRefusedAndNothingElse() {
    Pattern claimedLength = Pattern.compile("takes (\\d+) bytes, and the limit is");
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 100_000; i++) {
      ByteBuffer frame = frameOf(SHARE);
      for (int flips = random.nextInt(4); flips > 0; flips--) {
        frame.put(random.nextInt(frame.limit()), (byte) random.nextInt());
      }
      frame.limit(
          Math.max(Frames.MIN_BYTES, frame.limit() - random.nextInt(2) * random.nextInt(60)));
      try {
        Frames.checkId(Frames.getShare(frame, uuid -> null).id());
      } catch (FirthException e) {
        Matcher length = claimedLength.matcher(String.valueOf(e.getMessage()));
        boolean tooLong = length.find() && Long.parseLong(length.group(1)) > Limits.WRITE_ID_BYTES;
        assertThat(e.code())
            .as(e.getMessage())
            .isEqualTo(tooLong ? ErrorCode.TOO_LARGE : ErrorCode.INVALID);
        refused++;
      }
    }
    assertThat(refused).isBetween(10_000, 90_000);
  }

  private static ByteBuffer frameOf(Request share) {
    ByteBuffer out = ByteBuffer.allocate(128);
    Frames.putHead(out, -5, share);
    return afterLength(out.put(share.rows().duplicate()));
  }

  private static ByteBuffer frameOf(Answer answer, String lastOwner) {
    ByteBuffer out = ByteBuffer.allocate(Frames.ANSWER_BYTES);
    Frames.putAnswer(out, 1, answer, lastOwner);
    return afterLength(out);
  }

  private static ByteBuffer afterLength(ByteBuffer written) {
    int length = written.flip().getInt();
    assertThat(written.remaining()).isEqualTo(length);
    return written.slice();
  }
}
