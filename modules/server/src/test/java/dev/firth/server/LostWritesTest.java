package dev.firth.server;

import static dev.firth.server.TestCluster.OF_MANY_ROBOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.FirthClient;
import dev.firth.client.TableWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A client stays open across a restore, which it cannot tell from its offsets. Nor can the nodes
 * tell, as with a snapshot of disks.
 */
@Timeout(120)
final class LostWritesTest {

  private static TestCluster cluster;
  private static FirthClient client;

  @BeforeAll
  static void restore() throws Exception {
    cluster = new TestCluster(1, null);
    client = cluster.client(0, null);
    List<String> losing = List.of("t.refilled", "t.elsewhere", "t.repeated", "t.replaced");
    for (String name : losing) {
      cluster.createTable(name, 2);
      client.table(name).write("kept:1", rowIn(name, 0)).join();
    }
    cluster.createTable("t.kept", 2);
    client.table("t.kept").write("kept:1", rowIn("t.kept", 1)).join();
    cluster.set("t", "kept", "firth.buckets", "4");
    client.table("t.kept").write("kept:1", rowIn("t.kept", 1)).join();
    cluster.createTable("t.back", 2);
    client.table("t.back").write("kept:1", rowIn("t.back", 0)).join();
    Map<String, byte[]> backup = cluster.backup();
    client.catalog().dropTable("t.back");
    cluster.createTable("t.back", 2);
    client.table("t.back").write("lost:1", rowIn("t.back", 0)).join();
    losing.forEach(name -> client.table(name).write("lost:1", rowIn(name, 0)).join());
    client.table("t.repeated").write("kept:1", rowIn("t.repeated", 0)).join();
    cluster.createTable("t.removed", 2);
    client.table("t.removed").write("lost:1", rowIn("t.removed", 0)).join();

    backup.keySet().removeIf(key -> key.startsWith("starts/"));
    cluster.restore(backup);

    try (FirthClient other = cluster.client(0, null)) {
      other.table("t.refilled").write(OF_MANY_ROBOTS).join();
      other.table("t.repeated").write(OF_MANY_ROBOTS).join();
      other.catalog().dropTable("t.replaced");
    }
    cluster.createTable("t.replaced", 2);
    cluster.createTable("t.removed", 2);
  }

  @AfterAll
  static void stop() {
    cluster.closeWith(client);
  }

  @Test
  void theLossIsReportedThoughOthersHaveRefilledTheOffsets() {
    assertReportedOnce("t.refilled", "next:1", 0);
  }

  @Test
  void orTheWriterGoesOnInAnotherBucket() {
    assertReportedOnce("t.elsewhere", "next:1", 1);
  }

  @Test
  void orItHasRepeatedAKeptWriteAndNowRepeatsTheLostOne() {
    assertReportedOnce("t.repeated", "lost:1", 0);
  }

  @Test
  void orTheRestoreHasRemovedTheTable() {
    // Whichever client of a group meets the new table first, the others are not told.
    assertThatThrownBy(client.table("t.removed")::reloadLayout).hasMessageContaining("dropped");

    assertReportedOnce("t.removed", "next:1", 0);
  }

  @Test
  void orHasBroughtAnEarlierTableBackInItsPlace() {
    assertThatThrownBy(client.table("t.back")::reloadLayout).hasMessageContaining("dropped");

    assertReportedOnce("t.back", "next:1", 0);
  }

  @Test
  void noneIsReportedForWritesThatTheBackupHas() {
    assertThat(client.table("t.kept").write(OF_MANY_ROBOTS).join().duplicateRows()).isZero();
  }

  @Test
  void norForATableThatWasDropped() {
    assertThatThrownBy(client.table("t.replaced").write(OF_MANY_ROBOTS)::join)
        .hasMessageNotContaining("older copy");
    client.table("t.replaced").write(OF_MANY_ROBOTS).join();
  }

  private static void assertReportedOnce(String table, String id, int bucket) {
    TableWriter writer = client.table(table);

    assertThatThrownBy(writer.write(id, rowIn(table, bucket))::join)
        .hasMessageContainingAll("acknowledged write lost:1", "older copy");

    assertThat(writer.write(id, rowIn(table, bucket)).join().duplicateRows()).isOne();
    writer.write(OF_MANY_ROBOTS).join();
  }

  /** A row that is in this bucket of two. */
  private static List<Map<String, Object>> rowIn(String table, int bucket) {
    return OF_MANY_ROBOTS.stream()
        .filter(row -> client.table(table).layout().bucketOf(row.get("robot")) % 2 == bucket)
        .limit(1)
        .toList();
  }
}
