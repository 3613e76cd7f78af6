package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.store.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A node dies with a tail of several pieces, which its heir deals out among other nodes. */
class LongTailStoriesTest {
  private static final int PIECES = 4;

  /** More than a piece holds, with a buffer of 1 MiB. */
  private static final int ROWS = 3_200;

  /** The node that stored each rescued file. */
  private final List<Host> uploaders = new ArrayList<>();

  private Story story;
  private Write last;

  @Stories
  void eachPieceIsWrittenOnceByANodeOfItsOwn(long seed) {
    loseAnOwner(seed);
    story.until(last::visible);

    assertThat(uploaders).hasSize(PIECES).doesNotHaveDuplicates();
    story.end();
  }

  @Stories
  void theHeirWritesThePiecesOfHelpersThatHang(long seed) {
    loseAnOwner(seed);
    List<Host> heir = new ArrayList<>();
    // The heir is the first to read rows, as it needs no call and has the indexes.
    story.faults.hold(
        request -> {
          if (Step.of(request) == Step.DATA && heir.isEmpty()) {
            heir.add(request.from());
          }
          return Step.of(request) == Step.DATA && request.from() != heir.getFirst();
        },
        FOREVER);
    long lostMs = story.world.nowMs();
    story.until(last::visible);

    assertThat(story.world.nowMs() - lostMs).isLessThan(4_000);
    assertThat(uploaders).hasSize(PIECES).containsOnly(heir.getFirst());
    story.end();
  }

  private void loseAnOwner(long seed) {
    story = new Story(seed, 1, new Rig.Budgets(1 << 20, 1 << 20, Story.DAY_MS));
    IntStream.range(3, 6).forEach(n -> story.until(story.rig.start("node-" + n)::started));
    Stream stream = story.stream(0);
    story.until(story.write(stream)::visible);
    story.world.run(3_000);
    story.keepTime();
    Host owner = story.owner(0);
    story.faults.hold(Story.at(owner, Step.DATA), FOREVER);
    for (int i = 0; i < PIECES; i++) {
      last = stream.write("piece:" + i, ROWS);
      story.until(last::acknowledged);
    }
    story.faults.crash(owner, FOREVER);
    story.rig.store().observe((request, _, _, _) -> noteUpload(request));
  }

  private void noteUpload(Request request) {
    if (Step.of(request) == Step.DATA && request.body().length > Storage.TRIAL_BYTES) {
      uploaders.add(request.from());
    }
  }
}
