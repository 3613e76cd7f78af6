package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All of a search's records are in a file that was flushed after the time that it asks for. */
@Timeout(120)
class SearchByTimeTest {
  private static final long NONE = -1;
  private static final long HOUR_MS = 3_600_000;
  private static KafkaCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new KafkaCluster(1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void findsTheFirstRecordAtOrAfterTheTime() throws Exception {
    assertThat(search(-2_000, -1_000, -1_500, -2, -1, 0, -1, 1)).isEqualTo(5);
    assertThat(search(1, 2)).isEqualTo(0);
    assertThat(search(-2, -1)).isEqualTo(NONE);
  }

  @Test
  void recordsAreNoBacklogForLyingBeforeAFutureTime() throws Exception {
    long nowMs = System.currentTimeMillis();
    String topic = create();
    write(topic, nowMs, HOUR_MS);
    assertThat(offsetAt(topic, nowMs + 2 * HOUR_MS)).isEqualTo(NONE);
  }

  @Test
  void stopsAtABacklog() throws Exception {
    assertThat(search(-HOUR_MS, -1, 0)).isEqualTo(0);
    assertThat(search(-2, -1, -HOUR_MS, 0)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "No row keeps its time of writing, so an old record may be from before or after",
      withExceptions = AssertionError.class)
  void passesOverABacklogThatWasLoggedJustBeforeTheTime() throws Exception {
    String topic = create();
    long startMs = System.currentTimeMillis();
    write(topic, startMs, -HOUR_MS);
    CompletableFuture<Void> released = new CompletableFuture<>();
    var loggedMs =
        cluster
            .delayLogUntil(released)
            .thenApply(_ -> System.currentTimeMillis())
            // The row's file must not be named within that same millisecond.
            .whenCompleteAsync(
                (_, _) -> released.complete(null),
                CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS));
    write(topic, startMs, -HOUR_MS);
    assertThat(offsetAt(topic, loggedMs.get() + 1)).isEqualTo(NONE);
  }

  private static long search(long... stampedAfterMs) throws Exception {
    long timeMs = System.currentTimeMillis();
    String topic = create();
    write(topic, timeMs, stampedAfterMs);
    return offsetAt(topic, timeMs);
  }

  private static String create() {
    String topic = "t.t" + UUID.randomUUID().toString().replace("-", "");
    cluster.createTable(
        topic, "text string", Map.of("firth.bucketing", "producer", "firth.buckets", "1"));
    return topic;
  }

  /** The records are so large that a search takes several pages. */
  private static void write(String topic, long timeMs, long... stampedAfterMs) throws Exception {
    cluster.write(
        topic,
        LongStream.of(stampedAfterMs)
            .mapToObj(afterMs -> Instant.ofEpochMilli(timeMs + afterMs))
            .map(
                at ->
                    "{\"text\": \"%s\", \"_timestamp\": \"%s\"}".formatted("x".repeat(100_000), at))
            .collect(Collectors.joining("\n")));
  }

  private static long offsetAt(String topic, long timeMs) {
    var partition = new TopicPartition(topic, 0);
    try (var consumer = Consumers.open(cluster.config())) {
      var found = consumer.offsetsForTimes(Map.of(partition, timeMs)).get(partition);
      return found == null ? NONE : found.offset();
    }
  }
}
