package dev.firth.server.auth;

import static dev.firth.runtime.api.Access.Scope.READ;
import static dev.firth.runtime.api.Access.Scope.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.wire.TableName;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallerTest {
  @ParameterizedTest
  @CsvSource({
    "*, fleet.events, true",
    "fleet.*, fleet.events, true",
    "fleet.*, fleet.north.events, true",
    "fleet.*, fleets.events, false",
    "fleet.events, fleet.events, true",
    "fleet.events, fleet.events2, false",
    "fleet.events, fleet.events.old, false"
  })
  void matchesTables(String pattern, String table, boolean allowed) {
    Caller caller = new Caller(Set.of(READ), List.of(pattern), null, false, Caller.NEVER);

    assertThat(caller.allows(READ, TableName.parse(table))).isEqualTo(allowed);
  }

  @ParameterizedTest
  @CsvSource({
    "r1, r1:7, true",
    "r1, r1/boot-3:7, true",
    "r1, r12:7, false",
    "r1, r1, false",
    "r1, r2/r1:7, false",
    "aa:bb, aa:bb:7, true",
    "aa, aa:bb:7, false",
    "aa, aa:bb/boot:7, false"
  })
  void givesEachWriteIdToOneKey(String key, String id, boolean allowed) {
    Caller caller = new Caller(Set.of(WRITE), List.of("*"), key, false, Caller.NEVER);

    assertThat(catchThrowable(() -> caller.requireWrite(TableName.parse("a.b"), id)) == null)
        .isEqualTo(allowed);
  }

  @Test
  void mintsNoTokenThatWouldAllowMoreThanItSeemsTo() {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    Instant expiry = Instant.EPOCH;

    assertThatThrownBy(() -> tokens.mint(Set.of(READ, WRITE), List.of("*"), "r1", expiry))
        .hasMessageContaining("only the scope");
    assertThatThrownBy(() -> tokens.mint(Set.of(WRITE), List.of("*"), "r/1", expiry))
        .hasMessageContaining("slash");
    assertThatThrownBy(() -> tokens.mint(Set.of(WRITE), List.of("fleet.ev*"), null, expiry))
        .hasMessageContaining("fleet.ev*");
    assertThatThrownBy(() -> new Tokens("short")).hasMessageContaining("32 bytes");
  }
}
