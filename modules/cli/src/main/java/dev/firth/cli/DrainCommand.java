package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.FirthClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code firth drain}. */
@Command(
    name = "drain",
    description = "Has the node at --url hand over its buckets, leave the cluster and exit.",
    footer = {"", "Example:", "  firth drain --url http://127.0.0.1:8474"})
final class DrainCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (node.settings().urls().size() > 1) {
      throw new IllegalArgumentException("--url must name the one node to drain");
    }
    // No second try: behind a load balancer, that would drain a second node.
    try (FirthClient client = FirthClient.connect(node.settings().withGiveUpAfter(Duration.ZERO))) {
      JsonNode answer = client.api().call("POST", "/api/drain", null, PATIENCE);
      output.print(answer, () -> "Drained " + answer.path("drained").asText());
    }
    return 0;
  }
}
