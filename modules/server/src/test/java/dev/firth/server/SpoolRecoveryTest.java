package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.SpooledWriter;
import dev.firth.client.schema.StoredWrite;
import dev.firth.client.spool.Spool;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing stops a spool for good, and it reports a loss if and only if there is one. */
@Timeout(120)
final class SpoolRecoveryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<Map<String, String>> ROW = List.of(Map.of("robot", "r"));
  private static final List<Map<String, String>> WITH_SPEED =
      List.of(Map.of("robot", "r", "speed", "fast"));

  private static TestCluster cluster;
  private static FirthClient client;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, null);
    client = FirthClient.connect(cluster.url(0));
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aWriteThatTheClientCannotConvertIsSetAside() throws IOException {
    cluster.createTable("t.odd", 1);
    byte[] whole = new StoredWrite("odd:1", ROW).encode();
    leaveInSpool("t.odd", Arrays.copyOf(whole, whole.length - 1));

    try (SpooledWriter writer = client.spooledWriter("t.odd", folder)) {
      writer.write(Arrays.asList(ROW.getFirst(), null));
      writer.write(Arrays.asList(null, ROW.getFirst()));
      writer.write(ROW);
      assertThatThrownBy(() -> writer.flush(PATIENCE))
          .hasMessageContainingAll("3 writes failed", "Set aside", "cannot convert");
    }
    assertThat(rowsIn("t.odd")).isOne();
  }

  @Test
  void manyRefusalsShareAFewCallsAndAStoredWriteIsNotAmongThem() throws IOException {
    cluster.createTable("t.mixed", 1);
    client.table("t.mixed").write("w@0:100", ROW).join();
    try (Spool spool = Spool.open(folder.resolve("t.mixed"), 1 << 30)) {
      // An ID that cannot be asked about must not hide the answers for the others.
      spool.append(new StoredWrite("", WITH_SPEED).encode());
      for (int n = 0; n < 200; n++) {
        spool.append(new StoredWrite("w@0:" + n, n % 2 == 0 ? WITH_SPEED : ROW).encode());
      }
    }
    AtomicInteger calls = new AtomicInteger();
    ClientSettings counting =
        ClientSettings.of(cluster.url(0)).withTokens(() -> "call-" + calls.incrementAndGet());

    try (FirthClient robot = FirthClient.connect(counting)) {
      SpooledWriter writer = robot.spooledWriter("t.mixed", folder);
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("100 writes failed");
    }

    assertThat(calls).hasValueLessThan(100);
    assertThat(rowsIn("t.mixed")).isEqualTo(101);
  }

  @Test
  void aRefusedWriteThatCannotBeSetAsideIsKeptAndBlocksNothing() throws Exception {
    cluster.createTable("t.cramped", 1);
    Path obstacle = Files.createDirectories(folder.resolve("t.cramped")).resolve("refused");
    Files.createFile(obstacle);

    for (int run = 0; run < 2; run++) {
      try (SpooledWriter writer = client.spooledWriter("t.cramped", folder)) {
        List.of(ROW, WITH_SPEED, ROW).forEach(writer::write);
        assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContainingAll("Left", "speed");
      }
    }
    try (SpooledWriter writer = client.spooledWriter("t.cramped", folder)) {
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContainingAll("2 writes", "Left");
      Files.delete(obstacle);
      writer.resendRefused();
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("Set aside");
      assertThat(writer.refused()).hasSize(2).allMatch(write -> write.rows().equals(WITH_SPEED));
    }
    assertThat(rowsIn("t.cramped")).isEqualTo(4);
  }

  @Test
  void aRefusalIsReportedOnceThoughItsRunWasKilled() throws Exception {
    cluster.createTable("t.killed", 1);
    Path image = Files.createDirectory(folder.resolve("image"));
    try (SpooledWriter writer = client.spooledWriter("t.killed", folder)) {
      writer.write(WITH_SPEED);
      while (writer.pendingBytes() > 0) {
        Thread.sleep(10);
      }
      try (var files = Files.walk(folder.resolve("t.killed"))) {
        for (Path file : files.toList()) {
          Files.copy(file, image.resolve(folder.relativize(file)));
        }
      }
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("speed");
    }

    try (SpooledWriter writer = client.spooledWriter("t.killed", image)) {
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("speed");
    }
    for (Path reported : List.of(folder, image)) {
      client.spooledWriter("t.killed", reported).close();
    }
  }

  @Test
  void aStoredWriteIsNotRefusedForAColumnThatWasDroppedSince() throws Exception {
    cluster.createTable("t.dropped", 4);
    cluster.addColumn("t", "dropped", "speed");
    for (String id : IntStream.range(0, 4).mapToObj(home -> "w@" + home + ":1").toList()) {
      client.table("t.dropped").write(id, WITH_SPEED).join();
      leaveInSpool("t.dropped", new StoredWrite(id, WITH_SPEED).encode());
    }
    leaveInSpool("t.dropped", new StoredWrite("w@0:2", WITH_SPEED).encode());
    cluster.changeSchema(
        "t",
        "dropped",
        schema -> {
          ArrayNode fields = schema.withArrayProperty("fields");
          ((ObjectNode) fields.get(fields.size() - 1)).put("id", 101).put("name", "other");
        });

    try (SpooledWriter writer = client.spooledWriter("t.dropped", folder)) {
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("speed");
      assertThat(writer.refused().map(SpooledWriter.Refused::id)).containsExactly("w@0:2");
    }
  }

  /** While its table is missing, the spool gives its session up and starts others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatARestoreHasLostAreReportedOnce(boolean afterAnOutage) throws Exception {
    try (TestCluster own = new TestCluster(1, null);
        FirthClient robot = FirthClient.connect(ClientSettings.of(own.url(0)))) {
      Map<String, byte[]> withoutTable = own.backup();
      own.createTable("t.restored", 1);
      Map<String, byte[]> backup = own.backup();
      SpooledWriter writer = robot.spooledWriter("t.restored", folder);
      writer.write(ROW);
      writer.flush(PATIENCE);

      own.restore(afterAnOutage ? withoutTable : backup);
      writer.write(ROW);
      if (afterAnOutage) {
        awaitTrouble(writer);
        own.restore(backup);
      }

      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("older copy");
      writer.flush(PATIENCE);
      assertThat(writer.refused()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreThoseOfAnEarlierRun(boolean withTheirTable) throws Exception {
    try (TestCluster own = new TestCluster(1, null)) {
      Map<String, byte[]> withoutTable = own.backup();
      own.createTable("t.rerun", 1);
      Map<String, byte[]> backup = own.backup();
      Runnable run =
          () -> {
            try (FirthClient robot = FirthClient.connect(own.url(0));
                SpooledWriter writer = robot.spooledWriter("t.rerun", folder)) {
              writer.write(ROW);
              writer.flush(PATIENCE);
            }
          };
      run.run();

      own.restore(withTheirTable ? withoutTable : backup);
      if (withTheirTable) {
        own.createTable("t.rerun", 1);
      }

      // A run whose only write is refused must leave the report to the next.
      try (FirthClient robot = FirthClient.connect(own.url(0));
          SpooledWriter writer = robot.spooledWriter("t.rerun", folder)) {
        writer.write(WITH_SPEED);
        assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("Set aside");
      }

      assertThatThrownBy(run::run).hasMessageContaining("older copy");
      run.run();
      try (FirthClient admin = own.client(0, null)) {
        admin.catalog().dropTable("t.rerun");
      }
      own.createTable("t.rerun", 1);
      run.run();
    }
  }

  @Test
  void writesFromBeforeADropDoNotEnterTheNextTableOfTheName() throws Exception {
    cluster.createTable("t.remade", 1);
    try (SpooledWriter writer = client.spooledWriter("t.remade", folder)) {
      writer.write(ROW);
      writer.flush(PATIENCE);
    }
    leaveInSpool("t.remade", new StoredWrite("w@0:1", ROW).encode());
    client.catalog().dropTable("t.remade");
    cluster.createTable("t.remade", 1);

    try (FirthClient robot = FirthClient.connect(cluster.url(0));
        SpooledWriter writer = robot.spooledWriter("t.remade", folder)) {
      writer.write(ROW);

      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("made again");
      assertThat(writer.refused()).map(SpooledWriter.Refused::id).containsExactly("w@0:1");
      assertThat(robot.table("t.remade").write(ROW).join().parts().getFirst().offset())
          .isEqualTo(10_000_000_001L);
    }
  }

  @Test
  void norDoTheyIfTheTimeOfTheDropIsSlowToCome() throws Exception {
    cluster.createTable("t.slow", 1);
    try (SpooledWriter writer = client.spooledWriter("t.slow", folder)) {
      writer.write(ROW);
      writer.flush(PATIENCE);
    }
    String records =
        "buckets/"
            + cluster.sendAsNode("GET", "/api/tables/t.slow", "").json().path("uuid").asText()
            + "/";
    CompletableFuture<String> online = new CompletableFuture<>();
    CompletableFuture<Void> listed = new CompletableFuture<>();

    try (FirthClient robot =
            FirthClient.connect(ClientSettings.of(cluster.url(0)).withTokens(online::join));
        SpooledWriter writer = robot.spooledWriter("t.slow", folder)) {
      writer.write(ROW);
      Thread.sleep(1_500);
      client.catalog().dropTable("t.slow");
      cluster.createTable("t.slow", 1);
      CompletableFuture<Void> asked = cluster.holdLists(records, listed);
      online.complete("any");
      asked.get();
      Thread.sleep(4_000);
      listed.complete(null);

      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("made again");
    }
  }

  private static void awaitTrouble(SpooledWriter writer) {
    while (true) {
      try {
        writer.flush(Duration.ofMillis(20));
      } catch (FirthException e) {
        if (!e.getMessage().contains("no answer yet")) {
          return;
        }
      }
    }
  }

  private void leaveInSpool(String table, byte[] write) throws IOException {
    try (Spool spool = Spool.open(folder.resolve(table), 1 << 20)) {
      spool.append(write);
    }
  }

  private static long rowsIn(String table) {
    return client.table(table).write(ROW).join().parts().getFirst().offset();
  }
}
