package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.Follower;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.client.Trust;
import dev.firth.server.auth.Tokens;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Java client outlives its token, or its table. */
@Timeout(120)
final class LongLivedClientTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");
  private static final List<Map<String, String>> ROW = List.of(Map.of("robot", "r"));

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, TOKENS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aFollowerFailsOnlyIfItsNextTokenHasExpiredToo() throws Exception {
    cluster.createTable("t.followed", 1);
    String expired = TOKENS.forNode(Instant.now().minusSeconds(60));
    AtomicInteger expiredLeft = new AtomicInteger();
    ClientSettings settings =
        ClientSettings.of(cluster.url(0))
            .withTls(Trust.certificatesIn(cluster.authority))
            .withTokens(() -> expiredLeft.getAndDecrement() > 0 ? expired : TOKENS.forNode());
    try (FirthClient writer = cluster.client(0, TOKENS.forNode());
        FirthClient reader = FirthClient.connect(settings)) {
      writer.table("t.followed").write(ROW).join();
      Follower follower = reader.follow("t.followed").fromEarliest();

      expiredLeft.set(1);
      assertThat(follower.poll(Duration.ofSeconds(60))).hasSize(1);
      expiredLeft.set(2);
      assertThatThrownBy(() -> follower.poll(Duration.ofSeconds(60)))
          .hasMessageContaining("Expired");
    }
  }

  @Test
  void aWriterIsNotToldWhatTheNextTableOfItsNameHas() {
    cluster.createTable("t.again", 1);
    try (FirthClient client = cluster.client(0, TOKENS.forNode());
        FirthClient other = cluster.client(0, TOKENS.forNode())) {
      TableWriter writer = client.table("t.again");
      Rows rows = writer.encode(ROW);
      writer.write("r:1", rows).join();
      other.catalog().dropTable("t.again");
      cluster.createTable("t.again", 1);

      assertThatThrownBy(() -> writer.written("r", Map.of("r:1", rows)))
          .isInstanceOfSatisfying(
              FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STALE_TABLE));
    }
  }
}
