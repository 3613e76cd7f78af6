package dev.firth.upkeep;

import static dev.firth.upkeep.OneNode.SELF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String[] TEN_HOURS = {
    "firth.retention.column", "ts", "firth.retention.ms", "36000000"
  };

  private final OneNode node = new OneNode(HOUR_MS);

  @Test
  void aFileGoesOnceAllItsRowsAreTooOld() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 12));
    node.write(SELF, row(1, 12) + row(2, 5));
    node.write(SELF, row(3, 12) + "{'robot': 1, 'n': 4}");
    node.write(SELF, row(5, 0));

    node.loop.advance(HOUR_MS);
    assertThat(engine.numbers()).containsExactly(1, 2, 3, 4, 5);

    node.loop.advance(5 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(3, 4, 5);
  }

  @Test
  void aNodeWhoseClockIsAheadOfTheStoresDropsNothingEarly() {
    node.storeClockAheadMs = -100 * HOUR_MS;
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 100));

    node.loop.advance(9 * HOUR_MS);
    assertThat(engine.numbers()).containsExactly(0);

    node.loop.advance(2 * HOUR_MS);
    assertThat(engine.numbers()).isEmpty();
  }

  @Test
  void aLimitThatRisesWhileFilesAreBeingDroppedSavesThem() {
    Engine engine = new Engine(node, TEN_HOURS);
    node.write(SELF, row(0, 12));
    CompletableFuture<Boolean> asleep = new CompletableFuture<>();
    node.beforeRewrite = () -> asleep.complete(true);
    node.writerChecked = new CompletableFuture<>();
    node.loop.advance(HOUR_MS / 2);
    assertThat(asleep).isDone();

    engine.table().updateProperties().set("firth.retention.ms", "360000000").commit();
    node.writerChecked.complete(null);
    node.loop.advance(HOUR_MS);

    assertThat(engine.numbers()).containsExactly(0);
  }

  @Test
  void propertiesThatMakeNoSenseAreRefused() {
    Engine engine = new Engine(node, TEN_HOURS);

    assertThatThrownBy(
            () -> engine.table().updateProperties().set("firth.retention.column", "n").commit())
        .hasMessageContaining("must name a timestamp or date column");
    assertThatThrownBy(
            () -> engine.table().updateProperties().remove("firth.retention.ms").commit())
        .hasMessageContaining("must be set together");
  }

  private String row(int n, int hoursOld) {
    Instant at = Instant.ofEpochMilli(node.loop.wallMs() - hoursOld * HOUR_MS);
    return "{'robot': 1, 'n': %d, 'ts': '%s'}\n".formatted(n, at);
  }
}
