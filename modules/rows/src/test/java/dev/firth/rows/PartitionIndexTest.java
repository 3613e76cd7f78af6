package dev.firth.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.PartitionIndex.Part;
import dev.firth.rows.Partitioner.Partition;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PartitionIndexTest {
  private static final int PARTITIONS = 300;
  private static final int ROWS = 10 * PARTITIONS;

  @Test
  void partitionsThatShareAHashAreToldApartInTwoWalks() {
    PartitionIndex index = new PartitionIndex();
    for (int row = 0; row < ROWS; row++) {
      index.add(partitionOf(row), row / 1_000, 8 * row, row, 1);
    }
    AtomicInteger looks = new AtomicInteger();

    List<Part> parts =
        index
            .group(0)
            .split(
                run -> {
                  looks.incrementAndGet();
                  return partitionOf(run.firstRow());
                });

    assertThat(looks).hasValueLessThanOrEqualTo(2 * ROWS);
    assertThat(parts).hasSize(PARTITIONS);
    for (Part part : parts) {
      assertThat(part.runs().rowCount()).isEqualTo(10);
      assertThat(part.runs())
          .hasSize(10)
          .allMatch(run -> partitionOf(run.firstRow()).equals(part.partition()))
          .allMatch(run -> run.share() == run.firstRow() / 1_000)
          .allMatch(run -> run.start() == 8 * run.firstRow());
    }
  }

  /** A long whose halves are equal has the hash 0. */
  private static Partition partitionOf(int row) {
    return new Partition(List.of((row % PARTITIONS) * ((1L << 32) + 1)));
  }
}
