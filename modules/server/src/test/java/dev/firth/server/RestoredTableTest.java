package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client stays open while a restore undoes changes that it has seen, each to a table. */
@Timeout(120)
final class RestoredTableTest {
  private static final List<Map<String, Object>> WITH_SPEED =
      List.of(Map.of("robot", "r", "speed", "fast"));
  private static final List<Map<String, Object>> OF_MANY_ROBOTS =
      IntStream.range(0, 40).mapToObj(n -> Map.<String, Object>of("robot", "r" + n)).toList();

  private static TestCluster cluster;
  private static FirthClient client;
  private static Rows encoded;

  @BeforeAll
  static void restore() throws Exception {
    cluster = new TestCluster(1, null);
    List<String> widened = List.of("values", "encoded", "ahead");
    List<String> all = List.of("values", "encoded", "ahead", "doubled");
    all.forEach(name -> cluster.createTable("t." + name, 1));
    Map<String, byte[]> backup = cluster.backup();
    for (String name : widened) {
      cluster.addColumn("t", name, "speed");
    }
    cluster.sendAsNode(
        "POST",
        "/iceberg/v1/namespaces/t/tables/doubled",
        """
        {"requirements": [],
         "updates": [{"action": "set-properties", "updates": {"firth.buckets": "2"}}]}""");
    client = cluster.client(0, null);
    all.forEach(name -> client.table("t." + name));
    Rows rows = client.table("t.encoded").encode(WITH_SPEED);
    encoded = Rows.encoded(rows.layout(), rows.parts());

    cluster.restore(backup);
    cluster.addColumn("t", "values", "battery");
    cluster.addColumn("t", "encoded", "battery");
  }

  @AfterAll
  static void stop() {
    try {
      client.close();
    } catch (FirthException _) {
      // The tests have looked at the writes that failed.
    }
    cluster.close();
  }

  @Test
  void noValueGoesToAnotherColumnThatHasTheSameNumbers() throws Exception {
    TableWriter writer = client.table("t.values");

    assertThatThrownBy(() -> writer.write("w:1", WITH_SPEED).join())
        .hasRootCauseInstanceOf(FirthException.class);

    assertThat(writer.written("r", List.of("w:1"))).containsExactly(false);
    await(() -> writer.layout().columns().contains("battery"));
    writer.write(List.of(Map.of("robot", "r", "battery", "full"))).join();
  }

  @Test
  void norOneThatWasGivenEncoded() {
    assertThatThrownBy(client.table("t.encoded").write(encoded)::join)
        .hasMessageContaining("after a restore");
  }

  @Test
  @ExpectedToFail(
      value = "Java clients up to 0.2.0 name a schema only by its ID, which was given out again",
      withExceptions = AssertionError.class)
  void norOneInAShareWithoutAChecksum() throws Exception {
    Rows.Part part = encoded.parts().getFirst();
    Share share =
        new Share(
            encoded.layout().table(),
            part.bucket(),
            "old:1",
            Place.ALONE,
            encoded.layout().schemaId(),
            part.rowCount(),
            part.bytes());

    assertThat(BareShares.send(cluster, share)).isInstanceOf(Answer.Refusal.class);
  }

  @Test
  void aWriterGoesBackToTheEarlierColumns() throws Exception {
    TableWriter writer = client.table("t.ahead");
    Rows rows = writer.encode(OF_MANY_ROBOTS);

    assertThatThrownBy(writer.write(rows)::join).hasMessageContaining("after a restore");

    await(() -> !writer.layout().columns().contains("speed"));
    writer.write(OF_MANY_ROBOTS).join();
  }

  @Test
  void aNewWriterHasTheEarlierBuckets() throws Exception {
    assertThatThrownBy(client.table("t.doubled").write(OF_MANY_ROBOTS)::join)
        .hasRootCauseInstanceOf(FirthException.class);

    await(() -> client.table("t.doubled").layout().buckets() == 1);
    assertThat(client.table("t.doubled").write(OF_MANY_ROBOTS).join().duplicateRows()).isZero();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}
