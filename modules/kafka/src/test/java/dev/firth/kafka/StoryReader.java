package dev.firth.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.FirthClient;
import dev.firth.client.Follower;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;

/** One way to read the table of a {@link RestoreSeedsTest}, as a careful program would. */
abstract class StoryReader implements AutoCloseable {
  static final String TABLE = "test.story";
  private static final Duration POLL = Duration.ofMillis(100);

  /** The values of all rows that it has had, in any past. */
  final Set<Integer> seen = new HashSet<>();

  /** Takes at most a few rows, so that the reader can be left anywhere. */
  abstract void poll(int buckets);

  /** Ends a stretch of reading. */
  void pause() {}

  void tableRemade() {}

  void restored() {}

  @Override
  public void close() {}

  @Override
  public String toString() {
    return getClass().getSimpleName();
  }

  void pollFrom(KafkaConsumer<String, String> consumer) {
    consumer
        .poll(POLL)
        .forEach(record -> seen.add(Integer.parseInt(record.value().replaceAll("\\D", ""))));
  }

  private static KafkaConsumer<String, String> consumer(KafkaCluster cluster, Object... more) {
    Map<String, Object> config = cluster.config(more);
    config.putAll(
        Map.of(
            "enable.auto.commit", false,
            "max.poll.records", 3,
            "metadata.max.age.ms", 500,
            "reconnect.backoff.max.ms", 200));
    return Consumers.open(config);
  }

  private static List<TopicPartition> partitions(int buckets) {
    return IntStream.range(0, buckets).mapToObj(n -> new TopicPartition(TABLE, n)).toList();
  }

  /** Keeps nothing but numbers between its runs. It fails where "latest" would have skipped. */
  static final class BareOffsets extends StoryReader {
    private final KafkaCluster cluster;
    private final Map<TopicPartition, Long> saved = new HashMap<>();
    private final Set<TopicPartition> ofDroppedTable = new HashSet<>();
    private @Nullable KafkaConsumer<String, String> consumer;

    BareOffsets(KafkaCluster cluster) {
      this.cluster = cluster;
    }

    @Override
    void poll(int buckets) {
      if (consumer == null) {
        consumer = consumer(cluster);
        consumer.assign(partitions(buckets));
        for (TopicPartition partition : partitions(buckets)) {
          consumer.seek(partition, saved.getOrDefault(partition, 0L));
          if (!saved.containsKey(partition)) {
            consumer.seekToBeginning(List.of(partition));
          }
        }
      }
      try {
        pollFrom(consumer);
      } catch (OffsetOutOfRangeException e) {
        assertThat(ofDroppedTable).as(e.getMessage()).containsAll(e.partitions());
        consumer.seekToBeginning(e.partitions());
      }
    }

    @Override
    void pause() {
      if (consumer != null) {
        for (TopicPartition partition : consumer.assignment()) {
          Long position = consumer.position(partition);
          if (!position.equals(saved.put(partition, position))) {
            ofDroppedTable.remove(partition);
          }
        }
        consumer.close();
        consumer = null;
      }
    }

    @Override
    void tableRemade() {
      ofDroppedTable.addAll(saved.keySet());
    }

    @Override
    void restored() {
      ofDroppedTable.clear();
    }
  }

  /** Stays open in no group, so its positions have leader epochs. */
  static final class Running extends StoryReader {
    private final KafkaConsumer<String, String> consumer;

    Running(KafkaCluster cluster) {
      consumer = consumer(cluster, "auto.offset.reset", "earliest");
    }

    @Override
    void poll(int buckets) {
      consumer.assign(partitions(buckets));
      pollFrom(consumer);
    }

    @Override
    public void close() {
      consumer.close();
    }
  }

  /** A group's only member. It stays open, and commits what it has read. */
  static final class Member extends StoryReader {
    private final KafkaConsumer<String, String> consumer;

    Member(KafkaCluster cluster, String protocol) {
      consumer =
          consumer(
              cluster,
              "auto.offset.reset",
              "earliest",
              "group.id",
              "g",
              "group.protocol",
              protocol);
      consumer.subscribe(List.of(TABLE));
    }

    @Override
    void poll(int buckets) {
      pollFrom(consumer);
    }

    @Override
    void pause() {
      try {
        consumer.commitSync();
      } catch (CommitFailedException | RebalanceInProgressException _) {
        // It joins again at its next poll, and goes on from the last commit.
      }
    }

    @Override
    public void close() {
      consumer.close();
    }
  }

  /** Resumes from a saved position, and takes the advice in each error. */
  static final class Following extends StoryReader {
    private final FirthClient client;
    private @Nullable String position;
    private @Nullable Follower follower;

    Following(FirthClient client) {
      this.client = client;
    }

    @Override
    void poll(int buckets) {
      try {
        if (follower == null) {
          var start = client.follow(TABLE);
          follower = position == null ? start.fromEarliest() : start.fromPosition(position);
        }
        follower.poll(POLL).forEach(row -> seen.add(row.values().path("n").asInt()));
      } catch (FirthException e) {
        assertThat(e.code()).as(e.getMessage()).isIn(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND);
        // Only a table that is gone leaves it no position.
        assertThat(e).hasMessageFindingMatch("position: \\{|has been dropped|is gone");
        int advice = e.getMessage().indexOf('{');
        position = advice < 0 ? null : e.getMessage().substring(advice);
        follower = null;
      }
    }

    @Override
    void pause() {
      position = follower == null ? position : follower.position();
      follower = null;
    }
  }
}
