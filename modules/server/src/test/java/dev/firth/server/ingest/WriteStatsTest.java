package dev.firth.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteStatsTest {
  private long nowMs;
  private final WriteStats stats = new WriteStats(() -> nowMs);

  @Test
  void aNameLosesItsControlCharacters() {
    stats.refused("a.\033[2J\rt", ErrorCode.NOT_FOUND, "");

    assertThat(stats.refusals().getFirst().table()).isEqualTo("a.?[2J?t");
  }

  @Test
  void madeUpNamesAreAllCountedInBoundedMemoryAndThenForgotten() {
    for (int n = 0; n < 5_000; n++) {
      stats.refused("a.t" + n, ErrorCode.NOT_FOUND, "x".repeat(n));
    }

    assertThat(stats.refusals())
        .hasSize(WriteStats.MAX_ENTRIES + 1)
        .allMatch(one -> one.message().length() <= 1_000);
    assertThat(stats.refusals().stream().mapToLong(WriteStats.Refused::count).sum())
        .isEqualTo(5_000);
    nowMs += TimeUnit.HOURS.toMillis(2);
    assertThat(stats.refusals()).isEmpty();
  }
}
