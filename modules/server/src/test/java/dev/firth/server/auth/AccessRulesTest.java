package dev.firth.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AccessRulesTest {
  @Test
  void revokingAgainNeverMakesATokenGood() {
    List<Revocation> widening =
        List.of(
            new Revocation(Kind.KEY, "r", 1L, 10L),
            new Revocation(Kind.KEY, "r", 2L, 20L),
            new Revocation(Kind.KEY, "r", null, null));
    for (int first = 0; first < widening.size(); first++) {
      for (int second = 0; second < widening.size(); second++) {
        AccessRules rules =
            AccessRules.NONE
                .withRevocation(widening.get(first))
                .withRevocation(widening.get(second));

        assertThat(rules.revocations()).containsExactly(widening.get(Math.max(first, second)));
      }
    }
  }
}
