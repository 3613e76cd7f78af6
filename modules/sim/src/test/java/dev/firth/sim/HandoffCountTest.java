package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.runtime.Json;
import dev.firth.sim.faults.Step;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoffCountTest {
  @Test
  void heirsThatRaceAfterARestartCountEachHandoffOnce() {
    Story story = new Story(1, 16);
    story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 6_000);
    long before = epochs(story);

    // The first heir is so slow to hand the buckets on that the others try too.
    story.faults.hold(request -> Step.of(request) == Step.CLAIM, 15_000);
    List.copyOf(story.rig.running()).forEach(host -> story.faults.crash(host, 1_000));
    story.world.run(40_000);

    long counted =
        story.rig.running().stream()
            .flatMap(host -> host.node().status().handoffs().stream())
            .mapToLong(NodeStatus.Handoff::buckets)
            .sum();
    assertThat(counted).isBetween(16L, epochs(story) - before);
  }

  /** Each change of owner adds one. */
  private static long epochs(Story story) {
    return IntStream.range(0, 16)
        .mapToObj(bucket -> story.rig.store().peek(BucketRecords.key(story.table.ref(), bucket)))
        .mapToLong(record -> Json.read(record, BucketRecord.class).epoch())
        .sum();
  }
}
