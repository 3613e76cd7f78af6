package dev.firth.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.kafka.KafkaCluster;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Tokens;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ProducerTokensTest {
  private static final Tokens TOKENS = new Tokens("a secret for the tokens of some producers");
  private static final Map<String, String> KEYED =
      Map.of("firth.bucketing", "producer", "firth.bucket-key", "robot");
  private static KafkaCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new KafkaCluster(1, TOKENS, 1_000);
    cluster.createTable("fleet.events", "robot string", KEYED);
    cluster.createTable("fleet.keyless", "robot string", Map.of("firth.bucketing", "producer"));
    cluster.createTable("lab.events", "robot string", KEYED);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aReaderCannotProduce() {
    assertForbidden(token(Scope.READ, null), "fleet.events", "r1", "{}");
  }

  @Test
  void aRobotWritesOnlyUnderItsOwnKey() throws Exception {
    String token = token(Scope.WRITE, "r1");
    try (var producer = producer(token)) {
      for (var own :
          List.of(
              new ProducerRecord<>("fleet.events", "r1", "{}"),
              new ProducerRecord<String, String>("fleet.events", "{\"robot\":\"r1\"}"))) {
        assertThat(producer.send(own).get().hasOffset()).isTrue();
      }
    }
    assertForbidden(token, "fleet.events", "r2", "{\"robot\":\"r1\"}");
    assertForbidden(token, "fleet.events", "r1", "{\"robot\":\"r2\"}");
    assertForbidden(token, "fleet.keyless", "r1", "{}");
  }

  /** Consumers get that column as the record's key. */
  @Test
  void norCanItGiveAnotherKeyThroughFirthsOwnClient() throws Exception {
    cluster.createTable("fleet.mixed", "robot string, _key string", KEYED);
    try (var client = cluster.connect(token(Scope.WRITE, "r1"))) {
      var table = client.table("fleet.mixed");
      table.write("r1:1", List.of(Map.of("robot", "r1"))).get();
      table.write("r1:2", List.of(Map.of("robot", "r1", "_key", "r1"))).get();
      var _ = table.write("r1:3", List.of(Map.of("robot", "r1", "_key", "r2")));
      assertThatThrownBy(client::flush)
          .hasMessageContaining("may write only rows whose key is 'r1'");
    }
  }

  @Test
  void aRateSlowsTheProducerAndLosesNothing() throws Exception {
    cluster.send("PUT", "/api/access/rates/namespace/lab", "{\"bytes_per_second\": 100000}");
    try (var producer = producer(token(Scope.WRITE, null))) {
      var record = new ProducerRecord<>("lab.events", 0, "r".repeat(25_000), "{}");
      producer.send(record).get();
      long startNs = System.nanoTime();
      for (int offset = 1; offset <= 7; offset++) {
        assertThat(producer.send(record).get().offset()).isEqualTo(offset);
      }
      // Each row has the key twice. The burst covers two rows, and the last may run up a debt.
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(1_900));
    }
  }

  private static void assertForbidden(String token, String topic, String key, String value) {
    try (var producer = producer(token)) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, key, value)).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  private static KafkaProducer<String, String> producer(String token) {
    return new KafkaProducer<>(
        cluster.configWith(token), new StringSerializer(), new StringSerializer());
  }

  private static String token(Scope scope, @Nullable String key) {
    return TOKENS.mint(Set.of(scope), List.of("*"), key, Instant.now().plusSeconds(3_600));
  }
}
