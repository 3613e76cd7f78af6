package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.server.TestCluster.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A report may wait for minutes, and thousands may wait at once. */
@Timeout(120)
class WaitingReportsTest {
  private static final String NIGHT = "/api/imports/night";
  private static final String PLAN =
      """
      {"table": "t.night", "parts": 1, "schema": {"type": "struct", "fields": [
        {"id": 1, "name": "n", "type": "long", "required": false}]}}""";

  @Test
  void aWaitingReportHoldsUpNoOtherCallOfItsImport() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.send(0, "PUT", NIGHT, PLAN);
      JsonNode attempt = cluster.send(0, "POST", NIGHT + "/parts/0/attempts", "").json();
      String folder = attempt.path("location").asText();
      String nonce = folder.replaceFirst(".*/_imports/(\\w+)/.*", "$1");
      CompletableFuture<Void> gate = new CompletableFuture<>();
      var reached = cluster.holdReads("imports/parts/" + nonce + "/0", gate);

      // Once parsed, this is more than one import's share of the room for bodies.
      List<String> files =
          IntStream.range(0, 10_000).mapToObj(n -> folder + "/" + n + "x".repeat(100)).toList();
      byte[] body =
          Json.write(Map.of("attempt", attempt.path("attempt"), "files", files, "uncounted", true));
      var report = new FutureTask<Reply>(() -> cluster.send(0, "PUT", NIGHT + "/parts/0", body));
      Thread.startVirtualThread(report);
      reached.get();

      Reply heartbeat = cluster.send(0, "PUT", NIGHT + "/workers/w", "{\"stopped\": true}");
      gate.complete(null);

      assertThat(heartbeat.status()).isEqualTo(200);
      // Had the heartbeat waited, the report would have ended with the store's silence.
      assertThat(report.get().text()).contains("it is not on the store");
    }
  }
}
