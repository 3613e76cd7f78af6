package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.SpooledWriter;
import dev.firth.client.UsedIds;
import dev.firth.client.schema.StoredWrite;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client's spool against a whole node. tests/test_spool_faults.py kills it. */
@Timeout(120)
final class SpooledWriterTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<Map<String, String>> ROW = List.of(Map.of("robot", "r"));

  private static TestCluster cluster;
  private static Socket deaf;
  private static FirthClient online;
  private static FirthClient offline;

  @TempDir Path folder;

  record Pose(double eastMetres, Double north) {}

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, null);
    online = FirthClient.connect(ClientSettings.of(cluster.url(0)).withWriter("röbot"));
    deaf = new Socket();
    deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    offline = FirthClient.connect("http://127.0.0.1:" + deaf.getLocalPort());
  }

  @AfterAll
  static void stop() throws IOException {
    online.close();
    offline.close();
    deaf.close();
    cluster.close();
  }

  @Test
  void valuesAreStoredAsAPlainWriterStoresThem() {
    online
        .catalog()
        .createTable(
            "t.values",
            """
        robot string, flag boolean, small int, large long, single float, wide double,
        price decimal(9,2), day date, hour time, plain timestamp, zoned timestamptz, id uuid,
        frame binary, ranges list<float>, names map<int, string>,
        pose struct<east_metres double, north double>""",
            "robot",
            2);
    Map<String, Object> row = new HashMap<>();
    row.putAll(Map.of("robot", "🤖", "flag", true, "small", (short) -7, "large", Long.MIN_VALUE));
    row.putAll(Map.of("single", Float.NaN, "wide", 0.1f, "price", new BigDecimal("1.25")));
    row.putAll(Map.of("day", LocalDate.of(1969, 7, 20), "hour", LocalTime.NOON));
    row.put("plain", LocalDateTime.parse("1969-07-20T20:17:40.000001999"));
    row.put("zoned", OffsetDateTime.parse("1969-07-20T20:17:40.5+02:00"));
    row.putAll(Map.of("id", new UUID(1, -1), "frame", ByteBuffer.allocateDirect(3000).position(1)));
    row.putAll(Map.of("ranges", new float[] {-0f, 2}, "names", Map.of(1, "robot")));
    row.put("pose", new Pose(1.5, null));

    try (SpooledWriter writer = online.spooledWriter("t.values", folder)) {
      String id = writer.write(List.of(row, row));
      writer.flush(PATIENCE);

      assertThat(
              online
                  .table("t.values")
                  .written("🤖", Map.of(id, online.table("t.values").encode(List.of(row, row)))))
          .containsExactly(true);
      assertThatThrownBy(() -> writer.write(List.of(Map.of("robot", new Object()))))
          .hasMessageContaining("cannot keep a java.lang.Object");
    }
  }

  @Test
  void aRefusedWriteIsKeptBlocksNothingAndCanBeSentAgain() throws Exception {
    cluster.createTable("t.refused", 1);
    List<Map<String, String>> withSpeed = List.of(Map.of("robot", "r", "speed", "fast"));
    List<String> ids;
    try (SpooledWriter writer = online.spooledWriter("t.refused", folder)) {
      ids = List.of(writer.write(withSpeed), writer.write(ROW));
      assertThatThrownBy(() -> writer.flush(PATIENCE))
          .hasMessageContainingAll("Set aside", "speed");
    }
    assertThat(UsedIds.of(online.table("t.refused"), "r", ids)).containsExactly(false, true);

    try (SpooledWriter writer = online.spooledWriter("t.refused", folder)) {
      assertThat(writer.refused())
          .singleElement()
          .returns(ids.getFirst(), SpooledWriter.Refused::id)
          .returns(withSpeed, SpooledWriter.Refused::rows);
      cluster.addColumn("t", "refused", "speed");
      writer.resendRefused();
      writer.flush(PATIENCE);
      assertThat(writer.refused()).isEmpty();
    }
    assertThat(UsedIds.of(online.table("t.refused"), "r", ids)).containsExactly(true, true);
  }

  /** These names give IDs of each length that those of the default name can have. */
  @ParameterizedTest
  @CsvSource({"java-1, 63, 3935", "java-22, 61, 3884", "java-333, 61, 3945", "java-4444, 60, 3915"})
  void aFullSpoolRefusesMoreAndALaterRunSendsWhatItHolds(String name, int writes, long diskBytes) {
    String table = "t.full" + name.length();
    List<String> ids = new ArrayList<>();
    ClientSettings unreachable = ClientSettings.of("http://127.0.0.1:" + deaf.getLocalPort());
    try (FirthClient client = FirthClient.connect(unreachable.withWriter(name))) {
      SpooledWriter writer = client.spooledWriter(table, folder, 4000);
      assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> ids.add(writer.write(ROW))))
          .hasMessageContaining("is full");
      assertThat(ids).hasSize(writes);
      // A write has a header of 16 bytes, and needs room for two more slots of 32 in the index.
      long[] sizes =
          ids.stream().mapToLong(id -> 16L + new StoredWrite(id, ROW).encode().length).toArray();
      assertThat(writer.pendingBytes()).isEqualTo(Arrays.stream(sizes).sum());
      assertThat(
              Stream.of(folder.resolve(table).toFile().listFiles()).mapToLong(File::length).sum())
          .isEqualTo(diskBytes)
          .isGreaterThan(4000 - 2 * 32 - sizes[writes - 1])
          .isLessThanOrEqualTo(4000 - 32);
      assertThatThrownBy(() -> writer.flush(Duration.ZERO))
          .hasMessageContaining("still in the spool");
      assertThatThrownBy(() -> online.spooledWriter(table, folder))
          .hasMessageContaining("Another writer");
    }

    try (SpooledWriter writer = online.spooledWriter(table, folder, 4000)) {
      cluster.createTable(table, 4);
      writer.flush(PATIENCE);
      ids.add(writer.write(ROW));
      writer.flush(PATIENCE);
    }
    assertThat(online.table(table).write(ROW).join().parts().getFirst().offset())
        .isEqualTo(ids.size());
  }

  @Test
  void rowsThatTheTableAddsOrRescuesAreWrittenOnce() throws Exception {
    cluster.createTable("t.lenient", 1);
    cluster.sendAsNode(
        "POST",
        "/iceberg/v1/namespaces/t/tables/lenient",
        """
        {"requirements": [], "updates": [{"action": "set-properties",
         "updates": {"firth.unknown-fields": "add", "firth.bad-rows": "rescue"}}]}""");
    List<List<?>> writes =
        List.of(
            ROW,
            List.of(Map.of("robot", "r", "speed", 1.5)),
            ROW,
            List.of(Map.of("robot", "r", "speed", "bad")),
            ROW);

    try (SpooledWriter writer = online.spooledWriter("t.lenient", folder)) {
      List<String> ids = writes.stream().map(writer::write).toList();
      writer.flush(PATIENCE);

      for (int i = 0; i < ids.size(); i++) {
        assertThat(
                online.table("t.lenient").write(ids.get(i), writes.get(i)).join().duplicateRows())
            .isOne();
      }
    }
    assertThat(online.table("t.lenient").reloadLayout().columns()).contains("speed");
  }

  @Test
  void noWriteIsConfirmedIntoAFolderThatWasMovedAway() throws IOException {
    try (SpooledWriter writer = offline.spooledWriter("t.moved", folder)) {
      writer.write(ROW);
      Thread.currentThread().interrupt();
      writer.write(ROW);
      assertThat(Thread.interrupted()).isTrue();
      Files.move(folder.resolve("t.moved"), folder.resolve("old"));

      assertThatThrownBy(() -> writer.write(ROW)).hasMessageContaining("deleted or replaced");
    }
  }

  @Test
  void aBadEndOfAFileIsReportedOnlyIfItWasConfirmed() throws IOException {
    cluster.createTable("t.ends", 1);
    for (String harm : List.of("wrong", "within", "between", "emptied", "torn")) {
      Path spool = folder.resolve(harm);
      List<String> ids;
      try (SpooledWriter writer = offline.spooledWriter("t.ends", spool)) {
        ids = List.of(writer.write(ROW), writer.write(ROW));
      }
      try (Stream<Path> files = Files.list(spool.resolve("t.ends"))) {
        Path segment = files.sorted().findFirst().orElseThrow();
        Files.write(segment, harmed(Files.readAllBytes(segment), harm));
      }

      try (SpooledWriter writer = online.spooledWriter("t.ends", spool)) {
        if (!harm.equals("torn")) {
          assertThatThrownBy(() -> writer.flush(PATIENCE))
              .hasMessageContainingAll(
                  "Set aside",
                  harm.equals("wrong") ? "The disk has damaged" : "deleted, cut or replaced");
        }
        writer.flush(PATIENCE);
      }
      assertThat(UsedIds.of(online.table("t.ends"), "r", ids))
          .containsExactly(!harm.equals("emptied"), harm.equals("torn"));
    }
  }

  @Test
  void aDeletedFileIsNamedAndItsCopyCanBePutBack() throws IOException {
    cluster.createTable("t.deleted", 1);
    List<String> ids = new ArrayList<>();
    try (SpooledWriter writer = offline.spooledWriter("t.deleted", folder)) {
      ids.add(writer.write(ROW));
    }
    Path segment;
    try (Stream<Path> files = Files.list(folder.resolve("t.deleted"))) {
      segment = files.sorted().findFirst().orElseThrow();
    }
    Path copy = Files.move(segment, folder.resolve("copy"));

    try (SpooledWriter writer = online.spooledWriter("t.deleted", folder)) {
      ids.add(writer.write(ROW));
      assertThatThrownBy(() -> writer.flush(PATIENCE))
          .hasMessageContainingAll("deleted", segment.getFileName().toString(), "put it back");
    }
    assertThat(UsedIds.of(online.table("t.deleted"), "r", ids)).containsExactly(false, true);

    Files.move(copy, segment);
    try (SpooledWriter writer = online.spooledWriter("t.deleted", folder)) {
      writer.flush(PATIENCE);
    }
    assertThat(UsedIds.of(online.table("t.deleted"), "r", ids)).containsExactly(true, true);
  }

  private static byte[] harmed(byte[] whole, String harm) {
    int last = whole.length - 1;
    return switch (harm) {
      case "wrong" -> ByteBuffer.wrap(whole).put(last, (byte) ~whole[last]).array();
      case "within" -> Arrays.copyOf(whole, last);
      case "between" -> Arrays.copyOf(whole, whole.length / 2);
      case "emptied" -> new byte[0];
      default -> ByteBuffer.allocate(whole.length + 20).put(whole).put(whole, 0, 20).array();
    };
  }

  @Test
  void damageCostsOnlyTheWriteThatItHitsAndIsReported() throws IOException {
    cluster.createTable("t.damaged", 1);
    List<String> ids;
    try (SpooledWriter writer = offline.spooledWriter("t.damaged", folder)) {
      ids = List.of(writer.write(ROW), writer.write(ROW), writer.write(ROW));
    }
    try (Stream<Path> files = Files.list(folder.resolve("t.damaged"))) {
      Path segment = files.sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length / 2]++;
      Files.write(segment, bytes);
    }

    try (SpooledWriter writer = online.spooledWriter("t.damaged", folder)) {
      assertThatThrownBy(() -> writer.flush(PATIENCE)).hasMessageContaining("The disk has damaged");
    }
    assertThat(UsedIds.of(online.table("t.damaged"), "r", ids)).containsExactly(true, false, true);
  }
}
