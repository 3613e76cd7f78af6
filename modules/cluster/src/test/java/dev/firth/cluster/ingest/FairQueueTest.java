package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>();

  @Test
  void aMemberThatLeavesUnservedGetsItsPlaceBack() {
    List.of("first", "second").forEach(queue::add);

    queue.remove("first");
    queue.add("first");

    assertThat(queue.first(_ -> true)).isEqualTo("first");
  }

  @Test
  void aMemberThatHasBeenServedGoesLast() {
    List.of("first", "second").forEach(queue::add);

    queue.remove("first");
    queue.charge("first", 0);
    queue.add("first");

    assertThat(queue.first(_ -> true)).isEqualTo("second");
  }
}
