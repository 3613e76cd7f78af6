package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.wire.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients take a duplicate that has no offset for one that readers see. */
final class OldRepeatsStoriesTest {
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void aWriteWhoseOffsetIsForgottenIsADuplicateOnlyOnceItIsVisible(int buckets, boolean killed) {
    Story story = new Story(1, buckets, new Rig.Budgets(64 << 20, /* for IDs */ 64, 0));
    List<Stream> streams = IntStream.range(0, buckets).mapToObj(story::stream).toList();
    story.until(WholeWrite.send(streams, "first").getFirst()::visible);
    story.world.run(5_000);
    story.faults.hold(request -> Step.of(request) == Step.HEAD, FOREVER);
    Write write = WholeWrite.send(streams, "second").getFirst();
    story.until(write::acknowledged);
    if (killed) {
      story.faults.crash(story.owner(0), FOREVER);
    }
    story.world.after(6_000, story.faults::heal);

    List<Boolean> visibleWithoutOffset = new ArrayList<>();
    for (int tries = 0; tries < 40; tries++) {
      streams
          .getFirst()
          .repeat(
              write,
              answer -> {
                if (answer instanceof Answer.Ack ack
                    && ack.byBucket().stream()
                        .anyMatch(it -> it.offset() == Answer.Ack.NO_OFFSET)) {
                  visibleWithoutOffset.add(write.visible());
                }
              });
      story.world.run(300);
    }

    assertThat(visibleWithoutOffset).containsOnly(true);
    story.end();
  }
}
