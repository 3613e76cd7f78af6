package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Release 0.6.0 took manifests of millions of files. This one has a sixth of 3,000,000, and its
 * node runs in a JVM with a sixth of the smallest usual heap.
 */
@Tag("slow")
class HugeManifestTest {
  private static final int FILES = 500_000;
  private static final String KEPT = "The node has lived with the manifest";
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  @Test
  @ExpectedToFail(
      value = "Retention and the collector hold something for each file that leaves a manifest",
      withExceptions = AssertionError.class)
  void itsFilesExpireWithinTheHeap() throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+UseSerialGC",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                HugeManifestTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String printed = new String(node.getInputStream().readAllBytes(), UTF_8);
    int status = node.waitFor();
    if (!printed.contains(KEPT) || (status != 0 && !printed.contains("OutOfMemoryError"))) {
      throw new IllegalStateException(printed);
    }

    assertThat(printed).doesNotContain("OutOfMemoryError");
  }

  public static void main(String[] arguments) throws IOException {
    OneNode node = new OneNode(HOUR_MS);
    Table table =
        new Engine(node, "firth.retention.column", "ts", "firth.retention.ms", "" + 2 * HOUR_MS)
            .table();
    Types.NestedField time = table.schema().findField("ts");
    var bounds =
        Map.of(time.fieldId(), Conversions.toByteBuffer(time.type(), node.loop.wallMs() * 1_000));
    DataFiles.Builder file =
        DataFiles.builder(table.spec())
            .withFileSizeInBytes(1)
            .withMetrics(
                new Metrics(
                    1L,
                    null,
                    Map.of(time.fieldId(), 1L),
                    Map.of(time.fieldId(), 0L),
                    null,
                    bounds,
                    bounds));
    ManifestWriter<DataFile> manifest =
        ManifestFiles.write(
            2,
            table.spec(),
            table.io().newOutputFile(table.location() + "/metadata/many.avro"),
            null);
    try (manifest) {
      for (int n = 0; n < FILES; n++) {
        manifest.add(file.withPath(table.location() + "/data/" + n + ".parquet").build());
      }
    }
    table.newFastAppend().appendManifest(manifest.toManifestFile()).commit();
    node.loop.advance(HOUR_MS);
    System.out.println(KEPT);

    node.loop.advance(5 * HOUR_MS);

    if (node.liveFiles() > 0) {
      throw new IllegalStateException(node.liveFiles() + " files have not expired");
    }
  }
}
