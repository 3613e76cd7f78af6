package dev.firth.bench.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.firth.bench.workload.WorkloadFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioTest {
  private final Scenario scenario =
      new Scenario(
          WorkloadFile.parse(
              """
              {"seed": 3, "seconds": 20, "robots": 5000, "connections": 10,
               "streams": [{"name": "s", "tables": 3, "buckets": 16, "mb_per_s": 5.5,
                 "table_skew": 1, "robot_skew": 0.3, "hot_bucket_factor": 10,
                 "rows_per_write": [1, 3], "resend_fraction": 0.1, "resend_after_s": [1, 2],
                 "columns": [{"name": "b", "type": "binary", "bytes": [100, 900],
                              "null_fraction": 0.5}]}],
               "bursts": [{"at_s": 5, "for_s": 5, "factor": 3}],
               "imports": [{"at_s": 1, "like": "s", "workers": 200, "mb": 1, "retried_workers": 3}],
               "faults": [{"at_s": 1, "do": "kill", "for_s": 2, "every_s": 5, "jitter_s": 1}]}
              """,
              "test"),
          "ns",
          10);
  private final TableModel table = scenario.busiestTable();

  @Test
  void theBusiestTableGetsItsZipfShareOfTheBytes() {
    assertThat(bytesDue(10, 20)).isCloseTo(10 * 3e6, withinPercentage(2));
  }

  @Test
  void aBurstMultipliesTheRateAndTheWarmUpEndsAtTheFullOne() {
    assertThat(bytesDue(5, 10)).isCloseTo(5 * 9e6, withinPercentage(2));
    assertThat(bytesDue(-1, 0)).isCloseTo(3e6, withinPercentage(3));
    assertThat(table.dueMicros(0)).isBetween(-10_000_000L, -9_900_000L);
    assertThat(table.dueMicros(table.writes() - 1)).isBetween(19_990_000L, 20_000_000L);
  }

  @Test
  void theHotBucketGetsItsFactor() {
    Fleet fleet = table.shape().fleet();
    double hot = writes().filter(w -> fleet.bucket(table.robot(w, 0)) == table.hotBucket()).count();
    assertThat(hot / ((table.writes() - hot) / 15)).isCloseTo(10, within(0.3));
  }

  @Test
  void aShareOfWritesIsResent() {
    var delays = writes().map(table::resendAfterMicros).filter(d -> d >= 0).summaryStatistics();
    assertThat((double) delays.getCount() / table.writes()).isCloseTo(0.1, within(0.005));
    assertThat(delays.getMin()).isBetween(1_000_000L, 1_010_000L);
  }

  @Test
  void exactlyTheAskedNumberOfWorkersIsRetried() {
    ImportModel load = scenario.imports().getFirst();
    assertThat(IntStream.range(0, 200).filter(load::retried)).hasSize(3);
    assertThat(load.table().writes()).isZero();
  }

  @Test
  void aRepeatedFaultEndsBeforeTheLoadDoes() {
    assertThat(FaultSchedule.of(scenario.workload()))
        .map(strike -> (int) strike.atS())
        .containsExactly(1, 6, 11, 16);
  }

  @Test
  void aChainIsDrawnAsFaultsOfEveryKindOneToFiveSecondsApart() {
    String json =
        """
        {"seconds": 200, "robots": 10, "connections": 1,
         "streams": [{"name": "s", "tables": 1, "buckets": 4, "mb_per_s": 1}],
         "faults": [{"at_s": 2, "do": "chain", "count": 40, "for_s": 9}]}
        """;

    List<FaultSchedule.Strike> strikes = FaultSchedule.of(WorkloadFile.parse(json, "test"));

    assertThat(strikes).hasSize(40).allMatch(strike -> strike.fault().forS() == 9);
    assertThat(strikes.stream().map(strike -> strike.fault().kind()).distinct()).hasSize(4);
    assertThat(strikes.stream().map(strike -> strike.fault().target()).distinct()).hasSize(3);
    assertThat(
            IntStream.range(1, 40).mapToObj(i -> strikes.get(i).atS() - strikes.get(i - 1).atS()))
        .allMatch(gapS -> gapS >= 1 && gapS <= 5);
  }

  @Test
  void gatewaysSendTheirShareOfTheRowsThroughClientsOfTheirOwn() {
    String json =
        """
        {"seconds": 20, "robots": 5000, "connections": 10,
         "streams": [{"name": "s", "tables": 1, "buckets": 16, "mb_per_s": 1.9,
           "rows_per_write": [1, 3],
           "gateways": {"count": 3, "share": 0.25, "robots_per_write": [20, 60]}}]}
        """;
    Scenario mixed = new Scenario(WorkloadFile.parse(json, ""), "ns", 0);
    TableModel both = mixed.busiestTable();
    long[] rowsOfClient = new long[mixed.clients()];
    for (long write = 0; write < both.writes(); write++) {
      rowsOfClient[mixed.client(both.writer(write))] += both.rows(write);
    }
    assertThat(rowsOfClient).hasSize(13);
    assertThat(Arrays.stream(rowsOfClient, 0, 10).sum()).isCloseTo(1_500_000, withinPercentage(2));
    assertThat(Arrays.stream(rowsOfClient, 10, 13).sum()).isCloseTo(500_000, withinPercentage(3));
  }

  private LongStream writes() {
    return LongStream.range(0, table.writes());
  }

  private double bytesDue(int fromS, int toS) {
    return writes()
        .filter(w -> table.dueMicros(w) >= fromS * 1e6 && table.dueMicros(w) < toS * 1e6)
        .flatMap(w -> IntStream.range(0, table.rows(w)).mapToLong(row -> table.ts(w, row)))
        .map(ts -> table.shape().userBytes(table.rowHash(ts)))
        .sum();
  }
}
