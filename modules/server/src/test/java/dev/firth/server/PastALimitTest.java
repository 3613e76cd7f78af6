package dev.firth.server;

import static dev.firth.server.TestCluster.row;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.FirthClient;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The reference gives {@code too_large} for all that is past one of its limits. */
@Timeout(120)
class PastALimitTest {
  private static final String LONG_ID = "x".repeat(257);

  @Test
  void idsThatAreTooLongOrTooMany() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      cluster.createTable("t.ids", 1);
      String many =
          IntStream.rangeClosed(0, 10_000).mapToObj(n -> "w:" + n).collect(joining("\",\""));

      assertThat(cluster.write(0, "t.ids", LONG_ID, row("r", 1)).code()).isEqualTo("too_large");
      for (String ids : List.of(LONG_ID, many)) {
        String question = "{\"key\": \"r\", \"ids\": [\"" + ids + "\"]}";
        assertThat(cluster.send(0, "POST", "/api/tables/t.ids/written", question).status())
            .isEqualTo(413);
      }
      assertThatThrownBy(() -> client.table("t.ids").write(LONG_ID, List.of(Map.of("robot", "r"))))
          .isInstanceOfSatisfying(
              FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }
  }
}
