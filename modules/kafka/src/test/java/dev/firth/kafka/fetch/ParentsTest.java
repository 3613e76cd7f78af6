package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.kafka.fetch.Positions.Fetched;
import dev.firth.kafka.fetch.Positions.InGroup;
import dev.firth.kafka.fetch.Positions.Known;
import dev.firth.runtime.ManualLoop;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One bucket has become two at offset 10, and those four at offsets 20 and 10. */
class ParentsTest {
  private final ManualLoop loop = new ManualLoop(1);
  private CompletableFuture<Known> known = completedFuture(new Known(List.of(), List.of()));
  private final Parents parents = new Parents(loop, () -> known);

  ParentsTest() {
    StreamTable plain = CursorsTest.table(new TableRef(new UUID(1, 1), TableName.parse("a.b")), 4);
    parents.learn(
        new StreamTable(
            plain.ref(),
            plain.layout(),
            "",
            List.of(),
            1,
            false,
            false,
            "",
            List.of(),
            "",
            1,
            List.of(0L, 10L, 20L, 10L)));
  }

  @Test
  void aChildWaitsForAGrandparentForAsLongAsThatIsRead() {
    var child = parents.passed(3, 10);
    for (int offset = 0; offset < 10; offset++) {
      know(List.of(), new Fetched(0, offset), new Fetched(1, 10));
      assertWaits(child, Parents.STILL_MS / 2);
    }
    know(List.of(), new Fetched(0, 10));
    assertEnds(child);
  }

  @Test
  void anotherMembersRowsCountOnceTheyAreCommitted() {
    know(List.of(new InGroup(Set.of(2), Map.of(0, 19L))), new Fetched(0, 25));
    var child = parents.passed(2, 20);
    assertWaits(child, Parents.STILL_MS / 3);
    known = failedFuture(new IOException());
    assertWaits(child, Parents.STILL_MS / 3);
    know(List.of(new InGroup(Set.of(2), Map.of(0, 20L))));
    assertEnds(child);
  }

  @Test
  void aMemberThatLosesAChildHasNotPassedItsParent() {
    know(List.of(new InGroup(Set.of(1), Map.of())));
    var child = parents.passed(1, 10);
    assertWaits(child, 2 * Parents.LOOK_MS);
    know(List.of());
    assertEnds(child);
    assertThat(child).isCompletedExceptionally();
    assertThat(parents.passed(1, 10)).isNotDone();
  }

  @Test
  void aPositionThatComesAndGoesIsNoProgress() {
    var member = List.of(new InGroup(Set.of(0, 3), Map.of()));
    know(member);
    var child = parents.passed(3, 10);
    for (int round = 0; round < 2; round++) {
      know(member, new Fetched(0, 5));
      loop.advance(Parents.STILL_MS / 3);
      know(member);
      loop.advance(Parents.STILL_MS / 3);
    }
    assertThat(child).isDone();
  }

  @Test
  void aParentThatIsReadAgainDoesNotStandStill() {
    var member = List.of(new InGroup(Set.of(0, 1), Map.of()));
    var child = parents.passed(1, 10);
    for (int offset : List.of(9, 0, 2, 4, 6, 8)) {
      know(member, new Fetched(0, offset));
      assertWaits(child, Parents.STILL_MS / 2);
    }
    know(member, new Fetched(0, 10));
    assertEnds(child);
  }

  @Test
  void aSlowConsumerInNoGroupStillReadsItsParent() {
    know(List.of(), new Fetched(0, 5));
    var child = parents.passed(1, 10);
    assertWaits(child, 2 * Parents.LOOK_MS);
    know(List.of());
    assertWaits(child, Parents.STILL_MS / 2);
    know(List.of(), new Fetched(0, 10));
    assertEnds(child);
  }

  @Test
  void aTwinThatHasCaughtUpDoesNotEndTheWait() {
    know(List.of(), new Fetched(0, 25));
    var child = parents.passed(1, 10);
    assertWaits(child, Parents.LOOK_MS / 2);
    know(List.of(), new Fetched(0, 25), new Fetched(0, 0));
    assertWaits(child, Parents.STILL_MS / 2);
  }

  @Test
  @ExpectedToFail(
      value = "Nothing links a consumer's connections but its host and client ID",
      withExceptions = AssertionError.class)
  void aTwinThatIsBehindHoldsNobodyUp() {
    know(List.of(), new Fetched(0, 25), new Fetched(0, 0));
    assertEnds(parents.passed(1, 10));
  }

