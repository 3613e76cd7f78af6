package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.Timeouts;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void aCrowdFromElsewhereLeavesANodeItsPlace() {
    assertThat(nodeGetsInBesideACrowdFrom("192.0.2.2")).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Until a connection has spoken, only its address tells a node from a client",
      withExceptions = AssertionError.class)
  void soDoesOneFromTheNodesOwnAddress() {
    assertThat(nodeGetsInBesideACrowdFrom("192.0.2.1")).isTrue();
  }

  private boolean nodeGetsInBesideACrowdFrom(String crowd) {
    Connections connections = new Connections(new Connections.Limits(2, 2), () -> nowMs);
    connections.expectNodesAt(Set.of(InetAddress.ofLiteral("192.0.2.1")));
    EmbeddedChannel port = new EmbeddedChannel(connections.acceptor(1, true));
    for (int i = 0; i < 1_000; i++) {
      port.writeInbound(connectionFrom(crowd));
    }
    port.inboundMessages().clear();
    return port.writeInbound(connectionFrom("192.0.2.1"));
  }

  private static EmbeddedChannel connectionFrom(String address) {
    return new EmbeddedChannel() {
      @Override
      public SocketAddress remoteAddress() {
        return new InetSocketAddress(InetAddress.ofLiteral(address), 1);
      }
    };
  }

  @Test
  @ExpectedToFail(
      value = "At most half of the files are kept back",
      withExceptions = AssertionError.class)
  void clientsLeaveThoseFilesUnderALowLimitToo() {
    assertThat(4_096 - Connections.Limits.within(1, 4_096).files())
        .isGreaterThanOrEqualTo(3L * dev.firth.store.http.Connections.shareOfEach(1));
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
