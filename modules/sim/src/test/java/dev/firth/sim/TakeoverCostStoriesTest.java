package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.membership.NodeRecord;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A takeover that is slow adds no requests to a store that may be slow already. */
class TakeoverCostStoriesTest {
  @Stories
  void aNodeThatWaitsForABucketReadsItsRecordOnceASecond(long seed) {
    Story story = new Story(seed, 1);
    story.until(story.write(story.stream(0))::visible);
    Host dead = story.owner(0);
    Host asked = story.rig.running().stream().filter(h -> h != dead).findFirst().orElseThrow();
    story.faults.hold(request -> Step.of(request) == Step.SEAL, 5_500);
    story.faults.crash(dead, FOREVER);
    Write waiting = story.send(story.stream(0).via(asked.name()));
    story.world.run(1_000);

    List<Request> reads = record(story, Story.at(asked, Step.READ_BUCKET));
    story.world.run(4_000);

    assertThat(reads).hasSizeBetween(1, 4);
    story.until(waiting::visible);
    story.end();
  }

  @Stories
  void heirsWaitForALateOutcomeWithoutReadingTheLogAgain(long seed) {
    Story story = new Story(seed, 16);
    List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
    story.writeFor(streams, 1_000);
    Write whole = WholeWrite.send(streams, "whole").getFirst();
    story.until(whole::acknowledged);
    String coordinator = NodeRecord.key(story.incarnation(0));
    int bucket =
        IntStream.range(0, 16).filter(b -> story.owner(b) != story.owner(0)).min().orElseThrow();
    Host dead = story.owner(bucket);
    String id = story.incarnation(bucket);
    story.faults.hold(
        request -> Step.of(request) == Step.READ_NODE && request.key().equals(coordinator), 7_000);
    story.faults.crash(dead, FOREVER);
    story.world.run(2_500);

    List<Request> reads =
        record(story, request -> Step.of(request) == Step.READ_LOG && request.key().contains(id));
    story.world.run(4_000);

    assertThat(story.owner(bucket)).isSameAs(dead);
    assertThat(reads).isEmpty();
    story.until(whole::visible);
    story.end();
  }

  @Stories
  void noBucketIsGivenToANodeThatHasFailedToo(long seed) {
    Story story = new Story(seed, 32);
    IntStream.range(3, 6).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    story.world.run(3_000);
    story.writeFor(IntStream.range(0, 32).mapToObj(story::stream).toList(), 1_000);
    Host killed = story.owner(0);
    Host paused = story.owner(1);
    List<Integer> buckets =
        IntStream.range(0, 32).filter(bucket -> story.owner(bucket) == killed).boxed().toList();

    story.rig.store().setLatency(50, 80);
    story.faults.pause(paused, FOREVER);
    story.faults.crash(killed, FOREVER);
    story.until(() -> buckets.stream().noneMatch(bucket -> story.owner(bucket) == killed));

    assertThat(buckets).hasSizeGreaterThan(4).noneMatch(bucket -> story.owner(bucket) == paused);
    story.end();
  }

  @Stories
  void anHeirThatNoPeerHasReachedGivesItselfNoBucket(long seed) {
    Story story = new Story(seed, 32);
    story.writeFor(IntStream.range(0, 32).mapToObj(story::stream).toList(), 1_000);
    Host killed = story.owner(0);
    for (Host other : story.rig.running()) {
      story.faults.cut(other.name(), "node-3", FOREVER);
      story.faults.cut("node-3", other.name(), FOREVER);
    }
    Host unreached = story.rig.start("node-3");
    story.until(unreached::started);
    story.faults.hold(r -> r.from() != unreached && Step.of(r) == Step.CLAIM, FOREVER);

    story.faults.crash(killed, FOREVER);
    story.until(() -> IntStream.range(0, 32).allMatch(bucket -> story.owner(bucket) != killed));

    assertThat(IntStream.range(0, 32).mapToObj(story::owner)).doesNotContain(unreached);
    story.end();
  }

  @Stories
  void aNewCoordinatorReadsNoRecordOfABucketThatItsCellHolds(long seed) {
    Story story = new Story(seed, 64);
    List<Stream> streams = IntStream.range(0, 64).mapToObj(story::stream).toList();
    story.writeFor(streams, 500);
    story.world.run(5_000);

    List<Request> reads = record(story, Story.at(story.owner(0), Step.READ_BUCKET));
    story.until(WholeWrite.send(streams, "whole").getFirst()::acknowledged);

    assertThat(reads).hasSizeLessThan(3);
    story.end();
  }

  private static List<Request> record(Story story, Predicate<Request> wanted) {
    List<Request> seen = new ArrayList<>();
    var _ =
        story
            .rig
            .store()
            .intercept(
                exchange -> {
                  if (wanted.test(exchange.request())) {
                    seen.add(exchange.request());
                  }
                  return false;
                });
    return seen;
  }
}
