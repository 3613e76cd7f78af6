package dev.firth.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.Spellings;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Gate;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class MapOrderTest {
  private static final Types.MapType INNER =
      Types.MapType.ofRequired(5, 6, Types.IntegerType.get(), Types.StringType.get());
  private static final Schema SCHEMA =
      new Schema(
          0,
          required(1, "key", Types.IntegerType.get()),
          optional(2, "m", Types.MapType.ofOptional(3, 4, Types.StringType.get(), INNER)),
          optional(7, "after", Types.LongType.get()));
  private static final StreamLayout LAYOUT =
      new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, 1);
  private static final RowSchema ROWS = RowSchema.of(LAYOUT, 0);

  private final Share unsorted = share("{'b': {'7': 'x', '-1': 'yy'}, 'c': {}, 'ab': null}");
  private final Share sorted = unsorted.with(new Spellings(ROWS).withSortedMaps(unsorted.rows()));

  @Test
  void sortingKeepsEachKeysValue() {
    assertThat(sorted).isEqualTo(share("{'ab': null, 'b': {'-1': 'yy', '7': 'x'}, 'c': {}}"));
  }

  @Test
  void mapsOfEverySizeAreSorted() {
    Random random = new Random(1);
    for (int size = 0; size < 70; size++) {
      List<Integer> keys = new ArrayList<>(IntStream.range(0, size).boxed().toList());
      Share expected = share(keys);
      Collections.shuffle(keys, random);

      assertThat(new Spellings(ROWS).withSortedMaps(share(keys).rows())).isEqualTo(expected.rows());
    }
  }

  @Test
  void aSortTakesAFewTimesItsSharesBytes() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ByteBuffer rows = share(descending(100_000)).rows();
    Spellings spellings = new Spellings(ROWS);
    spellings.withSortedMaps(unsorted.rows());

    long before = threads.getCurrentThreadAllocatedBytes();
    spellings.withSortedMaps(rows);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(5L * rows.remaining());
  }

  @Test
  void largeSharesOfAllTablesAreSortedInTurn() {
    ManualLoop loop = new ManualLoop(1);
    Gate sorts = MapOrder.newGate();
    Share large = share(descending(500_000));
    CompletableFuture<Share> first = new MapOrder(sorts).sorted(large, LAYOUT, loop);
    CompletableFuture<Share> second = new MapOrder(sorts).sorted(large, LAYOUT, loop);

    // The loop runs its tasks in order, so this one follows every sort that has been started.
    assertThat(loop.await(loop.compute(() -> List.of(first.isDone(), second.isDone()))))
        .containsExactly(true, false);
    assertThat(loop.await(second)).isEqualTo(first.join());
  }

  private static List<Integer> descending(int count) {
    return IntStream.range(0, count).boxed().toList().reversed();
  }

  private static Share share(List<Integer> keys) {
    return share(
        keys.stream()
            .map(key -> "'" + key + "': '" + key % 97 + "'")
            .collect(Collectors.joining(",", "{'a': {", "}}")));
  }

  private static Share share(String map) {
    String rows = ("{'key': 1, 'm': " + map + ", 'after': 9}\n").repeat(2).replace('\'', '"');
    return new Share(
        new TableRef(new UUID(1, 2), new TableName("a", "b")),
        0,
        "w:1",
        Place.ALONE,
        0,
        2,
        JsonRows.parse(ROWS, rows.getBytes(UTF_8), true).getFirst().bytes());
  }
}
