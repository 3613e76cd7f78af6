package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.FirthClient;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request names its table by a name that another table may have by the time it is served. */
@Timeout(120)
class LateRequestTest {
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, null);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWriteThatNamesItsTableNeverReachesTheNextOfThatName() throws Exception {
    cluster.createTable("fleet.reused", 1);
    String old = uuid("reused");
    assertThat(write("fleet.reused/writes?tableUuid=" + old).status()).isEqualTo(200);
    try (FirthClient client = cluster.client(0, null)) {
      client.catalog().dropTable("fleet.reused");
    }
    cluster.createTable("fleet.reused", 1);

    assertThat(write("fleet.reused/writes?tableUuid=" + old).status()).isEqualTo(404);
    assertThat(
            write("fleet.reused/writes?tableUuid=" + uuid("reused"))
                .json()
                .at("/parts/0/duplicate")
                .asBoolean(true))
        .isFalse();
  }

  @Test
  void aWriteWhoseClientHungUpWhileItWaitedIsNotMade() throws Exception {
    cluster.createTable("fleet.written", 1);
    String row = row("a", 1);

    sendAndHangUp(
        "POST /api/tables/fleet.written/writes",
        "Idempotency-Key: w:1\r\nContent-Type: application/json\r\n",
        row);

    assertThat(write("fleet.written/writes").json().at("/parts/0/duplicate").asBoolean(true))
        .isFalse();
  }

  @Test
  void aDropWhoseClientHungUpWhileItWaitedIsNotMade() throws Exception {
    cluster.createTable("fleet.kept", 1);

    sendAndHangUp("DELETE /iceberg/v1/namespaces/fleet/tables/kept?purgeRequested=true", "", "");

    assertThat(uuid("kept")).isNotEmpty();
  }

  /** The store answers nothing until the node has closed its own end, and so seen the client go. */
  private static void sendAndHangUp(String line, String headers, String body) throws Exception {
    synchronized (cluster.store()) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
        String request =
            "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(line, headers, body.length(), body);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    Thread.sleep(1_000);
  }

  private static TestCluster.Reply write(String path) throws Exception {
    while (true) {
      TestCluster.Reply reply =
          cluster.send(
              0,
              "POST",
              "/api/tables/" + path,
              row("a", 1),
              "Idempotency-Key",
              "w:1",
              "Content-Type",
              "application/json");
      if (reply.status() != 503) {
        return reply;
      }
      Thread.sleep(50);
    }
  }

  private static String uuid(String table) throws Exception {
    return cluster
        .send(0, "GET", "/iceberg/v1/namespaces/fleet/tables/" + table + "?only=uuid", "")
        .json()
        .at("/metadata/table-uuid")
        .asText();
  }
}
