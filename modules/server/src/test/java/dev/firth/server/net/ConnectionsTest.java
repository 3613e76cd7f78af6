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

  @Test
  void anOptionalSeatMakesWayAtOnce() {
    Connections connections = new Connections(new Connections.Limits(2, 2), () -> nowMs);
    List<String> hungUp = new ArrayList<>();
    connections.seatCall(1, () -> hungUp.add("optional")).makeOptional();
    connections.seatCall(1, () -> hungUp.add("needed"));
    connections.seatCall(1, () -> {});

    assertThat(hungUp).containsExactly("optional");
  }

  @Test
  void anotherNodesLinkLeavesLessForClientsUntilItCloses() {
    Connections connections = new Connections(new Connections.Limits(100, 8), () -> nowMs);
    Connections.Seat link = connections.seatCall(1, () -> {});
    link.giveToNode();
    assertThat(connections.fullness()).isEqualTo(0.25);
    link.giveUp();
    assertThat(connections.fullness()).isZero();
  }

  @Test
  void clientsLeaveFilesForEveryConnectionToTheStore() {
    int perThread = dev.firth.store.http.Connections.shareOfEach(1);
    for (long files : new long[] {8_192, 20_000, 1 << 20}) {
      assertThat(files - Connections.Limits.within(1, files).files())
          .isGreaterThanOrEqualTo(3L * perThread + 1_000);
    }
  }
}
