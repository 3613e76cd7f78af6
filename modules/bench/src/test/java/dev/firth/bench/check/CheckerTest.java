package dev.firth.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.bench.model.WriteLayout;
import dev.firth.wire.Answer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.Test;

/** Each test plants one mistake in an otherwise faultless run. */
class CheckerTest {
  private static final long SECOND = 1_000_000;

  private final ForgedRun run = new ForgedRun(1, 1);

  @Test
  void aFaultlessRunPassesWithResendsAnImportAndACompaction() {
    ForgedRun mixed = new ForgedRun(4, 3);
    long write = mixed.takeWrite();
    long[] offsets = mixed.log(write);
    mixed.ack(write, false, offsets);
    mixed.stream(5);
    mixed.commit();
    mixed.ack(write, true, offsets);
    mixed.ack(write, true, new long[] {-1, -1, -1, -1});
    mixed.importRows(0, mixed.history.rows());
    mixed.importVersion = mixed.commit();
    mixed.compact(mixed.reversedRows());

    assertThat(mixed.model.writes()).isGreaterThan(15);
    assertThat(mixed.finish()).isEmpty();
  }

  @Test
  void anAcknowledgedWriteThatIsNeverCommittedIsLost() {
    run.stream(run.model.writes() - 1);
    run.commit();
    run.stream(1);
    assertThat(run.check()).containsExactly(Breach.LOST);
  }

  @Test
  void oneMissingRowIsAGapInTheVersion() {
    run.stream(3);
    run.pending.remove(1);
    assertThat(run.finish()).contains(Breach.PARTIAL_VERSION);
  }

  @Test
  void aResendThatIsLoggedAgainIsDoubled() {
    long write = run.takeWrite();
    long[] first = run.log(write);
    run.ack(write, false, first);
    run.stream(2);
    run.log(write);
    run.ack(write, true, first);
    assertThat(run.finish()).containsExactly(Breach.DOUBLED);
  }

  @Test
  void aRowThatIsCommittedTwiceUnderOneOffsetIsCaught() {
    run.stream(3);
    run.pending.add(run.pending.getFirst());
    assertThat(run.finish()).contains(Breach.PARTIAL_VERSION);
  }

  @Test
  void aCompactionThatDoublesOneRowAndDropsAnotherIsCaught() {
    run.stream(4);
    run.commit();
    List<Record> rows = run.reversedRows();
    rows.set(3, rows.get(4));
    run.compact(rows);
    assertThat(run.finish()).containsExactly(Breach.PARTIAL_VERSION);
  }

  @Test
  void aChangeToAnyColumnIsCaught() {
    Map.<String, Object>of(
            "robot_id",
            "robot-99999",
            "i",
            5,
            "l",
            5L,
            "f",
            -1f,
            "d",
            -1d,
            "at",
            5L,
            "text",
            "other",
            "blob",
            ByteBuffer.allocate(3),
            "v",
            List.of(-1f))
        .forEach(
            (column, value) -> {
              ForgedRun altered = new ForgedRun(1, 1);
              altered.stream(3);
              altered.pending.get(4).setField(column, value);
              assertThat(altered.finish()).as(column).containsExactly(Breach.ALTERED);
            });
  }

  @Test
  void aValueThatBecameNullIsAltered() {
    run.stream(1);
    run.pending.getFirst().setField("d", null);
    assertThat(run.finish()).containsExactly(Breach.ALTERED);
  }

  @Test
  void aRowThatNobodyWroteIsUnexpected() {
    run.stream(1);
    run.pending.add(run.pending.getFirst().copy("ts", 17L, "_offset", null));
    assertThat(run.finish()).containsExactly(Breach.UNEXPECTED);
  }

  @Test
  void aWriteAheadOfOneThatWasAlreadyAcknowledgedIsReordered() {
    long early = run.takeWrite();
    long late = run.takeWrite();
    long[] lateOffsets = run.log(late);
    run.ack(early, false, run.log(early));
    run.ack(late, false, lateOffsets);
    assertThat(run.finish()).containsExactly(Breach.REORDERED);
  }

