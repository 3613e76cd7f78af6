package dev.firth.kafka;

import static dev.firth.kafka.Consumers.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Tokens;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kafka's Java consumer against a node with TLS and tokens. */
@Timeout(120)
class SaslTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");
  private static final String TABLE = "t.events";
  private static final String ROW = "{\"robot\":\"r\"}";
  private static KafkaCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new KafkaCluster(1, TOKENS, 1_000);
    cluster.createTable(TABLE, "robot string not null", Map.of("firth.bucket-key", "robot"));
    cluster.write(TABLE, ROW);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aReaderIsCutOffWhenItsTokenIsRevoked() throws Exception {
    String token = token(Scope.READ, TABLE);
    try (var consumer = Consumers.of(TABLE, cluster.configWith(token))) {
      assertThat(take(consumer, 1).getFirst().value()).isEqualTo(ROW);

      cluster.send("PUT", "/api/access/revocations/id/" + Tokens.identityOf(token).id(), "{}");

      assertThatThrownBy(() -> take(consumer, 1))
          .isInstanceOf(SaslAuthenticationException.class)
          .hasMessageContaining("revoked");
      assertThat(cluster.send("GET", "/metrics", ""))
          .containsPattern("firth_kafka_refusals_total\\{code=\"unauthenticated\"} [1-9]");
    }
  }

  @Test
  void anExpiredTokenIsRefusedWithTheReason() {
    String token =
        TOKENS.mint(Set.of(Scope.READ), List.of("*"), null, Instant.now().minusSeconds(5));
    try (var consumer = Consumers.open(cluster.configWith(token))) {
      assertThatThrownBy(consumer::listTopics)
          .isInstanceOf(SaslAuthenticationException.class)
          .hasMessageContaining("expired");
    }
  }

  @Test
  void aWriterSeesTheTopicButNeitherItsRecordsNorItsOffsets() {
    try (var consumer = Consumers.of(TABLE, cluster.configWith(token(Scope.WRITE, TABLE)))) {
      assertThatThrownBy(() -> consumer.endOffsets(consumer.assignment()))
          .isInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> take(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void aReaderOfOtherTablesDoesNotSeeIt() {
    try (var consumer = Consumers.open(cluster.configWith(token(Scope.READ, "other.*")))) {
      assertThat(consumer.listTopics()).isEmpty();
      assertThatThrownBy(() -> consumer.partitionsFor(TABLE))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void aClientThatAsksIsToldWhatItMayDo() throws Exception {
    try (Admin admin = Admin.create(cluster.configWith(token(Scope.READ, TABLE)))) {
      var topics =
          admin.describeTopics(
              List.of(TABLE), new DescribeTopicsOptions().includeAuthorizedOperations(true));
      var groups =
          admin.describeConsumerGroups(
              List.of("g"), new DescribeConsumerGroupsOptions().includeAuthorizedOperations(true));

      assertThat(topics.allTopicNames().get().get(TABLE).authorizedOperations())
          .contains(AclOperation.READ)
          .doesNotContain(AclOperation.WRITE);
      assertThat(groups.all().get().get("g").authorizedOperations()).contains(AclOperation.READ);
    }
  }

  private static String token(Scope scope, String tables) {
    return TOKENS.mint(Set.of(scope), List.of(tables), null, Instant.now().plusSeconds(3_600));
  }
}
