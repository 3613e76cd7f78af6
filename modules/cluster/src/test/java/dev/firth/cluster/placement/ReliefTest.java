package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cell of eight with figures like those of small VMs, which are half busy without any load. */
class ReliefTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final long BUCKET_LOAD = 5_000_000;
  private static final int[] BUCKETS = {7, 2, 2, 2, 12, 12, 12, 12};
  private static final double[] BUSY = {0.96, 0.6, 0.6, 0.6, 0.78, 0.78, 0.78, 0.78};

  private final List<Member> members =
      IntStream.range(0, BUCKETS.length).mapToObj(n -> Model.member("n" + n)).toList();
  private final Plan plan =
      new Plan(
          List.of(new Plan.Cell(members.stream().map(Member::url).toList(), List.of(TABLE.uuid()))),
          Set.of(),
          Map.of());
  private final Lateness lateness = new Lateness(1);
  private final Observations seen = new Observations(1, lateness);
  private final long[] waitsMs = new long[BUCKETS.length];
  private long nowMs;

  @Test
  void aFullNodeIsRelievedByThoseWithLittleLoad() {
    reportFor(20_000);

    assertThat(moves())
        .isNotEmpty()
        .allMatch(move -> move.from().equals("n0") && Set.of("n1", "n2", "n3").contains(move.to()));
  }

  @Test
  void itRestsAfterItsMovesUnlessItIsLate() {
    reportFor(20_000);
    seen.ordered(moves(), nowMs);

    assertRestsUnlessLate();
  }

  @Test
  void itDoesNotWaitWhileOthersRestAfterTheirMoves() {
    reportFor(20_000);
    seen.ordered(List.of(new Packing.Move(new BucketLoad.Key(TABLE, 60), "n7", "n6")), nowMs);
    reportFor(6_000);

    assertThat(moves()).isNotEmpty();
  }

  @Test
  void itRestsAfterATakeoverTooUnlessItIsLate() {
    reportFor(20_000);
    Report.Part part = new Report.Part(TABLE, 61, 1, true, List.of(0), List.of(BUCKET_LOAD));
    Member former = Model.member("gone");
    seen.add(new Report(former, "", Usage.NONE, false, false, 0, List.of(part), null), nowMs);

    assertRestsUnlessLate();
  }

  @Test
  void aLateNodeIsRelievedThoughItHasCpuToSpare() {
    reportFor(20_000);
    waitsMs[1] = 1_500;
    reportFor(8_000);

    assertThat(moves()).anyMatch(move -> move.from().equals("n1"));
  }

  private void assertRestsUnlessLate() {
    reportFor(4_000);
    assertThat(moves()).isEmpty();

    waitsMs[0] = 1_500;
    reportFor(8_000);
    assertThat(moves()).isNotEmpty().allMatch(move -> move.from().equals("n0"));
  }

  private List<Packing.Move> moves() {
    return Packing.moves(plan, plan, seen.survey(plan, members, nowMs).orElseThrow());
  }

  private void reportFor(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += Observations.REPORT_MS) {
      int first = 0;
      for (int n = 0; n < BUCKETS.length; first += BUCKETS[n++]) {
        Report.Part part =
            new Report.Part(
                TABLE,
                IntStream.of(BUCKETS).sum(),
                1,
                true,
                IntStream.range(first, first + BUCKETS[n]).boxed().toList(),
                Collections.nCopies(BUCKETS[n], BUCKET_LOAD));
        Usage usage = new Usage(BUCKETS[n] * BUCKET_LOAD, BUSY[n]);
        boolean full = BUSY[n] > Usage.FULL;
        seen.add(new Report(members.get(n), "", usage, full, false, 0, List.of(part), null), nowMs);
        lateness.add(new Pace(members.get(n), usage, waitsMs[n], Map.of(), false, false), nowMs);
      }
      for (long i = 0; i < Observations.REPORT_MS / Pace.SAMPLE_MS; i++) {
        var _ = lateness.judge(plan, nowMs + i);
      }
    }
  }
}