  @Test
  void overlappingWritesMaySwapOnlyIfTheirStreamsDiffer() {
    for (boolean sameStream : List.of(false, true)) {
      ForgedRun swapped = new ForgedRun(1, 1);
      long[] pair = firstPair(swapped, sameStream);
      for (long write = 0; write <= pair[1]; write++) {
        long logged = write == pair[0] ? pair[1] : write == pair[1] ? pair[0] : write;
        swapped.takeWrite();
        swapped.ack(logged, false, swapped.log(logged), 0, SECOND, 1, 7);
      }
      assertThat(swapped.finish()).isEqualTo(sameStream ? List.of(Breach.REORDERED) : List.of());
    }
  }

  private static long[] firstPair(ForgedRun run, boolean sameRobot) {
    for (long second = 1; second < run.model.writes(); second++) {
      for (long first = 0; first < second; first++) {
        if ((run.model.robot(first, 0) == run.model.robot(second, 0)) == sameRobot) {
          return new long[] {first, second};
        }
      }
    }
    throw new AssertionError("The workload has no such writes");
  }

  @Test
  void rowsSwappedWithinAWriteAreCaught() {
    run.stream(1);
    run.pending.get(0).setField("_offset", 1L);
    run.pending.get(1).setField("_offset", 0L);
    assertThat(run.finish()).contains(Breach.REORDERED);
  }

  @Test
  void anAcknowledgementMustGiveTheOffsetInTheTable() {
    long write = run.takeWrite();
    run.log(write);
    run.ack(write, false, new long[] {1});
    assertThat(run.finish()).containsExactly(Breach.WRONG_OFFSET);
  }

  @Test
  void aWriteSeenAfterTenSecondsIsLateUnlessEverythingWasDown() {
    run.stream(1);
    run.now += 10 * SECOND;
    run.commit();
    assertThat(run.finish()).containsExactly(Breach.LATE);

    run.outages = new Outages(List.of(new Outages.Span(SECOND, 2 * SECOND)));
    assertThat(run.check()).isEmpty();
  }

  @Test
  void aVersionWithHalfAWriteIsPartialEvenIfTheNextIsWhole() {
    run.stream(2);
    Record last = run.pending.removeLast();
    run.commit();
    run.pending.add(last);
    assertThat(run.finish()).containsExactly(Breach.PARTIAL_VERSION);
  }

  @Test
  void aVersionWithFewerRowsThanTheLastGoesBackward() {
    run.stream(1);
    run.commit();
    List<Record> firstWrite = run.reversedRows();
    run.stream(1);
    run.commit();
    List<Record> both = run.reversedRows();
    run.compact(firstWrite);
    run.pending.addAll(both.subList(0, both.size() - firstWrite.size()));
    assertThat(run.finish()).containsExactly(Breach.BACKWARD_VERSION);
  }

  @Test
  void aVersionThatLacksAWriteAcknowledgedBeforeItsTimeIsNoCut() {
    assertThat(firstOfTwoWritesCutAt(205_000, false).finish()).isEmpty();
    assertThat(firstOfTwoWritesCutAt(215_000, false).finish()).containsExactly(Breach.NOT_A_CUT);
  }

  @Test
  void aVersionThatHoldsAWriteSentAfterItsTimeIsNoCut() {
    assertThat(firstOfTwoWritesCutAt(-5_000, false).finish()).isEmpty();
    assertThat(firstOfTwoWritesCutAt(-15_000, false).finish()).containsExactly(Breach.NOT_A_CUT);
  }

  @Test
  void aVersionThatSaysItIsNoCutBreaksThePromiseWhateverItHolds() {
    ForgedRun forged = firstOfTwoWritesCutAt(-5_000, true);
    assertThat(forged.finish()).containsExactly(Breach.NOT_A_CUT);
    assertThat(forged.figures.uncutVersions).isEqualTo(1);
    assertThat(forged.figures.datedVersions).isEqualTo(2);
  }

