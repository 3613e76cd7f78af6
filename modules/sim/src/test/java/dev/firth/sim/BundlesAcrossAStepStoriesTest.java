package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.load.WholeWrite;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * A bundle is logged, the store's clock is set back, and only then do its owners learn the outcome,
 * one of them long before the rest. The checks of each version find a write that it holds in part.
 */
final class BundlesAcrossAStepStoriesTest {
  private static final long STEP_MS = -600_000;

  @Stories
  void noVersionHoldsTheSharesOfTheOwnerThatLearnsFirst(long seed) {
    tell(seed, (_, _) -> {});
  }

  @Stories
  void norDoesOneIfThatOwnerDiesAndItsSharesAreRescued(long seed) {
    tell(seed, (story, first) -> story.faults.crash(first, 5_000));
  }

  private static void tell(long seed, BiConsumer<Story, Host> meanwhile) {
    for (int node = 0; node < 3; node++) {
      Story story = new Story(seed, 16);
      List<Stream> streams = IntStream.range(0, 16).mapToObj(story::stream).toList();
      story.writeFor(streams, 4_000);
      List<Write> before = WholeWrite.send(streams, "before");
      story.until(() -> before.stream().allMatch(Write::visible));
      Host coordinator = story.owner(0);
      story.faults.cutFromStore(Story.at(coordinator, Step.HEARTBEAT), false, 1_000);
      List<Write> shares = WholeWrite.send(streams, "across");

      story.faults.cutFromStore(Story.at(coordinator, Step.SEGMENT), true, 1_000);
      story.world.run(800);
      List<Host> blind = new ArrayList<>(story.rig.running());
      refuseVerdicts(story, blind);
      story.faults.crash(coordinator, 500);
      story.until(() -> story.rig.running().size() == 3);
      blind.clear();
      blind.addAll(story.rig.running());
      story.rig.checks().storeClockIsWrong(Story.DAY_MS);
      story.rig.store().setStamps(ms -> ms + STEP_MS);
      story.world.run(40_000);
      assertThat(shares).noneMatch(Write::visible);

      meanwhile.accept(story, blind.remove(node));
      story.world.run(15_000);
      blind.clear();

      story.until(() -> shares.stream().allMatch(Write::visible));
      assertThat(story.count("heirs commit a bundle")).isPositive();
      List<Write> after = WholeWrite.send(streams, "after");
      story.until(() -> after.stream().allMatch(Write::visible));
    }
  }

  private static void refuseVerdicts(Story story, List<Host> hosts) {
    var _ =
        story
            .rig
            .store()
            .intercept(
                exchange -> {
                  boolean refused =
                      hosts.contains(exchange.request().from())
                          && exchange.request().key().startsWith("verdicts/");
                  if (refused) {
                    exchange.failAfter(20);
                  }
                  return refused;
                });
  }
}
