package dev.firth.client;

import static dev.firth.client.FakeCluster.BUCKETS;
import static dev.firth.client.FakeCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against nodes that refuse, hang up and fall silent. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class DeliveryTest {
  private final FakeCluster cluster = new FakeCluster(3);

  DeliveryTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void everyBucketKeepsItsOrderThroughRefusalsAndLostAnswers() {
    Random faults = new Random(1);
    List<ErrorCode> codes = List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE);
    cluster.refusals = share -> faults.nextInt(60) == 0 ? codes.get(faults.nextInt(2)) : null;
    cluster.nodes.forEach(node -> node.hangsUpAfter = share -> faults.nextInt(400) == 0);
    List<List<String>> sent = Stream.<List<String>>generate(ArrayList::new).limit(BUCKETS).toList();

    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      Random random = new Random(2);
      for (int n = 0; n < 400; n++) {
        int[] buckets =
            random.ints(0, BUCKETS).distinct().limit(1 + random.nextInt(9) / 7).toArray();
        String id = "w:" + n;
        IntStream.of(buckets).forEach(bucket -> sent.get(bucket).add(id));
        var unused = table.write(id, rows(table, 10, buckets));
      }
    }

    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      assertThat(cluster.log(bucket)).isEqualTo(sent.get(bucket));
    }
  }

  @Test
  void writeCompletesOnlyAfterEarlierOnesOfItsBuckets() {
    cluster.owner(0).losesAnswerTo = share -> share.id().equals("w:1");
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      var first = table.write("w:1", rows(table, 10, 0));
      var firstWasDone = table.write("w:2", rows(table, 10, 0)).thenApply(done -> first.isDone());
      table.write("w:3", rows(table, 10, 3)).join();
      await(() -> cluster.log(0).size() == 2);

      cluster.owner(0).losesAnswerTo = share -> false;
      client.reconnect();

      assertThat(firstWasDone.join()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void repeatOfAnOldWriteLetsNothingOvertakeOneThatIsRefusedOrLost(boolean lost) {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      table.write("old", rows(table, 10, 0)).join();
      AtomicInteger tries = new AtomicInteger();
      if (lost) {
        cluster.owner(0).ignores = share -> share.id().equals("a") && tries.incrementAndGet() == 1;
        // A share is lost only with its connection, which here still carries the next two.
        cluster.owner(0).losesAnswerTo = share -> tries.get() == 1;
        cluster.owner(0).hangsUpAfter = share -> tries.get() == 1 && share.id().equals("b");
      } else {
        cluster.refusals =
            share ->
                share.id().equals("a") && tries.incrementAndGet() < 3 ? ErrorCode.OVERLOADED : null;
      }

      var unusedA = table.write("a", rows(table, 10, 0));
      var repeat = table.write("old", rows(table, 10, 0));
      table.write("b", rows(table, 10, 0)).join();

      assertThat(repeat.join().parts().get(0).duplicate()).isTrue();
      assertThat(cluster.log(0)).containsExactly("old", "a", "b");
    }
  }

  @Test
  void writesGoRoundAnOwnerThatFallsSilent() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      table.write("w:1", rows(table, 10, 1)).join();
      cluster.owner(1).silent = true;
      cluster.owners.set(1, 2);

      // The second is larger than the socket's buffers.
      var unused = table.write("w:2", rows(table, 10, 1));
      table.write("w:3", rows(table, 20 << 20, 1)).join();

      assertThat(cluster.log(1)).containsExactly("w:1", "w:2", "w:3");
    }
  }

  @Test
  void aNodeThatTakesNoWritesIsLeftAtItsFirstRefusal() {
    List<FakeNode> joining = List.of(cluster.owner(0), cluster.owner(1));
    joining.forEach(node -> node.unavailable = true);
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      table.write("w:1", rows(table, 10, 0)).join();

      assertThat(joining.get(0).shares.get()).isPositive();
      assertThat(joining).allMatch(node -> node.shares.get() <= node.upgradeRequests.size());
    }
  }

  @Test
  void whenNoNodeTakesWritesTheClientStopsDiallingForEachTry() {
    cluster.nodes.forEach(node -> node.unavailable = true);
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      var write = table.write("w:1", rows(table, 10, 0));

      await(
          () -> cluster.nodes.stream().anyMatch(n -> n.asks.get() > 2 * n.upgradeRequests.size()));
      cluster.nodes.forEach(node -> node.unavailable = false);

      write.join();
      assertThat(cluster.log(0)).containsExactly("w:1");
    }
  }

  /** A node answers every request, and refuses one whose owner it has found no way to. */
  @Test
  void writeGoesStraightToAnOwnerThatItsPeersCannotReach() {
    cluster.owner(0).unreachableBucket = 1;
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      table.write(rows(table, 10, 0)).join();

      var stuck = table.write("w:1", rows(table, 10, 1));
      while (!stuck.isDone()) {
        table.write(rows(table, 10, 0)).join();
        Waits.sleep(100);
      }

      assertThat(cluster.log(1)).containsExactly("w:1");
      assertThat(cluster.owner(0).streams).hasSize(1);
      assertThat(cluster.owner(0).upgradeRequests).hasSize(1);
    }
  }

  @Test
  void robotsFollowTheirOwnerWithOneConnectionEach() {
    try (ClientGroup group = ClientGroup.open(cluster.settings())) {
      // Until some node that it was not given has answered, a client also dials one that it was.
      try (FirthClient first = group.newClient()) {
        TableWriter table = first.table(TABLE);
        table.write(rows(table, 10, 1)).join();
        await(() -> cluster.nodes.get(0).streams.size() + cluster.nodes.get(1).streams.size() == 2);
        await(() -> group.connections() == 1);
      }
      List<TableWriter> robots =
          IntStream.range(0, 20).mapToObj(i -> group.newClient().table(TABLE)).toList();
      robots.forEach(robot -> robot.write(rows(robot, 10, 1)).join());
      robots.forEach(robot -> robot.write(rows(robot, 10, 0, 2)).join());
      assertThat(cluster.nodes.stream().map(n -> n.upgradeRequests.size()))
          .as("the first robot's two dials, and one for each other")
          .containsExactly(1, 21, 0);

      cluster.owners.set(1, 2);
      for (int i = 0; i < 8; i++) {
        robots.forEach(robot -> robot.write(rows(robot, 10, 1)).join());
      }

      await(() -> cluster.nodes.get(2).streams.size() == 20 && group.connections() == 20);
    }
  }

  @Test
  void aClientWithWritesForEveryOwnerConnectsToThemAll() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);

      await(
          () -> {
            for (int bucket = 0; bucket < BUCKETS; bucket++) {
              table.write(rows(table, 10, bucket)).join();
            }
            return cluster.nodes.stream().allMatch(node -> node.shares.get() > 0);
          });
    }
  }

  @Test
  void writeBlocksWhileTheClientIsFull() throws InterruptedException {
    cluster.refusals = share -> ErrorCode.OVERLOADED;
    try (FirthClient client = FirthClient.connect(cluster.settings().withMaxInFlightBytes(1500))) {
      TableWriter table = client.table(TABLE);
      var unused = table.write("w:1", rows(table, 1000, 0));
      Thread second = new Thread(() -> table.write("w:2", rows(table, 1000, 1)).join());
      second.start();
      await(() -> second.getState() == Thread.State.WAITING && cluster.owner(0).shares.get() > 1);
      cluster.refusals = share -> share.bucket() == 0 ? ErrorCode.OVERLOADED : null;
      second.join(500);
      assertThat(cluster.log(1)).isEmpty();

      cluster.refusals = share -> null;
      second.join();
      assertThat(cluster.log(1)).containsExactly("w:2");
    }
  }

  @Test
  void finalRefusalFailsOneWriteAndIsReportedByClose() {
    cluster.refusals = share -> share.id().equals("w:1") ? ErrorCode.ID_REUSED : null;
    FirthClient client = FirthClient.connect(cluster.settings());
    TableWriter table = client.table(TABLE);
    var refused = table.write("w:1", rows(table, 10, 0));
    var unused = table.write("w:2", rows(table, 10, 0));

    assertThatThrownBy(client::close).hasMessageContaining("A write failed: Write w:1");

    assertThat(codeOf(refused)).isEqualTo(ErrorCode.ID_REUSED);
    assertThat(cluster.log(0)).containsExactly("w:2");
  }

  @Test
  void givingUpFailsEverythingBehindTheWrite() {
    cluster.refusals = share -> share.id().equals("w:1") ? ErrorCode.OVERLOADED : null;
    FirthClient client =
        FirthClient.connect(cluster.settings().withGiveUpAfter(Duration.ofMillis(500)));
    TableWriter table = client.table(TABLE);
    var unused = table.write("w:1", rows(table, 10, 0));

    assertThat(codeOf(table.write("w:2", rows(table, 10, 0)))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.log(0)).isEmpty();
    assertThatThrownBy(client::close).hasMessageContaining("2 writes failed");
  }

  @Test
  void givingUpFailsAWriteThatWaitsForRoomBehindIt() {
    cluster.refusals = share -> share.id().equals("w:1") ? ErrorCode.OVERLOADED : null;
    FirthClient client = withRoomForOneWrite();
    TableWriter table = client.table(TABLE);
    Rows rows = rows(table, 10, 0);
    var first = table.write("w:1", rows);
    var blocked = table.write("w:2", rows);

    assertThat(first).isCompletedExceptionally();
    assertThat(codeOf(blocked)).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.refusals = share -> null;
    var again = table.write("w:1", rows);
    table.write("w:2", rows).join();
    assertThat(again).isCompleted();
    assertThat(cluster.log(0)).containsExactly("w:1", "w:2");
    assertThatThrownBy(client::close).hasMessageContaining("2 writes failed");
  }

  @Test
  void givingUpSparesAWriteThatWaitsForAnotherBucketOrHasStoppedWaiting() {
    cluster.refusals = share -> share.id().equals("w:1") ? ErrorCode.OVERLOADED : null;
    FirthClient client = withRoomForOneWrite();
    TableWriter table = client.table(TABLE);
    Rows rows = rows(table, 10, 0);
    Rows elsewhere = rows(table, 10, 3);
    var unused = table.write("w:1", rows);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> table.write("w:2", rows).join()).isInstanceOf(FirthException.class);
    assertThat(Thread.interrupted()).isTrue();

    table.write("w:3", elsewhere).join();
    assertThatThrownBy(client::close).hasMessageContaining("A write failed");
  }

  private FirthClient withRoomForOneWrite() {
    return FirthClient.connect(
        cluster.settings().withGiveUpAfter(Duration.ofSeconds(2)).withMaxInFlightBytes(1));
  }

  @Test
  void givingUpNamesOnlyTheWritesOwnRefusal() {
    cluster.nodes.forEach(node -> node.ignores = share -> share.bucket() == 0);
    cluster.refusals = share -> ErrorCode.OVERLOADED;
    FirthClient client =
        FirthClient.connect(cluster.settings().withGiveUpAfter(Duration.ofSeconds(1)));
    TableWriter table = client.table(TABLE);
    var ignored = table.write(rows(table, 10, 0));
    var refused = table.write(rows(table, 10, 3));

    assertThatThrownBy(ignored::join).hasMessageNotContaining("as the test asked");
    assertThatThrownBy(refused::join).hasMessageContaining("as the test asked");
    assertThatThrownBy(client::close).hasMessageContaining("2 writes failed");
  }

  @Test
  void expiredTokenIsReplacedAndARefusedOneFailsAtOnce() {
    AtomicInteger issued = new AtomicInteger();
    AtomicBoolean expired = new AtomicBoolean(true);
    cluster.refusals = share -> expired.getAndSet(false) ? ErrorCode.UNAUTHENTICATED : null;
    FirthClient client =
        FirthClient.connect(cluster.settings().withTokens(() -> "t" + issued.incrementAndGet()));
    TableWriter table = client.table(TABLE);

    table.write(rows(table, 10, 0)).join();
    assertThat(cluster.owner(0).upgradeRequests).hasSize(2).doesNotHaveDuplicates();

    cluster.owner(0).upgradeStatus = "401 Unauthorized";
    client.reconnect();
    assertThat(codeOf(table.write(rows(table, 10, 0)))).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThatThrownBy(client::close).isInstanceOf(FirthException.class);
  }

  @Test
  void newColumnIsPickedUp() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      List<?> rows = List.of(Map.of("robot", "r"), Map.of("robot", "r", "extra", 1));
      assertThatThrownBy(() -> table.encode(rows)).hasMessageStartingWith("Row 2, column 'extra'");

      cluster.columns = "robot string not null, extra int";

      assertThat(table.write(rows).join().parts().get(0).rows()).isEqualTo(2);
    }
  }

  @Test
  void restartedClientNeverRepeatsAnId() {
    try (FirthClient before = FirthClient.connect(cluster.settings().withWriter("robot-17"));
        FirthClient after = FirthClient.connect(cluster.settings().withWriter("robot-17"))) {
      assertThat(before.table(TABLE).nextId())
          .matches("robot-17/[\\w-]{16}:1")
          .isNotEqualTo(after.table(TABLE).nextId());
    }
  }

  @Test
  void aClientsOwnIdIsAtHomeWithItsRows() {
    try (FirthClient client = FirthClient.connect(cluster.settings())) {
      TableWriter table = client.table(TABLE);
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        assertThat(table.layout().homeOf(table.write(rows(table, 10, bucket)).join().id()))
            .isEqualTo(bucket);
      }
    }
  }

  private static Rows rows(TableWriter table, int bytes, int... buckets) {
    return Rows.encoded(
        table.layout(),
        IntStream.of(buckets)
            .mapToObj(b -> new Rows.Part(b, 1, ByteBuffer.allocate(bytes).put(0, (byte) b)))
            .toList());
  }

  private static ErrorCode codeOf(CompletableFuture<WriteResult> write) {
    return write.handle((done, error) -> ((FirthException) error).code()).join();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Waits.sleep(5);
    }
  }
}