  @Test
  void aVersionThatSaysItIsNoCutIsStillCheckedForAWriteThatItLacks() {
    ForgedRun whole = firstOfTwoWritesCutAt(205_000, true);
    ForgedRun lacking = firstOfTwoWritesCutAt(215_000, true);

    assertThat(whole.finish()).containsExactly(Breach.NOT_A_CUT);
    assertThat(lacking.finish()).containsExactly(Breach.NOT_A_CUT);
    assertThat(whole.cases).isEqualTo(1);
    assertThat(lacking.cases).isEqualTo(2);
  }

  /** One write is sent at 0, and the one that the version lacks is acknowledged at 0.2 s. */
  private static ForgedRun firstOfTwoWritesCutAt(long micros, boolean saysNoCut) {
    ForgedRun forged = new ForgedRun(1, 1);
    forged.stream(1);
    Map<String, String> summary = new HashMap<>(ForgedRun.cutAt(micros));
    if (saysNoCut) {
      summary.put(Cut.EXACT, "false");
    }
    forged.commit(summary);
    forged.stream(1);
    return forged;
  }

  @Test
  void aVersionOfStreamedRowsMustNameItsTime() {
    run.stream(1);
    run.commit(Map.of());
    assertThat(run.finish()).containsExactly(Breach.NOT_A_CUT);
  }

  @Test
  void onlyABucketThatKeepsItsEpochCountsAsUnmoved() {
    for (long laterEpoch : List.of(1L, 2L)) {
      ForgedRun forged = new ForgedRun(1, 1);
      forged.ack(forged.takeWrite(), false, forged.log(0), -2, -1, 1, 7);
      for (long write = 1; write < forged.model.writes(); write++) {
        forged.ack(forged.takeWrite(), false, forged.log(write), SECOND, 4 * SECOND, laterEpoch, 7);
      }
      assertThat(forged.finish()).isEmpty();
      Waits unmoved = forged.figures.unmovedAck.getOrDefault(0, new Waits());
      assertThat(unmoved.count()).isEqualTo(laterEpoch == 1 ? forged.model.writes() : 0);
    }
  }

  @Test
  void aVersionWhoseFileIsGoneIsUnreadable() {
    run.stream(1);
    run.commit();
    run.deleteFirstFile();
    assertThat(run.finish()).contains(Breach.UNREADABLE_VERSION, Breach.LOST);
  }

  @Test
  void anImportInTwoVersionsIsSplit() {
    run.importRows(0, run.history.firstRow(1));
    run.commit();
    run.importRows(run.history.firstRow(1), run.history.rows());
    run.importVersion = run.commit();
    assertThat(run.finish()).containsExactly(Breach.SPLIT_IMPORT);
  }

  @Test
  void anImportWithOnePartTwiceInPlaceOfAnotherIsSplit() {
    long half = run.history.rows() / 2;
    run.importRows(0, half);
    run.importRows(0, run.history.rows() - half);
    run.importVersion = run.commit();
    assertThat(run.finish()).containsExactly(Breach.SPLIT_IMPORT);
  }

  @Test
  void anImportMustBeInTheVersionThatItsCommitNamed() {
    run.importVersion = run.commit();
    run.importRows(0, run.history.rows());
    assertThat(run.finish()).containsExactly(Breach.SPLIT_IMPORT);
  }

  @Test
  void twoNodesAcknowledgingInOneEpochAreTwoOwners() {
    long write = run.takeWrite();
    run.ack(write, false, run.log(write), 0, 1, 1, 8);
    assertThat(run.finish()).containsExactly(Breach.TWO_OWNERS);
  }

  @Test
  void anAnswerInAFormerOwnersNameClaimsNoEpoch() {
    int former = Answer.Ack.FORMER_OWNER.hashCode();
    assertThat(acknowledgedInOneEpochBy(former, 7, former).finish()).isEmpty();
    assertThat(acknowledgedInOneEpochBy(former, 8, former, 7).finish())
        .containsExactly(Breach.TWO_OWNERS);
  }

