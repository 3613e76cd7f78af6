package dev.firth.client;

import static dev.firth.client.FakeCluster.BUCKETS;
import static dev.firth.client.FakeCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A write has all the rows that it was given, and its end says what became of them. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutcomesTest {
  private final FakeCluster cluster = new FakeCluster(1);

  @SuppressWarnings("ArrayRecordComponent") // The test is of a row that its caller changes.
  record Reading(String robot, byte[] payload) {}

  OutcomesTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aClusterThatHasGoneBackIsReportedOnce() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      List<Object> rows = List.of(Map.of("robot", "r"));
      table.write("r:1", rows).join();
      table.write("r:2", rows).join();
      table.write("r:1", rows).join();
      cluster.goBack();

      assertThatThrownBy(table.write("r:3", rows)::join).hasMessageContaining("gone back");
      assertThatThrownBy(client::flush).hasMessageContaining("gone back");
      table.write("r:1", rows).join();
    }
  }

  @Test
  void aCursorIsReadOnceThoughTheSchemaIsLookedUpAgain() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      cluster.columns = "robot string not null, n long, payload binary, extra long";
      Map<String, Object> reused = new HashMap<>(Map.of("robot", "r"));
      byte[] buffer = new byte[1];
      IntFunction<Object> next =
          n -> {
            buffer[0] = (byte) n;
            reused.put(n < 3 ? "n" : "extra", n);
            return n % 2 == 0 ? new Reading("r", buffer) : reused;
          };
      Iterator<Object> cursor = IntStream.range(0, 5).mapToObj(next).iterator();

      Rows encoded = table.encode(() -> cursor);

      List<Object> expected =
          List.of(
              new Reading("r", new byte[] {0}),
              Map.of("robot", "r", "n", 1),
              new Reading("r", new byte[] {2}),
              Map.of("robot", "r", "n", 2, "extra", 3),
              new Reading("r", new byte[] {4}));
      assertThat(encoded.parts()).isEqualTo(table.encode(expected).parts());
    }
  }

  @Test
  void everyCloseWaitsAndReportsTheFailure() {
    cluster.refusals = share -> ErrorCode.OVERLOADED;
    FirthClient client = FirthClient.connect(cluster.settings());
    var unused = client.table(TABLE).write(List.of(Map.of("robot", "r")));
    List<FutureTask<Object>> calls = new ArrayList<>();
    for (Runnable call : List.<Runnable>of(client::flush, client::close, client::close)) {
      FutureTask<Object> task = new FutureTask<>(call, "returned");
      calls.add(task);
      Thread thread = new Thread(task);
      thread.start();
      while (thread.isAlive() && !awaitsLatch(thread)) {
        Waits.sleep(5);
      }
    }

    cluster.refusals = share -> ErrorCode.INVALID;

    calls.forEach(call -> assertThatThrownBy(call::get).hasMessageContaining("A write failed"));
  }

  @Test
  void aRefusedTokenDoesNotDenyAWriteWhoseAnswerWasLost() {
    FakeNode node = cluster.owner(0);
    TableWriter table = FirthClient.connect(cluster.settings()).table(TABLE);
    node.hangsUpAfter =
        share -> {
          node.upgradeStatus = "401 Unauthorized";
          return true;
        };

    assertThat(failureOf(table.write("sent", oneRowIn(table, 0))).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failureOf(table.write("never sent", oneRowIn(table, 0))).code())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(cluster.log(0)).containsExactly("sent");
  }

  @Test
  void aNumberIsRefusedWhereItsColumnWouldChangeIt() {
    cluster.columns = "robot string not null, f float, d double";
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      RowsBuilder rows = new RowsBuilder(client.table(TABLE).layout());
      Map<String, List<Number>> misfits =
          Map.of(
              "f", List.of(1e-60, 1e60, (1 << 24) + 1),
              "d", List.of((1L << 53) + 1, new BigDecimal("1e400"), new BigDecimal("1e-400")));

      for (Number fits : List.of(0.1, -0.0, Double.NaN, 1L << 60, new BigDecimal("0.1"))) {
        rows.add(Map.of("robot", "r", "f", fits, "d", fits));
      }
      misfits.forEach(
          (column, values) ->
              assertThat(values)
                  .allSatisfy(
                      value ->
                          assertThatThrownBy(() -> rows.add(Map.of("robot", "r", column, value)))
                              .hasMessageContaining("does not fit")));
    }
  }

  @Test
  void everyRequestToALearnedAddressNamesItsCluster() throws IOException {
    try (FakeCluster two = new FakeCluster(2);
        FirthClient client = FirthClient.connect(two.settings())) {
      TableWriter table = client.table(TABLE);
      FakeNode seed = two.nodes.get(0);
      FakeNode learned = two.nodes.get(1);
      while (learned.upgradeRequests.isEmpty() || learned.requests.isEmpty()) {
        table.write(oneRowIn(table, 1)).join();
        table.reloadLayout();
      }

      assertThat(learned.upgradeRequests).allMatch(head -> head.contains("Firth-Cluster: fake"));
      assertThat(learned.requests).allMatch(head -> head.contains("Firth-Cluster: fake"));
      assertThat(seed.requests).noneMatch(head -> head.contains("Firth-Cluster"));
    }
  }

  static Stream<Arguments> edgesOfPartitions() {
    Instant lastHour = Instant.ofEpochSecond(3600L * Integer.MAX_VALUE);
    return Stream.of(
        Arguments.of("int", "truncate[10]", Integer.MIN_VALUE + 8, Integer.MIN_VALUE + 7),
        Arguments.of("long", "truncate[10]", Long.MIN_VALUE + 8, Long.MIN_VALUE + 7),
        Arguments.of(
            "decimal(3,1)", "truncate[10]", new BigDecimal("-99"), new BigDecimal("-99.1")),
        Arguments.of("timestamptz", "hour", lastHour, lastHour.plusSeconds(1)),
        Arguments.of("string", "identity", "é".repeat(512), "é".repeat(513)),
        Arguments.of("string", "truncate[600]", "e".repeat(2000), "é".repeat(600)),
        Arguments.of("binary", "identity", new byte[1024], new byte[1025]));
  }

  @ParameterizedTest
  @MethodSource("edgesOfPartitions")
  void aValueThatNoPartitionHoldsRefusesTheWholeWrite(
      String type, String transform, Object fits, Object misfits) {
    cluster.columns = "robot string not null, at struct<v " + type + ">";
    cluster.partitionFields = "{\"source-id\": 3, \"transform\": \"" + transform + "\"}";
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      List<Object> rows =
          List.of(
              Map.of("robot", "a"),
              Map.of("robot", "b", "at", Map.of("v", fits)),
              Map.of("robot", "c", "at", Map.of("v", misfits)));

      assertThatThrownBy(() -> client.table(TABLE).write(rows))
          .hasMessageStartingWith("Row 3, column 'at.v'");
    }
    IntStream.range(0, BUCKETS).forEach(bucket -> assertThat(cluster.log(bucket)).isEmpty());
  }

  @Test
  void aWriteOfTooManyPartitionsIsRefusedWhateverItsKeys() {
    cluster.columns = "robot string not null, day date";
    cluster.partitionFields = "{\"source-id\": 2, \"transform\": \"month\"}";
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      RowsBuilder rows = new RowsBuilder(client.table(TABLE).layout());
      for (int n = 0; n < 20_000; n++) {
        rows.add(
            Map.of("robot", "r" + n, "day", LocalDate.EPOCH.plusMonths(n / 2).plusDays(n % 2)));
      }

      assertThatThrownBy(() -> rows.add(Map.of("robot", "r", "day", LocalDate.of(1969, 12, 31))))
          .hasMessageContaining("more than 10000 partitions");
    }
  }

  private static boolean awaitsLatch(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().endsWith("CountDownLatch") && isAwait(frame));
  }

  private static boolean isAwait(StackTraceElement frame) {
    return frame.getMethodName().equals("await");
  }

  private static Rows oneRowIn(TableWriter table, int... buckets) {
    return Rows.encoded(
        table.layout(),
        IntStream.of(buckets).mapToObj(b -> new Rows.Part(b, 1, ByteBuffer.allocate(8))).toList());
  }

  private static FirthException failureOf(CompletableFuture<WriteResult> write) {
    return write.handle((done, error) -> (FirthException) error).join();
  }
}
