package dev.firth.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access.Scope;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateMemoryTest {
  private static final List<String> TABLES =
      IntStream.range(0, 300).mapToObj(i -> "fleet.sensor_frames_" + i).toList();

  private final Tokens tokens = new Tokens("a secret that is long enough for a test");
  private final Gate gate = new Gate(tokens, true);

  @Test
  void largeTokensAreForgottenByTheirSize() {
    String first = header(0);
    Caller caller = gate.identify(first);
    assertThat(gate.identify(first)).isSameAs(caller);

    for (int robot = 1; robot <= (32 << 20) / first.length(); robot++) {
      gate.identify(header(robot));
    }

    assertThat(gate.identify(first)).isEqualTo(caller).isNotSameAs(caller);
  }

  @Test
  void robotsShareOneListOfTables() {
    assertThat(gate.identify(header(1)).tables()).isSameAs(gate.identify(header(2)).tables());
  }

  private String header(int robot) {
    Instant expiry = Instant.now().plusSeconds(600);
    return "Bearer " + tokens.mint(Set.of(Scope.WRITE), TABLES, "robot-" + robot, expiry);
  }
}
