import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.clients.consumer.OffsetResetStrategy;

/**
 * A Flink job that prints a topic's values from its group's offsets, which each checkpoint commits.
 * Arguments: the brokers, the topic and the group.
 */
final class ReadTopic {
  public static void main(String[] arguments) throws Exception {
    KafkaSource<String> source =
        KafkaSource.<String>builder()
            .setBootstrapServers(arguments[0])
            .setTopics(arguments[1])
            .setGroupId(arguments[2])
            .setProperty("enable.metrics.push", "false")
            .setStartingOffsets(OffsetsInitializer.committedOffsets(OffsetResetStrategy.EARLIEST))
            .setValueOnlyDeserializer(new SimpleStringSchema())
            .build();
    Configuration settings = new Configuration();
    settings.setString("rest.bind-address", "127.0.0.1");
    var environment = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
    environment.enableCheckpointing(1_000);
    environment.fromSource(source, WatermarkStrategy.noWatermarks(), "firth").print();
    environment.execute();
  }
}
