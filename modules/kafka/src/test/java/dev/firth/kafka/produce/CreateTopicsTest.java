package dev.firth.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.kafka.KafkaCluster;
import dev.firth.runtime.Futures;
import dev.firth.tables.iceberg.Keys;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class CreateTopicsTest {
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    cluster = new KafkaCluster(1);
    admin = Admin.create(cluster.config());
  }

  @AfterAll
  static void stop() {
    admin.close();
    cluster.close();
  }

  /** The store reads no head until twenty have been asked for, which one at a time never does. */
  @Test
  void theTopicsOfARequestAreMadeSideBySide() throws Exception {
    Set<String> asked = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> enough = new CompletableFuture<>();
    cluster.delayGets(
        key -> {
          if (!key.startsWith(Keys.HEADS) || !key.contains("topic-")) {
            return Futures.done();
          }
          if (asked.add(key) && asked.size() >= 20) {
            enough.complete(null);
          }
          return enough;
        });
    List<NewTopic> topics =
        IntStream.range(0, 100)
            .mapToObj(n -> new NewTopic("many.in%d.topic-%d".formatted(n % 3, n), 1, (short) 1))
            .toList();

    admin.createTopics(topics).all().get();

    assertThat(enough).isDone();
    assertThat(admin.listTopics().names().get())
        .containsAll(topics.stream().map(NewTopic::name).toList());
  }

  @Test
  void retentionLimitsBothTheRowsAndTheHistory() throws Exception {
    create("hour", "retention.ms", "3600000");

    assertThat(load("hour"))
        .contains(
            "\"firth.retention.ms\":\"3600000\"",
            "\"firth.retention.column\":\"_timestamp\"",
            "\"history.expire.max-snapshot-age-ms\":\"3600000\"");
  }

  @Test
  void aTopicWithoutALimitKeepsItsHistoryForEver() throws Exception {
    create("ever", "retention.ms", "-1");

    assertThat(load("ever"))
        .contains("\"history.expire.max-snapshot-age-ms\":\"" + Long.MAX_VALUE + "\"")
        .doesNotContain("firth.retention");
  }

  @Test
  void aTopicWithAnEmptyPolicyDeletesNothing() throws Exception {
    Map<String, String> settings = Map.of("cleanup.policy", "", "retention.ms", "1000");
    admin
        .createTopics(List.of(new NewTopic("made.kept", 1, (short) 1).configs(settings)))
        .all()
        .get();

    assertThat(load("kept"))
        .contains("\"history.expire.max-snapshot-age-ms\":\"" + Long.MAX_VALUE + "\"")
        .doesNotContain("firth.retention");
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms, 0",
    "retention.ms, 7d",
    "retention.bytes, 1000000",
    "retention.hours, 24",
    "cleanup.policy, Compact",
    "cleanup.policy, 'delete,bogus'",
    "message.timestamp.before.max.ms, 3600000",
    "message.timestamp.type, LogAppendTime"
  })
  void aSettingThatWouldNotBeObeyedIsRefusedByName(String name, String value) {
    assertThatThrownBy(() -> create("refused", name, value))
        .hasCauseInstanceOf(InvalidConfigurationException.class)
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @CsvSource({"retention.bytes, -1", "message.timestamp.type, CreateTime", "segment.bytes, 1000"})
  void aSettingThatChangesNothingIsTaken(String name, String value) throws Exception {
    String table = name.replace('.', '_');
    create(table, name, value);

    assertThat(load(table)).doesNotContain(name, "max-snapshot-age-ms");
  }

  @ParameterizedTest
  @CsvSource({
    "checked.a, firth.latest-by, nothing, false",
    "checked.b, firth.retention.ms, 5000, false",
    "checked.c, retention.ms, 5000, true",
    "made.d, firth.latest-by, nothing, false",
    "made.e, retention.ms, 5000, true"
  })
  void aCheckAgreesWithTheCreation(String name, String setting, String value, boolean sound)
      throws Exception {
    create("beside_" + name.replace('.', '_'), "segment.bytes", "1");
    var topic = List.of(new NewTopic(name, 1, (short) 1).configs(Map.of(setting, value)));
    var onlyCheck = new CreateTopicsOptions().validateOnly(true);

    assertThat(catchThrowable(admin.createTopics(topic, onlyCheck).all()::get) == null)
        .isEqualTo(sound);
    assertThat(admin.listTopics().names().get()).doesNotContain(name);
    assertThat(catchThrowable(admin.createTopics(topic).all()::get) == null).isEqualTo(sound);
    assertThatThrownBy(admin.createTopics(topic, onlyCheck).all()::get).isNotNull();
  }

  private static void create(String table, String name, String value) throws Exception {
    NewTopic topic = new NewTopic("made." + table, 1, (short) 1).configs(Map.of(name, value));
    admin.createTopics(List.of(topic)).all().get();
  }

  private static String load(String table) throws Exception {
    return cluster.send("GET", "/iceberg/v1/namespaces/made/tables/" + table, "");
  }
}
