package dev.firth.server;

import static dev.firth.server.TestCluster.OF_MANY_ROBOTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.firth.client.FirthClient;
import dev.firth.client.Follower;
import dev.firth.client.TableWriter;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Followers read after a backup, which is then copied back and not marked. The backup has 40 rows
 * with the value 1. Those with 2 are lost, and those with 3 follow the restore.
 */
@Timeout(120)
final class RestoredFollowersTest {
  private static final int ROWS = OF_MANY_ROBOTS.size();
  private static final Map<String, String> POSITIONS = new HashMap<>();

  private static TestCluster cluster;
  private static FirthClient client;

  @BeforeAll
  static void restore() throws Exception {
    cluster = new TestCluster(1, null);
    try (FirthClient before = cluster.client(0, null)) {
      for (String table : List.of("t.plain", "t.doubled", "t.redoubled")) {
        cluster.createTable(table, 2);
        write(before, table, 1);
      }
      cluster.createTable("t.quiet", 2);
      write(before, "t.quiet", 1);
      Follower quiet = before.follow("t.quiet").fromEarliest();
      LongStream.range(0, ROWS).forEach(_ -> quiet.next());
      cluster.createTable("t.single", 1);
      write(before, "t.single", 1);
      Map<String, byte[]> backup = cluster.backup();
      cluster.set("t", "quiet", "firth.buckets", "4");
      while (!quiet.position().contains("\"3\":")) {
        assertThat(quiet.poll(Duration.ofMillis(100))).isEmpty();
      }
      POSITIONS.put("quiet", quiet.position());
      cluster.createTable("t.later", 1);
      write(before, "t.later", 2);
      for (String table : List.of("doubled", "redoubled")) {
        cluster.set("t", table, "firth.buckets", "4");
        write(before, "t." + table, 2);
        POSITIONS.put(table, after(2 * ROWS, before.follow("t." + table)));
      }
      POSITIONS.put("behind", after(10, before.follow("t.plain")));
      POSITIONS.put("level", after(ROWS, before.follow("t.plain")));
      write(before, "t.plain", 2);
      String past = before.follow("t.plain").fromLatest().position();
      POSITIONS.put("mixed", past.replaceFirst("\"1\":[0-9]+", "\"1\":0"));
      POSITIONS.put("later", after(1, before.follow("t.later")));
      cluster.restore(backup);
    }
    client = cluster.client(0, null);
    write(client, "t.plain", 3);
    write(client, "t.doubled", 3);
    write(client, "t.redoubled", 3);
  }

  @AfterAll
  static void stop() {
    cluster.closeWith(client);
  }

  @Test
  void oneThatTheBackupCoversGoesOn() {
    assertGets("t.plain", POSITIONS.get("behind"), ROWS - 10);
    assertGets("t.plain", POSITIONS.get("level"), 0);
  }

  @Test
  void oneThatIsPastItInOneBucketGoesBackOnlyThere() {
    TableWriter table = client.table("t.plain");
    long unread =
        OF_MANY_ROBOTS.stream()
            .filter(row -> table.layout().bucketOf(row.get("robot")) == 1)
            .count();

    assertGets("t.plain", advised("t.plain", POSITIONS.get("mixed")), unread);
  }

  @Test
  void bucketsOfAnUndoneDoublingAreLeftOut() {
    assertGets("t.doubled", advised("t.doubled", POSITIONS.get("doubled")), 0);
  }

  /** Its stamp is older than the backup, since none of its offsets has moved. */
  @Test
  void soAreThoseThatBroughtNoRow() {
    write(client, "t.quiet", 3);

    assertGets("t.quiet", advised("t.quiet", POSITIONS.get("quiet")), 0);
  }

  @Test
  void soAreTheyIfTheTableHasBeenDoubledAgain() throws Exception {
    cluster.set("t", "redoubled", "firth.buckets", "4");
    write(client, "t.redoubled", 1);

    assertGets("t.redoubled", advised("t.redoubled", POSITIONS.get("redoubled")), ROWS);
  }

  @Test
  void aReadOfTheOnlyBucketIsJudgedByItsOffset() throws Exception {
    String path = "/api/tables/t.single/buckets/0/rows?stamp=" + undoneStamp() + "&offset=";

    assertThat(cluster.send(0, "GET", path + ROWS, "").status()).isEqualTo(200);
    assertThat(cluster.send(0, "GET", path + (ROWS + 1), "").code()).isEqualTo("conflict");
  }

  /** The new stamp would also vouch for another bucket's offset, which may be past the backup. */
  @Test
  void aReadOfSomeBucketsGetsANewStampOnlyIfItIsAWholePosition() throws Exception {
    String one = "/api/tables/t.plain/buckets/0/rows?offset=1&stamp=" + undoneStamp();

    assertThat(cluster.send(0, "GET", one, "").code()).isEqualTo("conflict");
    assertThat(post("'offsets': {'0': 1}")).isEqualTo(409);
    assertThat(post("'offsets': {'0': 1, '1': 1}")).isEqualTo(200);
    assertThat(post("'offsets': {'0': 1}, 'buckets': 2")).isEqualTo(200);
    assertThat(post("'offsets': {'0': 40}, 'buckets': 2")).isEqualTo(409);
  }

  @Test
  void aStampWithoutAnEpochIsRefusedWithAdviceThatSkipsNothing() {
    String old = POSITIONS.get("mixed").replaceFirst("(\"stamp\":\"\\w+-[0-9]+)-0", "$1");

    assertThatThrownBy(client.follow("t.plain").fromPosition(old)::next)
        .hasMessageContaining("the oldest row that you had not handled");
  }

  @Test
  void soIsOneOfATableThatTheBackupLacks() {
    cluster.createTable("t.later", 1);

    assertThatThrownBy(client.follow("t.later").fromPosition(POSITIONS.get("later"))::next)
        .hasMessageContainingAll("gone back", "'earliest'");
  }

  private static String undoneStamp() {
    return POSITIONS.get("mixed").replaceFirst(".*\"stamp\":\"([^\"]+)\".*", "$1");
  }

  private static int post(String fields) throws Exception {
    String body = "{'stamp': '%s', %s}".formatted(undoneStamp(), fields).replace('\'', '"');
    return cluster.send(0, "POST", "/api/tables/t.plain/rows", body).status();
  }

  private static void write(FirthClient through, String name, long value) {
    TableWriter table = through.table(name);
    var rows =
        OF_MANY_ROBOTS.stream().map(row -> Map.of("robot", row.get("robot"), "value", value));
    table.awaitVisible(table.write(rows.toList()).join(), Duration.ofSeconds(60));
  }

  private static String after(int rows, Follower.Builder start) {
    Follower follower = start.fromEarliest();
    LongStream.range(0, rows).forEach(_ -> follower.next());
    return follower.position();
  }

  private static String advised(String table, String position) {
    FirthException refusal =
        catchThrowableOfType(
            FirthException.class, client.follow(table).fromPosition(position)::next);
    assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
    return refusal.getMessage().substring(refusal.getMessage().indexOf('{'));
  }

  /** It gets all rows with the value 3, and exactly so many others. */
  private static void assertGets(String table, String position, long others) {
    Follower follower = client.follow(table).fromPosition(position);
    List<Long> values =
        Stream.generate(follower::next)
            .limit(others + ROWS)
            .map(row -> row.values().path("value").asLong())
            .toList();

    assertThat(values).filteredOn(value -> value == 3).hasSize(ROWS);
    assertThat(follower.poll(Duration.ZERO)).isEmpty();
  }
}
