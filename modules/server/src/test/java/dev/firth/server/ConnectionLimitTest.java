package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.server.net.Connections;
import dev.firth.server.peer.NettyPeers;
import dev.firth.wire.Frames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node that has as many clients as it may. */
@Timeout(60)
class ConnectionLimitTest {
  private static final int MOST = 20;
  private static final String ASK = "GET /api/tables HTTP/1.1\r\nHost: localhost\r\n\r\n";

  private final List<Socket> sockets = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void fill() throws Exception {
    cluster = new TestCluster(1, null, new Connections.Limits(64 << 20, MOST));

    for (int i = 0; i < MOST; i++) {
      assertThat(statusOf(ASK)).isEqualTo(200);
    }
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    cluster.close();
  }

  @Test
  void refusesMoreClientsUntilOneLeaves() throws Exception {
    assertThat(statusOf(ASK)).isEqualTo(429);
    assertThat(statusOf(upgrade(Frames.PROTOCOL))).isEqualTo(429);
    try (FlightWriter writer = new FlightWriter(cluster, 0, null, "fleet.any", "robot")) {
      assertThatThrownBy(writer::read).hasMessageContaining("UNAVAILABLE");
    }

    sockets.getFirst().close();

    while (statusOf(ASK) != 200) {
      Thread.sleep(20);
    }
  }

  @Test
  void theLastQuarterIsForClientsThatHaveNoOtherConnection() throws Exception {
    String optional =
        upgrade(Frames.PROTOCOL).replace("Host:", Frames.OPTIONAL_HEADER + ": 1\r\nHost:");
    List<Socket> first = List.copyOf(sockets);
    for (Socket socket : first.subList(0, MOST / 4)) {
      socket.close();
    }
    while (statusOf(upgrade(Frames.PROTOCOL)) != 101) {
      Thread.sleep(20);
    }
    assertThat(statusOf(optional)).isEqualTo(429);

    for (Socket socket : first) {
      socket.close();
    }
    while (statusOf(optional) != 101) {
      sockets.getLast().close();
      Thread.sleep(20);
    }
  }

  @Test
  void stillLetsInProbesAndNodesButNobodyWhoStaysSilent() throws Exception {
    assertThat(statusOf("GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")).isEqualTo(200);
    assertThat(statusOf(upgrade(NettyPeers.PROTOCOL))).isEqualTo(101);
    Socket node = sockets.getLast();

    assertThat(connect().getInputStream().read()).isEqualTo(-1);

    node.setSoTimeout(200);
    assertThatThrownBy(node.getInputStream()::readAllBytes).hasMessage("Read timed out");
  }

  /** Only Linux has every loopback address without a setting. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeGetsInThoughRefusedClientsFillTheLobby() throws Exception {
    InetAddress elsewhere = InetAddress.ofLiteral("127.0.0.2");
    while (!cluster.services().connections().expectsNodeAt(InetAddress.getLoopbackAddress())) {
      Thread.sleep(20);
    }
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 300; i++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.port(0), elsewhere, 0));
      }

      assertThat(statusOf(upgrade(NettyPeers.PROTOCOL))).isEqualTo(101);
    }
  }

  private String upgrade(String protocol) {
    return "GET %s HTTP/1.1\r\nHost: localhost\r\nUpgrade: %s\r\n%s: %s\r\n\r\n"
        .formatted(Frames.PATH, protocol, Frames.NODE_HEADER, cluster.incarnation());
  }

  private int statusOf(String request) throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
  }

  private Socket connect() throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.port(0)));
    return sockets.getLast();
  }
}
