package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.StoredWriteIds;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each test begins with a full buffer. The log is held, so the only answers are refusals. */
class WaitingRoomTest {
  private static final ByteBuffer SMALL = ByteBuffer.allocate(100);
  private static final ByteBuffer LARGE = ByteBuffer.allocate(30 << 20);

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "owner");
  private final Ingest ingest =
      new Ingest(
          context, new StoredWriteIds(loop, context.storage(), "owner", 1 << 20), () -> true);
  private final TableFlusher ballast = new TableFlusher(context, null, ingest.backlog());
  private final OwnedBucket bucket = adopt(1);
  private final Map<String, ErrorCode> refused = new LinkedHashMap<>();

  WaitingRoomTest() {
    store.hold("logs/");
    ballast.charge(context.bufferBytes());
  }

  @Test
  void aPipelineWaitsOutAShortSpellAndNothingIsSentTwice() {
    send("a", null);
    send("b", "a");
    loop.advance(800);
    assertThat(bucket.nextOffset()).isZero();
    assertThat(ingest.waitedMs()).isEqualTo(800);

    ballast.charge(-context.bufferBytes());
    send("c", "b");
    loop.advance(500);

    assertThat(bucket.nextOffset()).isEqualTo(3);
    assertThat(refused).isEmpty();
  }

  @Test
  void refusedWritesComeBackAheadOfThoseThatCameSince() {
    send("a", null);
    loop.advance(2_100);
    send("b", "a");
    assertThat(refused).isEqualTo(Map.of("a", ErrorCode.OVERLOADED, "b", ErrorCode.OUT_OF_ORDER));

    send("new", null);
    send("a", null);
    send("b", "a");
    letOneIn();
    assertThat(bucket.knows("a")).isCompletedWithValue(true);
    letOneIn();
    assertThat(bucket.knows("b")).isCompletedWithValue(true);
    assertThat(bucket.knows("new")).isCompletedWithValue(false);
  }

  @Test
  void aFullRoomTurnsAwayTheNewestOfTheTableThatFillsIt() {
    OwnedBucket flooded = adopt(2);
    IntStream.range(0, 8).forEach(n -> send(flooded, "flood:" + n, null, LARGE));
    assertThat(refused).isEmpty();

    send(bucket, "other", null, LARGE);

    assertThat(refused).isEqualTo(Map.of("flood:7", ErrorCode.OVERLOADED));
  }

  @Test
  void writesDoNotWaitForABucketThatIsLeaving() {
    send("a", null);
    bucket.stopAccepting();
    loop.advance(50);

    assertThat(refused).isEqualTo(Map.of("a", ErrorCode.NOT_OWNER));
  }

  @Test
  void writesThatNameEachOtherAreStillAnswered() {
    send("a", null);
    send("b", "a");
    loop.advance(1_900);
    send("a", "b");
    loop.advance(2_100);

    assertThat(refused).containsOnlyKeys("a", "b");
    assertThat(bucket.table().room().hasLine(bucket.table())).isFalse();
  }

  private void letOneIn() {
    ballast.charge(context.bufferBytes() - 1 - ingest.backlog().bytes());
    loop.advance(50);
  }

  private void send(String id, String after) {
    send(bucket, id, after, SMALL);
  }

  private void send(OwnedBucket to, String id, String after, ByteBuffer rows) {
    Place place = new Place(id.hashCode(), after, after == null ? 0 : after.hashCode());
    to.accept(
        new Share(to.table().known().ref(), 0, id, place, 0, 1, rows),
        answer -> refused.put(id, ((Answer.Refusal) answer).code()));
  }

  private OwnedBucket adopt(int number) {
    TableRef ref = new TableRef(new UUID(1, number), new TableName("a", "t" + number));
    var _ = ingest.adopt(Fixtures.table(ref), 0, 1, IdSnapshot.EMPTY, "");
    loop.advance(10);
    return ingest.accepting(ref, 0);
  }
}
