package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("slow")
class DrainTest {
  private static final byte[] ROW = TestCluster.row("a", 1).getBytes(UTF_8);

  @Test
  void aWriteThatIsStillArrivingIsTakenBeforeTheNodeLeaves() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        Socket socket = drainWithHalfAWrite(cluster)) {
      Thread.sleep(2_000);
      socket.getOutputStream().write(ROW);

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      cluster.server(0).left().join();
    }
  }

  @Test
  void aWriteThatNeverEndsDoesNotKeepTheNode() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        Socket _ = drainWithHalfAWrite(cluster)) {
      assertThat(cluster.server(0).left()).succeedsWithin(Duration.ofSeconds(25));
    }
  }

  @Test
  void aCallThatIsBeingWorkedOnIsAnsweredBeforeTheNodeLeaves() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      CompletableFuture<Void> gate = new CompletableFuture<>();
      askForAHeldNamespace(cluster, socket, gate);

      var _ = cluster.server(0).drain();
      Thread.sleep(3_000);
      assertThat(cluster.server(0).left()).isNotDone();
      gate.complete(null);

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("404");
      cluster.server(0).left().join();
    }
  }

  @Test
  void callsThatOutlastADrainAreToldThatTheirOutcomeIsUnknown() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        Socket read = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0));
        Socket commit = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      askForAHeldNamespace(cluster, read, new CompletableFuture<>());
      var reached = cluster.holdReads("catalog/tables/fleet/held", new CompletableFuture<>());
      String body = "{\"requirements\": [], \"updates\": []}";
      String head = "POST /iceberg/v1/namespaces/fleet/tables/held HTTP/1.1\r\nHost: localhost\r\n";
      commit
          .getOutputStream()
          .write((head + "Content-Length: " + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
      reached.get();

      try (Socket write = drainWithHalfAWrite(cluster)) {
        cluster.server(0).left().join();

        assertThat(answerOn(read)).startsWith("HTTP/1.1 503");
        assertThat(answerOn(write)).startsWith("HTTP/1.1 503").contains("\"retry\":true");
        assertThat(answerOn(commit)).startsWith("HTTP/1.1 500").contains("CommitStateUnknown");
      }
    }
  }

  private static String answerOn(Socket socket) throws IOException {
    socket.setSoTimeout(20_000);
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void aDrainThatIsAskedForOverHttpDoesNotWaitForItself() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      long began = System.nanoTime();

      assertThat(cluster.send(0, "POST", "/api/drain", "").status()).isEqualTo(200);
      cluster.server(0).left().join();

      assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(10));
    }
  }

  private static void askForAHeldNamespace(
      TestCluster cluster, Socket socket, CompletableFuture<Void> gate) throws IOException {
    CompletableFuture<Void> reached = cluster.holdReads("catalog/namespaces/slow", gate);
    String call = "GET /iceberg/v1/namespaces/slow HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.getOutputStream().write(call.getBytes(UTF_8));
    reached.join();
  }

  private static Socket drainWithHalfAWrite(TestCluster cluster) throws Exception {
    cluster.createTable("fleet.slow", 1);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0));
    String head =
        "POST /api/tables/fleet.slow/writes HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: w:1\r\n"
            + "Content-Type: application/x-ndjson\r\nExpect: 100-continue\r\n"
            + "Content-Length: %d\r\n\r\n".formatted(2 * ROW.length);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    awaitInvitation(socket);
    socket.getOutputStream().write(ROW);
    var _ = cluster.server(0).drain();
    return socket;
  }

  private static void awaitInvitation(Socket socket) throws IOException {
    StringBuilder answer = new StringBuilder();
    while (!answer.toString().endsWith("\r\n\r\n")) {
      answer.append((char) socket.getInputStream().readNBytes(1)[0]);
    }
    assertThat(answer).startsWith("HTTP/1.1 100");
  }
}