  @Test
  void aDuplicateIsThePresentOwnersAnswerAndMustNameIt() {
    long write = run.takeWrite();
    int former = Answer.Ack.FORMER_OWNER.hashCode();
    long[] offsets = run.log(write);
    run.ack(write, false, offsets);
    run.ack(write, true, offsets, run.now, run.now + 1, 1, former);
    assertThat(run.finish()).containsExactly(Breach.TWO_OWNERS);
  }

  private static ForgedRun acknowledgedInOneEpochBy(int... owners) {
    ForgedRun forged = new ForgedRun(1, 1);
    for (int owner : owners) {
      long write = forged.takeWrite();
      forged.ack(write, false, forged.log(write), forged.now, forged.now + 1, 1, owner);
    }
    return forged;
  }

  @Test
  void anOldOwnerWritingAfterItsHeirIsTwoOwners() {
    long write = run.takeWrite();
    run.ack(write, false, run.log(write), 0, 1, 2, 8);
    assertThat(run.finish()).containsExactly(Breach.TWO_OWNERS);
  }

  @Test
  void aTableMustHaveItsOwnersAtOneTimeAndKeepThem() {
    assertThat(ownedBy((bucket, late) -> bucket)).isEmpty();
    assertThat(ownedBy((bucket, late) -> 7)).containsExactly(Breach.TOO_FEW_OWNERS);
    assertThat(ownedBy((bucket, late) -> late ? 8 : 7)).containsExactly(Breach.TOO_FEW_OWNERS);
    assertThat(ownedBy((bucket, late) -> late ? 7 : bucket)).containsExactly(Breach.TOO_FEW_OWNERS);
    assertThat(ownedBy((bucket, late) -> late ? bucket : 7)).containsExactly(Breach.TOO_FEW_OWNERS);
  }

  /** Checks a table of two buckets that should have two owners, and changes epoch halfway. */
  private static List<Breach> ownedBy(ToIntBiFunction<Integer, Boolean> owner) {
    ForgedRun forged = new ForgedRun(2, 1, "\"min_owners\": 2,");
    for (long i = 0; i < forged.model.writes(); i++) {
      long write = forged.takeWrite();
      boolean late = write >= forged.model.writes() / 2;
      int node = owner.applyAsInt(new WriteLayout(forged.model).of(write).bucket(0), late);
      forged.ack(write, false, forged.log(write), forged.now, forged.now + 1, late ? 2 : 1, node);
    }
    return forged.finish();
  }

  @Test
  void theWaitsOfGatewaysAndRobotsAreToldApart() {
    String gateways = "{\"count\": 2, \"share\": 0.5, \"robots_per_write\": [5, 9]}";
    ForgedRun mixed = new ForgedRun(4, 1, "\"gateways\": " + gateways + ",");
    for (long i = 0; i < mixed.model.writes(); i++) {
      long write = mixed.takeWrite();
      long due = mixed.model.dueMicros(write);
      long wait = mixed.model.isFromGateway(write) ? 2000 : 1000;
      mixed.ack(write, false, mixed.log(write), due, due + wait, 1, 7);
    }
    mixed.now += 10_000;
    assertThat(mixed.finish()).isEmpty();
    assertThat(mixed.figures.robotAck.seconds(100)).isEqualTo(0.001);
    assertThat(mixed.figures.gatewayAck.seconds(0)).isEqualTo(0.002);
  }

  @Test
  void aWriteThatWaitsSixteenSecondsIsRefusedTooLong() {
    long write = run.takeWrite();
    run.ack(write, false, run.log(write), 0, 16 * SECOND, 1, 7);
    assertThat(run.finish()).containsExactly(Breach.REFUSED);
  }

  @Test
  void aWriteThatIsNeverAnsweredIsRefused() {
    run.takeWrite();
    assertThat(run.finish()).containsExactly(Breach.REFUSED);
  }
}