  @Test
  @ExpectedToFail(
      value = "A consumer that has paused a parent looks like one that will never read it",
      withExceptions = AssertionError.class)
  void aChildWaitsForAPausedParent() {
    know(List.of(new InGroup(Set.of(0, 1), Map.of())), new Fetched(0, 5));
    assertWaits(parents.passed(1, 10), 2 * Parents.BATCH_MS);
  }

  @Test
  void aMemberMaySpendMinutesOnABatchOfTheParent() {
    know(List.of(new InGroup(Set.of(1), Map.of(0, 5L))));
    var child = parents.passed(1, 10);
    assertWaits(child, Parents.BATCH_MS - Parents.LOOK_MS);
    assertEnds(child);
  }

  @Test
  void aGroupThatNeverCommitsWaitsOnce() {
    know(List.of(new InGroup(Set.of(1), Map.of())));
    var child = parents.passed(1, 10);
    assertWaits(child, Parents.STILL_MS - Parents.LOOK_MS);
    assertEnds(child);
    assertThat(loop.await(parents.forgetRewound())).isEmpty();
    assertThat(parents.passed(1, 10)).isDone();
  }

  @Test
  void aConsumerOfOnlyTheChildWaitsBrieflyAndOnlyAtItsStart() {
    assertThat(parents.passed(0, 0)).isDone();
    assertThat(parents.passed(1, 11)).isDone();
    var child = parents.passed(1, 10);
    assertWaits(child, Parents.LOOK_MS / 2);
    assertEnds(child);
  }

  @Test
  void aChildWhoseFirstOffsetsAreGoneWaitsAtItsEarliest() {
    know(List.of(), new Fetched(0, 5));
    var child = arrive(3, 12, List.of(0L, 10L, 20L, 12L));
    assertWaits(child, Parents.STILL_MS / 2);
    know(List.of(), new Fetched(0, 10));
    assertEnds(child);
  }

  @Test
  void itDoesSoAfterARewindOrAReset() {
    assertThat(arrive(1, 13, List.of(0L, 12L))).isCompleted();
    assertThat(arrive(1, 12, List.of(0L, 12L))).isNotDone();
    assertThat(arrive(1, 13, List.of(0L, 15L))).isCompleted();
    parents.readFailed(1);
    assertThat(arrive(1, 15, List.of(0L, 15L))).isNotDone();
  }

  @Test
  void aDoublingFromBeforeTheHistoryCostsNoWaitAndOneLookup() {
    assertThat(arrive(1, 12, List.of(10L, 12L))).isCompleted();
    assertThat(parents.findFloor(1, 13, _ -> new CompletableFuture<>())).isCompleted();
  }

  @Test
  void anEmptyChildWaitsAgainAfterItsParentIsRewound() {
    know(List.of(), new Fetched(0, 10));
    assertEnds(parents.passed(1, 10));
    assertThat(loop.await(parents.forgetRewound())).isEmpty();
    know(List.of(), new Fetched(0, 0));
    // The looks for another child must not hide the rewind.
    assertWaits(parents.passed(2, 20), 2 * Parents.LOOK_MS);
    assertThat(loop.await(parents.forgetRewound())).containsExactly(1);
    assertWaits(parents.passed(1, 10), Parents.STILL_MS / 2);
  }

  @Test
  void soItDoesAfterAnotherMemberHasCommittedARewind() {
    know(List.of(new InGroup(Set.of(1), Map.of(0, 10L))));
    assertEnds(parents.passed(1, 10));
    know(List.of(new InGroup(Set.of(1), Map.of(0, 3L))));
    assertThat(loop.await(parents.forgetRewound())).containsExactly(1);
  }

  @Test
  void aNodeThatDoesNotAnswerCostsOneMoreWait() {
    assertEnds(parents.passed(1, 10));
    known = failedFuture(new IOException());
    assertThat(loop.await(parents.forgetRewound())).containsExactly(1);
    loop.await(parents.passed(1, 10));
    assertThat(loop.await(parents.forgetRewound())).isEmpty();
  }

  private CompletableFuture<Void> arrive(int bucket, long offset, List<Long> earliest) {
    return parents
        .findFloor(bucket, offset, each -> completedFuture(earliest.get(each)))
        .thenCompose(_ -> parents.passed(bucket, offset));
  }

  private void know(List<InGroup> members, Fetched... fetches) {
    known = completedFuture(new Known(List.of(fetches), members));
  }

  private void assertWaits(CompletableFuture<Void> child, long forMs) {
    loop.advance(forMs);
    assertThat(child).isNotDone();
  }

  private void assertEnds(CompletableFuture<Void> child) {
    loop.advance(2 * Parents.LOOK_MS);
    assertThat(child).isDone();
  }
}
