package dev.firth.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Rate;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private long nowNs;
  private final RateLimiter limiter = new RateLimiter(() -> nowNs);

  @Test
  void eachKeyGetsItsOwnRateOrElseTheDefault() {
    limiter.enforce(List.of(new Rate(Kind.KEY, "*", 1_000), new Rate(Kind.KEY, "gateway", 5_000)));

    assertThat(takenInTenSeconds("r1", "fleet.a")).isBetween(11_000L, 11_100L);
    assertThat(takenInTenSeconds("r2", "fleet.a", "lab.b")).isBetween(11_000L, 11_100L);
    assertThat(takenInTenSeconds("gateway", "fleet.a")).isBetween(55_000L, 55_100L);
    assertThat(takenInTenSeconds(null, "fleet.a")).isEqualTo(1_000_000);
  }

  @Test
  void aTokenThatManyShareIsLimitedByItsSubject() {
    limiter.enforce(AccessRules.NONE.withRate(new Rate(Kind.SUBJECT, "ana", 1_000)).rates());

    assertThat(takenInTenSeconds(null, "lab.a")).isBetween(11_000L, 11_100L);
  }

  @Test
  void aNamespaceSharesOneRateWithThoseNestedInIt() {
    limiter.enforce(List.of(new Rate(Kind.NAMESPACE, "lab", 1_000)));

    assertThat(takenInTenSeconds(null, "lab.a", "lab.north.b")).isBetween(11_000L, 11_100L);
    assertThat(takenInTenSeconds(null, "labs.a")).isEqualTo(1_000_000);
  }

  @Test
  void aLargeWritePassesAndIsPaidForWhateverElseChanges() {
    TableName table = TableName.parse("fleet.a");
    Rate rate = new Rate(Kind.KEY, "r1", 1_000);
    limiter.enforce(List.of(rate));
    assertThat(limiter.spend(new RateLimiter.Sender("r1", "ana"), table, 101_000)).isNull();

    nowNs += TimeUnit.SECONDS.toNanos(70);
    limiter.enforce(List.of(rate, new Rate(Kind.KEY, "r2", 5)));

    assertThat(limiter.spend(new RateLimiter.Sender("r1", "ana"), table, 1).waitMs())
        .isEqualTo(30_000);
  }

  /** Offers 100 bytes every millisecond, to the tables in turn. */
  private long takenInTenSeconds(@Nullable String key, String... tables) {
    long taken = 0;
    for (int ms = 0; ms < 10_000; ms++) {
      nowNs += 1_000_000;
      taken +=
          limiter.spend(
                      new RateLimiter.Sender(key, "ana"),
                      TableName.parse(tables[ms % tables.length]),
                      100)
                  == null
              ? 100
              : 0;
    }
    return taken;
  }
}
