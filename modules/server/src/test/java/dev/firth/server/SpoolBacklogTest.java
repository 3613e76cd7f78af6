package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.FirthClient;
import dev.firth.client.SpooledWriter;
import dev.firth.client.schema.StoredWrite;
import dev.firth.client.spool.Spool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A robot with a small heap comes back with backlogs that would fill it several times over. */
@Timeout(300)
final class SpoolBacklogTest {
  private static final List<String> TABLES = List.of("t.a", "t.b", "t.c");

  @Test
  void allOfThemAreSent(@TempDir Path folder) throws Exception {
    var rows = Collections.nCopies(5_000, Map.of("robot", "r", "value", 1_000L));
    try (TestCluster cluster = new TestCluster(1, null)) {
      for (String table : TABLES) {
        cluster.createTable(table, 1);
        try (Spool spool = Spool.open(folder.resolve(table), 1 << 30)) {
          for (int n = 0; n < 80; n++) {
            spool.append(new StoredWrite("w@0:" + n, rows).encode());
          }
        }
      }

      Process robot =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx64m",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Robot.class.getName(),
                  cluster.url(0),
                  folder.toString())
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve("log").toFile())
              .start();
      try {
        int status = robot.waitFor();
        assertThat(status).as(Files.readString(folder.resolve("log"))).isZero();
      } finally {
        robot.destroyForcibly();
      }
    }
  }

  /** Sends what its spools hold. */
  static final class Robot {
    private Robot() {}

    public static void main(String[] arguments) {
      try (FirthClient client = FirthClient.connect(arguments[0])) {
        List<SpooledWriter> writers =
            TABLES.stream()
                .map(table -> client.spooledWriter(table, Path.of(arguments[1])))
                .toList();
        writers.forEach(writer -> writer.flush(Duration.ofMinutes(4)));
      }
    }
  }
}
