package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Member;
import dev.firth.cluster.Usage;
import dev.firth.store.Level;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodesNeededTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 1), new TableName("a", "t"));
  private static final Member NODE =
      new Member("n", "n", "http://n", "grpc://n", null, Level.ofThisRelease());

  /** An heir's own average still has the time before a takeover, and its buckets their backlog. */
  @ParameterizedTest
  @CsvSource({"0, 0.1, 1", "50000, 0.1, 1", "6000000, 0.1, 1", "6000000, 0.7, 2"})
  void itFollowsTheCpuInUse(long averageLoad, double busy, int needed) {
    Observations seen = new Observations(1, new Lateness(1));
    Report.Part part = new Report.Part(TABLE, 1, 1, true, List.of(0), List.of(6_000_000L));
    seen.add(
        new Report(NODE, "", new Usage(averageLoad, busy), false, false, 0, List.of(part), null),
        0);

    Survey survey = seen.survey(Plan.NONE, List.of(NODE), 0).orElseThrow();

    assertThat(seen.nodesNeeded(survey)).isEqualTo(needed);
  }
}
