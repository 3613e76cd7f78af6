package dev.firth.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.TableName;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionCheckTest {
  /** The node knows of one bucket, and the store of two. */
  @Test
  void absentPartitionsShareTwoLookupsAndOneRefusal() {
    AtomicInteger lookups = new AtomicInteger();
    var check =
        new PartitionCheck(
            TableName.parse("a.b"),
            () -> completedFuture(lookups.incrementAndGet()),
            () -> completedFuture(lookups.incrementAndGet()));
    assertThat(check.require(0)).isCompleted();
    assertThat(lookups).hasValue(1);
    assertThat(check.require(1)).isCompleted();

    assertThat(
            IntStream.range(2, 2_000)
                .mapToObj(n -> check.require(n).handle((_, error) -> error).join())
                .distinct())
        .singleElement()
        .asString()
        .contains("Its last is 1");
    assertThat(lookups).hasValue(2);
  }
}
