import java.time.Duration;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.source.IcebergSource;
import org.apache.iceberg.flink.source.StreamingStartingStrategy;

/**
 * A Flink job that prints a table's rows until its input ends, and then stops with a savepoint.
 * Arguments: the catalog's URI, the table, a folder for savepoints, and any savepoint to start from.
 */
final class Follow {
  public static void main(String[] arguments) throws Exception {
    Configuration settings = new Configuration();
    settings.setString("rest.bind-address", "127.0.0.1");
    if (arguments.length > 3) {
      settings.setString("execution.state-recovery.path", arguments[3]);
    }
    var environment = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
    Map<String, String> properties = Map.of("uri", arguments[0], "header.Firth-Consumer", "flink");
    CatalogLoader catalog =
        CatalogLoader.rest("firth", new org.apache.hadoop.conf.Configuration(false), properties);
    IcebergSource.forRowData()
        .tableLoader(TableLoader.fromCatalog(catalog, TableIdentifier.parse(arguments[1])))
        .streaming(true)
        .streamingStartingStrategy(StreamingStartingStrategy.TABLE_SCAN_THEN_INCREMENTAL)
        .monitorInterval(Duration.ofSeconds(10))
        .buildStream(environment)
        .print();
    JobClient job = environment.executeAsync();
    System.in.read();
    job.stopWithSavepoint(false, arguments[2], SavepointFormatType.DEFAULT).get();
    System.exit(0);
  }
}
