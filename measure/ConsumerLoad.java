import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads a topic from its start until it is killed, for consumers.py. The arguments are the topic and
 * settings as name=value. A line gives a partition, first and last offset, and number of records.
 */
final class ConsumerLoad {
  static void main(String[] args) {
    Map<String, Object> settings = new HashMap<>();
    for (int i = 1; i < args.length; i++) {
      settings.put(args[i].split("=")[0], args[i].split("=")[1]);
    }
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      consumer.assign(
          consumer.partitionsFor(args[0]).stream()
              .map(info -> new TopicPartition(args[0], info.partition()))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      while (true) {
        var records = consumer.poll(Duration.ofSeconds(1));
        for (TopicPartition partition : records.partitions()) {
          var run = records.records(partition);
          long first = run.getFirst().offset();
          long last = run.getLast().offset();
          IO.println(partition.partition() + " " + first + " " + last + " " + run.size());
        }
      }
    }
  }
}
