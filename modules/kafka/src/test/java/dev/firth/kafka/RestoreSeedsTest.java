package dev.firth.kafka;

import static dev.firth.kafka.StoryReader.TABLE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.firth.client.FirthClient;
import dev.firth.client.SpooledWriter;
import dev.firth.store.MemoryStore;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A seed draws a story of backups, restores, standby copies, hung nodes, doublings and tables that
 * are made again. Readers of each kind fall behind at random, and none may miss a row of the table
 * that remains. A spool must report each restore that loses a write of its own.
 *
 * <p>The nodes and clients are real, so a seed fixes the story but not its timing. To run other
 * seeds, give {@code -Dfirth.restore.seeds=FIRST-LAST}.
 */
@Tag("slow")
@Timeout(600)
class RestoreSeedsTest {
  private static final int STEPS = 10;
  private static final String PATH = "/iceberg/v1/namespaces/test/tables/story";
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** No real restore follows another sooner. */
  private static final long BETWEEN_RESTORES_MS = 2_000;

  /** What the store should hold: the table's rows, and the spool's in any table of the name. */
  private record Past(int buckets, Set<Integer> rows, Set<Integer> spooled) {
    Past copy() {
      return new Past(buckets, new HashSet<>(rows), new HashSet<>(spooled));
    }
  }

  private record Backup(MemoryStore objects, MemoryStore standby, boolean drained, Past past) {}

  private final List<String> story = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private final List<StoryReader> readers = new ArrayList<>();
  private Past now = new Past(1, new HashSet<>(), new HashSet<>());
  private Random random;
  private KafkaCluster cluster;
  private SpooledWriter spool;
  private int nextValue;
  private boolean spoolHasLost;

  static IntStream seeds() {
    String[] range = System.getProperty("firth.restore.seeds", "1-3").split("-", 2);
    return IntStream.rangeClosed(Integer.parseInt(range[0]), Integer.parseInt(range[1]));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noReaderSkipsARowAndNoSpoolHidesALoss(int seed, @TempDir Path folder) throws Exception {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (KafkaCluster nodes = new KafkaCluster(1);
        FirthClient client = nodes.connect(null);
        SpooledWriter writer = client.spooledWriter(TABLE, folder)) {
      cluster = nodes;
      spool = writer;
      create();
      readers.add(new StoryReader.BareOffsets(cluster));
      readers.add(new StoryReader.Running(cluster));
      readers.add(new StoryReader.Member(cluster, seed % 2 == 0 ? "classic" : "consumer"));
      readers.add(new StoryReader.Following(client));
      try {
        for (int step = 0; step < STEPS; step++) {
          write();
          readers.forEach(reader -> read(reader, random.nextInt(3) * 4 * random.nextInt(6)));
          change();
        }
        writeAndReadAll(1);
        undoWhatAllHaveRead();
      } finally {
        System.out.println("Seed " + seed + ": " + story);
        readers.forEach(StoryReader::close);
      }
    }
  }

  /** A drawn story may drop every row that a reader has skipped, so each also gets this ending. */
  private void undoWhatAllHaveRead() throws Exception {
    backUp();
    writeAndReadAll(1);
    restore(backups.size() - 1);
    writeAndReadAll(4);
  }

  private void writeAndReadAll(int writes) throws Exception {
    for (int i = 0; i < writes; i++) {
      write();
    }
    readers.forEach(reader -> read(reader, Integer.MAX_VALUE));
  }

  private void change() throws Exception {
    int draw = random.nextInt(10);
    if (backups.isEmpty() || draw < 2) {
      backUp();
    } else if (draw < 4 && now.buckets() < 8) {
      story.add("double");
      now = new Past(2 * now.buckets(), now.rows(), now.spooled());
      String update = "{'action': 'set-properties', 'updates': {'firth.buckets': '%d'}}";
      String commit = "{'requirements': [], 'updates': [%s]}".formatted(update);
      cluster.send("POST", PATH, commit.formatted(now.buckets()).replace('\'', '"'));
    } else if (draw < 6) {
      story.add("make again");
      cluster.send("DELETE", PATH, "");
      now.rows().clear();
      create();
      readers.forEach(StoryReader::tableRemade);
    } else {
      restore(random.nextInt(backups.size()));
    }
  }

  private void create() {
    String buckets = Integer.toString(now.buckets());
    cluster.createTable(TABLE, "n int", Map.of("firth.bucket-key", "n", "firth.buckets", buckets));
  }

  private void backUp() throws Exception {
    boolean drained = random.nextInt(4) > 0;
    story.add((drained ? "backup " : "snapshot ") + backups.size());
    MemoryStore stopped = drained ? cluster.stop() : null;
    MemoryStore objects = cluster.backUp();
    backups.add(new Backup(objects, KafkaCluster.copyOf(objects), drained, now.copy()));
    if (stopped != null) {
      cluster.startOn(stopped);
    }
  }

  private void restore(int number) throws Exception {
    Backup backup = backups.get(number);
    Thread.sleep(BETWEEN_RESTORES_MS);
    int way = random.nextInt(4);
    if (way == 0 && backup.drained()) {
      story.add("restore " + number + " under a hung node");
      MemoryStore store = cluster.restoreUnderHungNode(backup.objects());
      assertThatThrownBy(cluster.server(0).left()::get).hasMessageContaining("has been restored");
      cluster.startOn(store);
    } else if (way == 1) {
      story.add("start on the standby of " + number);
      cluster.startOn(backup.standby());
      MemoryStore next = KafkaCluster.copyOf(backup.objects());
      backups.set(number, new Backup(backup.objects(), next, backup.drained(), backup.past()));
    } else if (way == 2 && backup.drained()) {
      story.add("restore and mark " + number);
      cluster.restore(KafkaCluster.copyOf(backup.objects()));
    } else {
      story.add("restore " + number);
      cluster.startOn(KafkaCluster.copyOf(backup.objects()));
    }
    spoolHasLost = !backup.past().spooled().containsAll(now.spooled());
    now = backup.past().copy();
    readers.forEach(StoryReader::restored);
  }

  /** Other rows come first, so that they refill the offsets which a restore has freed. */
  private void write() throws Exception {
    List<Integer> values =
        IntStream.range(0, 1 + random.nextInt(12)).mapToObj(_ -> nextValue++).toList();
    cluster.write(TABLE, values.stream().map("{\"n\": %d}"::formatted).collect(joining("\n")));
    now.rows().addAll(values);

    int value = nextValue++;
    spool.write(List.of(Map.of("n", value)));
    FirthException failure =
        catchThrowableOfType(FirthException.class, () -> spool.flush(PATIENCE));
    assertThat(failure == null ? null : failure.code())
        .as("%s after %s", failure, story)
        .isEqualTo(spoolHasLost ? ErrorCode.CONFLICT : null);
    spoolHasLost = false;
    now.rows().add(value);
    now.spooled().add(value);
  }

  /** Reads until it has had so many rows that are new to it, or all of the table's. */
  private void read(StoryReader reader, int most) {
    int before = reader.seen.size();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (reader.seen.size() - before < most && !reader.seen.containsAll(now.rows())) {
      if (System.nanoTime() > deadline) {
        assertThat(reader.seen).as("%s after %s", reader, story).containsAll(now.rows());
      }
      reader.poll(now.buckets());
    }
    if (reader.seen.size() > before) {
      reader.pause();
    }
  }
}
