package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  private long nowMs;

  @Test
  void aSeatThatHasLongBeenUnusedMakesWayForANewcomer() {
    Connections connections = new Connections(new Connections.Limits(2, 2), () -> nowMs);
    List<String> hungUp = new ArrayList<>();
    Connections.Seat busy = connections.seatCall(1, () -> hungUp.add("busy"));
    connections.seatCall(1, () -> hungUp.add("idle"));
    assertThatThrownBy(() -> connections.seatCall(1, () -> {})).hasMessageContaining("as many");

    nowMs += Timeouts.HANDOFF_MS + 1;
    busy.used();
    connections.seatCall(1, () -> {});

    assertThat(hungUp).containsExactly("idle");
    assertThat(connections.fullness()).isEqualTo(1);
  }
}
