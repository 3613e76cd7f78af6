package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.Writes;
import dev.firth.cluster.flush.Backlog;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Home;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test begins with no room. The log is held, so no share is acknowledged. */
class AdmissionTest {
  private static final int MB = 1 << 20;
  private static final ByteBuffer SMALL = ByteBuffer.allocate(100);
  private static final ByteBuffer LARGE = ByteBuffer.allocate(30 * MB);

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "owner");
  private final Ingest ingest = Fixtures.ingest(context);
  private final OwnedBucket bucket = adopt(1, 0);
  private final Backlog.Account ballast = adopt(9, 0).table().account();
  private final Map<String, ErrorCode> refused = new LinkedHashMap<>();
  private final Map<String, Long> granted = new LinkedHashMap<>();

  AdmissionTest() {
    store.hold("logs/");
    flood(bucket);
    setRoom(0);
  }

  @Test
  void aPipelineWaitsOutAShortSpellAndNothingIsSentTwice() {
    send("a", null);
    send("b", "a");
    loop.advance(800);
    assertThat(bucket.nextOffset()).isZero();

    setRoom(MB);
    send("c", "b");
    loop.advance(500);

    assertThat(bucket.nextOffset()).isEqualTo(3);
    assertThat(refused).isEmpty();
  }

  @Test
  void aNodeThatHasHeldSendersBackTakesNoUpkeepInTheCalmSecondsAfter() {
    send("a", null);
    loop.advance(1_900);
    store.release();
    setRoom(MB);

    loop.advance(10_000);
    assertThat(ingest.shortOfRoom()).isFalse();
    assertThat(ingest.hasRoomForUpkeep()).isFalse();

    loop.advance(10_000);
    assertThat(ingest.hasRoomForUpkeep()).isTrue();
  }

  @Test
  void aQuietTableDoesNotWaitBehindAFlood() {
    OwnedBucket quiet = adopt(2, 0);
    send("flood", null);

    submit(quiet, share(quiet, "quiet", null, SMALL));

    assertThat(quiet.nextOffset()).isOne();
    assertThat(bucket.nextOffset()).isZero();
  }

  @Test
  void aBucketsSendersGetRoomOldestFirstAndOnlyForTheirOldestWrites() {
    ask(bucket, "young", 1_000);
    ask(bucket, "old", 9_999);
    ask(bucket, "middle", 9_499);
    loop.advance(500);
    assertThat(granted).isEmpty();

    setRoom(32 * MB);
    loop.advance(100);

    assertThat(granted.keySet()).containsExactly("old", "middle", "young");
    assertThat(granted).containsEntry("old", 599_900L).containsEntry("young", 1_000_000L);
  }

  @Test
  void oneSendersBacklogLeavesAnotherRoomInTime() {
    setRoom(1);
    for (long ms = 0;
        ms < Timeouts.HANDOFF_MS && granted.getOrDefault("quiet", 0L) == 0;
        ms += 100) {
      ask(bucket, "flood", 60_000 + ms);
      ask(bucket, "quiet", ms);
      loop.advance(100);
    }

    assertThat(granted.get("quiet")).isPositive();
  }

  @Test
  void lateWritesKeepThreeQuartersOfTheRoom() {
    for (int i = 0; i < 5; i++) {
      keepAsking("late", 60_000);
      keepAsking("in time", 1_000);
    }

    setRoom(100 * MB);
    loop.advance(100);

    assertThat((double) granted.get("late") / granted.get("in time")).isBetween(2.8, 3.2);
  }

  @Test
  @ExpectedToFail(
      value = "A bucket knows how old its writes are, but not whose",
      withExceptions = AssertionError.class)
  void aSenderWithABacklogGetsNoMoreRoomThanAnother() {
    for (int i = 0; i < 5; i++) {
      keepAsking("flood", 60_000);
      keepAsking("back from an outage", 20_000);
    }

    setRoom(100 * MB);
    loop.advance(100);

    assertThat(granted.getOrDefault("back from an outage", 0L))
        .isGreaterThan(granted.get("flood") / 2);
  }

  @Test
  void roomIsSharedEvenlyAmongTablesAndThenAmongTheirBuckets() {
    OwnedBucket sibling = adopt(1, 1);
    OwnedBucket other = adopt(2, 0);
    flood(other);
    ByteBuffer rows = ByteBuffer.allocate(100_000 - FlowLimits.SHARE_COST);
    setRoom(0);
    for (OwnedBucket to : List.of(bucket, sibling, other)) {
      IntStream.range(0, to == bucket ? 300 : 60)
          .forEach(n -> submit(to, share(to, "w" + n, null, rows)));
    }

    setRoom(80 * 100_000);
    loop.advance(100);

    assertThat(List.of(bucket.nextOffset(), sibling.nextOffset(), other.nextOffset()))
        .containsExactly(20L, 20L, 40L);
  }

  @Test
  void roomIsKeptForAGrantUntilItIsUsedOrLapses() {
    setRoom(1);
    ask(bucket, "first", 0);
    ask(bucket, "second", 0);
    loop.advance(100);
    assertThat(granted).containsOnlyKeys("first");
    loop.advance(FlowLimits.GRANT_MS);
    assertThat(granted).containsOnlyKeys("first", "second");

    send("unasked", null);
    submit(bucket, share(bucket, "asked", null, ByteBuffer.allocate(2 * MB)).asGranted());
    submit(bucket, share(bucket, "false claim", null, SMALL).asGranted());

    assertThat(bucket.knows("asked" + Home.suffix(0))).isCompletedWithValue(true);
    assertThat(bucket.nextOffset()).isOne();
  }

  @Test
  void aNodeWithoutIdleCpuGrantsMoreOnlyAsGrantsArrive() {
    setRoom(32 * MB);
    ingest.backlog().setBusy(1);
    IntStream.range(0, 30).forEach(n -> ask(bucket, "sender " + n, 0));
    loop.advance(100);
    assertThat(granted).hasSize(12);

    submit(bucket, share(bucket, "asked", null, ByteBuffer.allocate(MB)).asGranted());
    loop.advance(1);

    assertThat(granted).hasSize(13);
  }

  /** Small shares come unasked, so a node that gave no more would starve its largest senders. */
  @Test
  void aNodeThatKeepsReadingLateGoesOnGranting() {
    setRoom(32 * MB);
    for (int review = 0; review < 50; review++) {
      ingest.readLate(1_000);
      loop.advance(Writes.SEGMENT_MS);
    }
    IntStream.range(0, 30).forEach(n -> ask(bucket, "sender " + n, 0));
    loop.advance(1);

    assertThat(granted).hasSize(12);
    assertThat(ingest.backlog().behind()).as("it is not taken for stalled").isFalse();
  }

  @Test
  void anAskThatIsAnsweredAtOnceMakesNoBucketSeemCrowded() {
    store.release();
    setRoom(32 * MB);
    List<Answer> answers = new ArrayList<>();
    ask(bucket, "old", 9_999);
    ask(bucket, "older", 9_999);
    bucket.accept(share(bucket, "a", null, SMALL), answers::add);
    loop.advance(100);

    assertThat(((Answer.Ack) answers.getFirst()).crowded()).isFalse();
    assertThat(granted.values()).containsOnly(1_000_000L);
  }

  @Test
  void aGrantedShareDoesNotOvertakeTheOneBeforeIt() {
    setRoom(1);
    ask(bucket, "sender", 0);
    loop.advance(100);
    send("a", null);
    submit(bucket, share(bucket, "b", "a", SMALL).asGranted());
    setRoom(MB);
    loop.advance(100);

    assertThat(bucket.nextOffset()).isEqualTo(2);
    assertThat(refused).isEmpty();
  }

  @Test
  void everyWaiterIsAnsweredInTime() {
    send("a", "b");
    send("b", "a");
    ask(bucket, "sender", 0);
    ask(bucket, "old sender", 6_000);
    loop.advance(FlowLimits.WAIT_MS + 100);
    assertThat(granted).isEqualTo(Map.of("sender", 0L));
    loop.advance(4_000);
    assertThat(granted).isEqualTo(Map.of("sender", 0L, "old sender", 0L));
    assertThat(refused).isEmpty();
    loop.advance(Timeouts.HANDOFF_MS - 6_000);

    assertThat(refused).isEqualTo(Map.of("a", ErrorCode.OVERLOADED, "b", ErrorCode.OVERLOADED));
  }

  @Test
  void theBusierTheNodeTheLongerItsSendersLinger() {
    store.release();
    setRoom(32 * MB);
    List<Integer> advised = new ArrayList<>();
    for (double busy : List.of(0.3, 0.7, 1.0)) {
      ingest.backlog().setBusy(busy);
      bucket.accept(
          share(bucket, "at " + busy, null, SMALL),
          answer -> advised.add(((Answer.Ack) answer).lingerMs()));
    }
    loop.advance(100);

    assertThat(advised).containsExactly(0, 119, 300);
  }

  @Test
  void tooManyWaitingRowsTurnAwayTheNewestOfTheBucketThatHasMost() {
    OwnedBucket flooded = adopt(1, 1);
    IntStream.range(0, 8).forEach(n -> submit(flooded, share(flooded, "flood:" + n, null, LARGE)));
    assertThat(refused).isEmpty();

    submit(bucket, share(bucket, "other", null, LARGE));

    assertThat(refused).isEqualTo(Map.of("flood:7", ErrorCode.OVERLOADED));
  }

  @Test
  void aBucketWhoseSharesCannotBeJudgedYetGrantsNoMore() {
    setRoom(32 * MB);
    bucket.holdId("a" + Home.suffix(0));
    IntStream.range(0, 2_501).forEach(_ -> send("a", null));
    ask(bucket, "sender", 0);
    loop.advance(200);
    assertThat(granted).isEmpty();

    bucket.releaseId("a" + Home.suffix(0));
    loop.advance(200);

    assertThat(granted.get("sender")).isPositive();
    assertThat(refused).isEmpty();
  }

  @Test
  void nothingWaitsForABucketThatIsLeaving() {
    send("a", null);
    ask(bucket, "sender", 0);
    bucket.stopAccepting();
    loop.advance(1);

    assertThat(refused).isEqualTo(Map.of("a", ErrorCode.NOT_OWNER, "sender", ErrorCode.NOT_OWNER));
  }

  /** Puts the bucket's table over its fair share. */
  private static void flood(OwnedBucket of) {
    of.table().account().owe(10 * MB);
  }

  private void setRoom(long cost) {
    ballast.owe(ingest.backlog().room() - cost);
  }

  private void send(String id, String after) {
    submit(bucket, share(bucket, id, after, SMALL));
  }

  private void submit(OwnedBucket to, Share share) {
    to.accept(share, answer -> note(share.id().split("@", -1)[0], answer));
  }

  private void ask(OwnedBucket to, String sender, long waitedMs) {
    Ask ask = new Ask(to.table().known().ref(), to.number(), 10, 1_000_000, 100, waitedMs);
    to.ask(ask, answer -> note(sender, answer));
  }

  /** Asks again at each answer, and adds up the grants. */
  private void keepAsking(String sender, long waitedMs) {
    bucket.ask(
        new Ask(bucket.table().known().ref(), bucket.number(), 10, 1_000_000, 100, waitedMs),
        answer -> {
          granted.merge(sender, ((Answer.Grant) answer).bytes(), Long::sum);
          keepAsking(sender, waitedMs);
        });
  }

  private void note(String name, Answer answer) {
    if (answer instanceof Answer.Grant grant) {
      granted.put(name, grant.bytes());
    } else {
      refused.put(name, ((Answer.Refusal) answer).code());
    }
  }

  private static Share share(OwnedBucket to, String id, String after, ByteBuffer rows) {
    String home = Home.suffix(to.number());
    Place place =
        new Place(
            id.hashCode(),
            after == null ? null : after + home,
            after == null ? 0 : after.hashCode());
    return new Share(to.table().known().ref(), to.number(), id + home, place, 0, 1, rows);
  }

  private OwnedBucket adopt(int table, int number) {
    TableRef ref = new TableRef(new UUID(1, table), new TableName("a", "t" + table));
    var _ = ingest.adopt(Fixtures.table(ref), number, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    loop.advance(10);
    return ingest.accepting(ref, number);
  }
}
