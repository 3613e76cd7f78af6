import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends numbered JSON records until a line comes on its input. For each it prints its number, its
 * partition and its offset, or else the error. Arguments: the brokers and the topic.
 */
final class NumberedProducer {
  public static void main(String[] args) throws IOException, InterruptedException {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", args[0],
            "enable.metrics.push", false,
            "request.timeout.ms", 5_000,
            "metadata.max.age.ms", 3_000);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int n = 0; System.in.available() == 0; n++) {
        int number = n;
        String value = "{\"sender\": \"java\", \"n\": " + n + "}";
        var _ =
            producer.send(
                new ProducerRecord<>(args[1], "key-" + n % 100, value),
                (place, error) ->
                    System.out.println(
                        error != null
                            ? error
                            : number + " " + place.partition() + " " + place.offset()));
        Thread.sleep(2);
      }
    }
  }
}
