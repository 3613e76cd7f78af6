package dev.firth.server;

import static dev.firth.server.TestCluster.OF_MANY_ROBOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.client.UsedIds;
import dev.firth.client.WriteResult;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client stays open while a restore undoes changes that it has seen, each to a table. */
@Timeout(120)
final class RestoredTableTest {
  private static final List<Map<String, Object>> WITH_SPEED =
      List.of(Map.of("robot", "r", "speed", "fast"));

  /** So large a write is sent only once its bucket has granted room. */
  private static final List<Object> LARGE =
      Stream.<Object>concat(
              Stream.of(Map.of("robot", "r".repeat(4 << 20))), OF_MANY_ROBOTS.stream())
          .toList();

  private static TestCluster cluster;
  private static FirthClient client;
  private static Rows withSpeed;
  private static Rows encoded;
  private static Rows ahead;
  private static Rows inSecondBucket;

  @BeforeAll
  static void restore() throws Exception {
    cluster = new TestCluster(1, null);
    List<String> widened = List.of("values", "encoded", "ahead");
    List<String> doubled = List.of("doubled", "home0", "home1", "large", "used0", "used1");
    List<String> all = Stream.concat(widened.stream(), doubled.stream()).toList();
    all.forEach(name -> cluster.createTable("t." + name, firstBuckets(name)));
    Map<String, byte[]> backup = cluster.backup();
    for (String name : widened) {
      cluster.addColumn("t", name, "speed");
    }
    for (String name : doubled) {
      cluster.sendAsNode(
          "POST",
          "/iceberg/v1/namespaces/t/tables/" + name,
          """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.buckets": "%d"}}]}"""
              .formatted(2 * firstBuckets(name)));
    }
    client = cluster.client(0, null);
    all.forEach(name -> client.table("t." + name));
    withSpeed = client.table("t.values").encode(WITH_SPEED);
    encoded = withoutValues(client.table("t.encoded").encode(WITH_SPEED));
    ahead = client.table("t.ahead").encode(OF_MANY_ROBOTS);
    inSecondBucket =
        OF_MANY_ROBOTS.stream()
            .map(row -> withoutValues(client.table("t.doubled").encode(List.of(row))))
            .filter(rows -> rows.parts().getFirst().bucket() == 1)
            .findFirst()
            .orElseThrow();

    for (String name : List.of("t.used0", "t.used1")) {
      // With this home, a new bucket coordinates.
      int home = Math.floorMod(3L - client.table(name).layout().table().hashCode(), 4);
      client.table(name).write("w@" + home + ":1", OF_MANY_ROBOTS).join();
    }

    cluster.restore(backup);
    cluster.addColumn("t", "values", "battery");
    cluster.addColumn("t", "encoded", "battery");
  }

  /** Only with several buckets is a write of many keys coordinated. */
  private static int firstBuckets(String name) {
    return name.startsWith("used") ? 2 : 1;
  }

  @AfterAll
  static void stop() {
    cluster.closeWith(client);
  }

  @Test
  void noValueGoesToAnotherColumnThatHasTheSameNumbers() throws Exception {
    TableWriter writer = client.table("t.values");

    assertThatThrownBy(() -> writer.write("w:1", withSpeed).join())
        .hasRootCauseInstanceOf(FirthException.class)
        .hasMessageContaining("speed");

    assertThat(UsedIds.of(writer, "r", List.of("w:1"))).containsExactly(false);
    writer.write(List.of(Map.of("robot", "r", "battery", "full"))).join();
  }

  @Test
  void norOneThatWasGivenEncoded() {
    assertThatThrownBy(client.table("t.encoded").write(encoded)::join)
        .hasMessageContaining("after a restore");
  }

  @Test
  void rowsThatFitTheEarlierColumnsAreWritten() {
    TableWriter writer = client.table("t.ahead");

    assertAllNew(writer.write(ahead).join(), OF_MANY_ROBOTS.size());
    assertThat(writer.layout().columns()).doesNotContain("speed");
  }

  /** A write of many keys goes to its ID's home, which is a bucket that may no longer exist. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rowsOfManyKeysGoToTheEarlierBuckets(int home) {
    TableWriter writer = client.table("t.home" + home);

    assertAllNew(writer.write("w@" + home + ":1", OF_MANY_ROBOTS).join(), OF_MANY_ROBOTS.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatIsGoneIsReplaced(boolean afterALookup) {
    TableWriter writer = client.table(afterALookup ? "t.used1" : "t.used0");
    if (afterALookup) {
      writer.reloadLayout();
    }

    assertThatThrownBy(writer.write("w@1:1", LARGE)::join)
        .hasMessageContaining("It was written, but at offset 0");
    assertThat(writer.write("w@1:2", OF_MANY_ROBOTS).join().parts())
        .extracting(Answer.Ack::bucket)
        .containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void encodedRowsOfABucketThatIsGoneAreWrittenInOrder() {
    TableWriter writer = client.table("t.doubled");

    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 20).mapToObj(_ -> writer.write(inSecondBucket)).toList();

    assertThat(writes.stream().map(write -> write.join().parts().getFirst().offset()))
        .containsExactlyElementsOf(LongStream.range(0, 20).boxed().toList());
    assertThat(writer.layout().buckets()).isEqualTo(1);
  }

  @Test
  void soIsAWriteThatFirstAsksForRoom() {
    assertAllNew(client.table("t.large").write("w@1:1", LARGE).join(), LARGE.size());
  }

  private static void assertAllNew(WriteResult result, int rows) {
    assertThat(result.parts())
        .extracting(Answer.Ack::bucket, Answer.Ack::offset, Answer.Ack::rows, Answer.Ack::duplicate)
        .containsExactly(tuple(0, 0L, rows, false));
  }

  private static Rows withoutValues(Rows rows) {
    return Rows.encoded(rows.layout(), rows.parts());
  }
}
