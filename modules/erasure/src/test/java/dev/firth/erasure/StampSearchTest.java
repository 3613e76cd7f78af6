package dev.firth.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rowformat.LoggedRows;
import dev.firth.tables.BucketPage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each flush has one row, so the files' bounds lead to the very record that Kafka would give. */
class StampSearchTest {
  private static final long GRACE_MS = 600_000;
  private static final long HOUR_MS = 3_600_000;

  private final OneNode node = new OneNode(GRACE_MS);
  private final Random random = new Random(1);
  private final Engine engine =
      new Engine(
          node, "firth.buckets", "2", "firth.bucketing", "producer", "firth.recent-snapshots", "6");
  private final long startMs = node.loop.wallMs();

  /** By bucket and offset. Robot 2 is in bucket 0, and robot 3 is in bucket 1. */
  private final List<List<Long>> stamps = List.of(new ArrayList<>(), new ArrayList<>());

  @Test
  void findsTheFirstRecordAtATimeAmongTimestampsInNoOrder() {
    for (int step = 0; step < 150; step++) {
      write(random.nextInt(2), startMs + (step - 100 + random.nextInt(30)) * HOUR_MS);
      node.loop.advance(random.nextInt(10) == 0 ? HOUR_MS / 3 : 5_000);
    }
    assertThat(engine.table().snapshots())
        .anyMatch(s -> "joined".equals(s.summary().get("firth.synthetic")));

    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    for (int hour = -105; hour < 85; hour++) {
      long timeMs = startMs + hour * HOUR_MS;
      int bucket = random.nextInt(2);
      List<Long> log = stamps.get(bucket);
      int from = hour % 2 == 0 ? 0 : random.nextInt(log.size());
      assertThat(follower.skipStampedBefore(bucket, from, timeMs))
          .isEqualTo(
              IntStream.range(from, log.size())
                  .filter(at -> log.get(at) >= timeMs)
                  .findFirst()
                  .orElse(log.size()));
    }
  }

  @Test
  void aRowWithoutATimestampCountsByWhenItWasWritten() {
    write(0, startMs - HOUR_MS);
    node.write("a", "{'robot': 2}");
    node.loop.advance(5_000);
    long betweenMs = node.loop.wallMs();
    write(0, startMs - HOUR_MS);
    node.write("a", "{'robot': 2}");

    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    assertThat(follower.skipStampedBefore(0, 0, startMs)).isEqualTo(1);
    assertThat(follower.skipStampedBefore(0, 0, betweenMs)).isEqualTo(3);
  }

  @Test
  void rowsBehindAnErasureAreSkippedOnlyIfAllAreEarlier() {
    write(0, startMs - HOUR_MS);
    write(0, startMs + 5 * HOUR_MS);
    write(1, startMs);
    ErasureTest.call(node, "PUT", "one", "{'where': ['robot=3']}");
    ErasureTest.awaitState(node, "one", "erased");
    write(0, startMs + 9 * HOUR_MS);

    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    assertThat(follower.skipStampedBefore(0, 0, startMs + 5 * HOUR_MS)).isBetween(0L, 1L);
    assertThat(follower.skipStampedBefore(0, 0, startMs + 6 * HOUR_MS)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsKeepTheirTimesThroughCompactionsAndErasures(boolean compact) {
    for (int row = 0; row < 150; row++) {
      node.write("a", "{'robot': %d, 'n': %d}".formatted(2 + row % 2, row % 7));
      node.loop.advance(compact && row % 25 == 24 ? HOUR_MS : 200);
    }
    NavigableMap<Long, Long> before = loggedMs(node);
    assertThat(Set.copyOf(before.values())).hasSize(75);

    for (int n = 3; n <= 4; n++) {
      ErasureTest.call(node, "PUT", "n" + n, "{'where': ['n=%d']}".formatted(n));
      ErasureTest.awaitState(node, "n" + n, "erased");
      int erased = n;
      before.keySet().removeIf(offset -> 2 * offset % 7 == erased);
      assertThat(loggedMs(node)).isEqualTo(before);
    }
    // A search must not have to read from the erasure's last mark on.
    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    before.forEach(
        (offset, ms) -> assertThat(follower.skipStampedBefore(0, 0, ms)).isEqualTo(offset));
  }

  /** Such a row's time is the end of its file's second, which can be later than its version's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheRowsOfAnEarlierReleaseAtTheirTimes(boolean producers) {
    OneNode old = producers ? node : new OneNode(GRACE_MS);
    if (!producers) {
      var _ = new Engine(old, "firth.buckets", "2");
    }
    for (int row = 0; row < 20; row++) {
      old.storesTimes = row >= 12;
      old.write("a", "{'robot': 2, 'n': %d}".formatted(row % 7));
      old.loop.advance(2_100);
    }
    assertNoRowIsSkipped(old);

    ErasureTest.call(old, "PUT", "one", "{'where': ['n=3']}");
    ErasureTest.awaitState(old, "one", "erased");
    assertNoRowIsSkipped(old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRowsOfAnEarlierReleaseKeepTheirTimesThroughErasures(boolean compact) {
    for (int row = 0; row < 150; row++) {
      node.storesTimes = row >= 130;
      node.write("a", "{'robot': %d, 'n': %d}".formatted(2 + row % 2, row % 7));
      node.loop.advance(compact && row % 25 == 24 ? HOUR_MS : 2_000);
    }
    NavigableMap<Long, Long> before = loggedMs(node);

    for (int n = 3; n <= 4; n++) {
      ErasureTest.call(node, "PUT", "n" + n, "{'where': ['n=%d']}".formatted(n));
      ErasureTest.awaitState(node, "n" + n, "erased");
      node.loop.advance(3 * GRACE_MS);
      int erased = n;
      before.keySet().removeIf(offset -> 2 * offset % 7 == erased);
      assertThat(loggedMs(node)).isEqualTo(before);
    }
    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    before.forEach(
        (offset, ms) -> assertThat(follower.skipStampedBefore(0, 0, ms)).isEqualTo(offset));
  }

  private static void assertNoRowIsSkipped(OneNode node) {
    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    assertThat(loggedMs(node))
        .hasSizeGreaterThan(15)
        .allSatisfy(
            (offset, ms) ->
                assertThat(follower.skipStampedBefore(0, 0, ms)).isLessThanOrEqualTo(offset));
  }

  /** Of bucket 0, by offset. */
  private static NavigableMap<Long, Long> loggedMs(OneNode node) {
    Follower follower = new Follower(node, 16 << 20, GRACE_MS);
    NavigableMap<Long, Long> times = new TreeMap<>();
    for (long next = 0; next < node.table().committed(0); ) {
      BucketPage page = follower.page(0, next, 200);
      for (LoggedRows run : page.rows()) {
        LongStream.range(run.offset(), run.endOffset())
            .forEach(offset -> times.put(offset, run.loggedMs()));
      }
      next = page.next();
    }
    return times;
  }

  private void write(int bucket, long stampMs) {
    node.write(
        "a",
        "{'robot': %d, '_timestamp': '%s'}".formatted(2 + bucket, Instant.ofEpochMilli(stampMs)));
    stamps.get(bucket).add(stampMs);
  }
}
