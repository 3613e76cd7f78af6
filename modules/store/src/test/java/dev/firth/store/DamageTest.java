package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.wire.TableName;
import org.junit.jupiter.api.Test;

class DamageTest {
  private static final TableName TABLE = TableName.parse("fleet.frames");

  private final ManualLoop loop = new ManualLoop(1);
  private final Damage damage = new Damage(loop);

  /** An heir that another has overtaken misses each object once, or a few times at one moment. */
  @Test
  void aReportedObjectIsShownOnlyIfItStaysMissingAndStopsNoTable() {
    damage.report(TABLE, DamagedException.missing("logs/a/1"));
    damage.report(TABLE, DamagedException.missing("logs/a/1"));
    loop.advance(1_000);
    assertThat(damage.findings()).isEmpty();

    damage.report(TABLE, DamagedException.missing("logs/a/1"));
    assertThat(damage.findings()).extracting(Damage.Finding::key).containsExactly("logs/a/1");
    assertThat(damage.stops(TABLE)).isFalse();

    loop.advance(11_000);
    assertThat(damage.findings()).isEmpty();
  }
}
