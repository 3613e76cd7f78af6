package dev.firth.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LetterTest {
  private static final Share SHARE =
      new Share(
          new TableRef(new UUID(1, 2), TableName.parse("fleet.frames")),
          3,
          "robot:2",
          new Place(5, "robot:1", 7),
          0,
          2,
          ByteBuffer.wrap(new byte[] {9, 1, 2, 3, 9}, 1, 3));
  private static final Answer ACK = new Answer.Ack(3, 1, 40, 2, false, "http://node-0");

  private final ByteBuffer scratch = ByteBuffer.allocate(Frames.HEAD_BYTES);
  private final byte[] letter =
      ByteBufUtil.getBytes(
          Letter.write(
              List.of(Letter.Frame.of(1, SHARE, scratch), Letter.Frame.of(2, ACK, scratch))));

  @Test
  void carriesSharesAndAnswersInOrder() {
    List<ByteBuffer> frames = Letter.read(letter);
    assertThat(frames).extracting(Frames::tag).containsExactly(1, 2);
    assertThat(Frames.getShare(frames.get(0), _ -> null)).isEqualTo(SHARE);
    assertThat(Frames.getAnswer(frames.get(1), "")).isEqualTo(ACK);
  }

  @Test
  void refusesEveryFlippedBitAndEveryCut() {
    for (int bit = 0; bit < 8 * letter.length; bit++) {
      byte[] flipped = letter.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      byte[] cut = Arrays.copyOf(letter, bit / 8);
      assertThatIllegalArgumentException().isThrownBy(() -> Letter.read(flipped));
      assertThatIllegalArgumentException().isThrownBy(() -> Letter.read(cut));
    }
  }
}
