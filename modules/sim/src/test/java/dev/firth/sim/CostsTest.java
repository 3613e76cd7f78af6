package dev.firth.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.scenario.CostedSeed;
import dev.firth.sim.scenario.Scenario;
import dev.firth.sim.world.Violation;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs in which CPU, bytes and connections cost something. */
@Tag("slow")
class CostsTest {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void aSeedReplaysExactly() {
    assertThat(timeline(0)).contains("goodput").isEqualTo(timeline(0)).isNotEqualTo(timeline(1));
  }

  @Test
  void seedsKeepTheTimeLimits() {
    Seeds seeds =
        Seeds.run(n -> CostedSeed.run(n, null, null), 0, 40, THREADS, Duration.ofDays(1), 1);
    assertThat(seeds.failures()).as("replay with bin/simulate --costs --timeline --seed").isEmpty();
  }

  /** The others take minutes each. */
  @ParameterizedTest
  @EnumSource(names = {"STUTTER", "THREE_PAUSES", "HEIRS_FAIL", "DATA_PUTS"})
  void aScenarioKeepsItsLimits(Scenario scenario) {
    Scenario.Report report = scenario.run(0, null, null);
    assertThat(report.broken()).as(report.figures()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_KEYS", "SLOW_KEYS_HIDDEN"})
  void writesGetRoundSlowKeysThatLieOnEveryProcessOfTheStore(Scenario scenario) {
    Scenario.Report report = scenario.run(0, null, null);
    assertThat(report.broken()).as(report.figures()).isEmpty();
    assertThat(report.figures()).as("a median under 1 s").contains("wait for an ack p50 0.");
  }

  private static String timeline(long seed) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(text, true, UTF_8);
    try {
      CostedSeed.run(seed, out, null);
    } catch (Violation e) {
      out.println(e.getMessage());
    }
    return text.toString(UTF_8);
  }
}
