package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.LentBytes;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A coordinator keeps a write in the buffer that it was lent, and gives that back in the end. */
final class LentRowsStoriesTest {
  private static final class Stage {
    final Story story;
    final Host coordinator;
    final Host home;
    final List<ByteBuf> lent = new ArrayList<>();
    final List<Answer> answers = new ArrayList<>();
    private final int homeBucket;

    Stage(long seed) {
      story = new Story(seed, 16);
      story.writeFor(IntStream.range(0, 16).mapToObj(story::stream).toList(), 8_000);
      coordinator = story.owner(0);
      homeBucket =
          IntStream.range(0, 16)
              .filter(b -> story.owner(b) != coordinator)
              .findFirst()
              .orElseThrow();
      home = story.owner(homeBucket);
    }

    /** Its ID is at home with another node than its row, so it needs a bundle. */
    void send(long ticket) {
      String id = Stream.atHome("lent-" + ticket, homeBucket);
      Write write = story.rig.ledger().newWrite(story.table.ref().uuid(), 0, 16, id, 1, null);
      Share share = OneTry.share(story, write, 0, Place.first(ticket));
      coordinator
          .loop()
          .execute(
              () ->
                  lent.add(
                      LentBytes.lend(
                          share, it -> coordinator.node().writes().submit(it, answers::add))));
    }
  }

  @Stories
  void onceTheWriteIsAcknowledged(long seed) {
    Stage stage = new Stage(seed);
    stage.story.faults.hold(Story.at(stage.home, Step.SEGMENT), 700);
    stage.send(1);
    stage.story.world.run(300);
    assertThat(stage.lent).singleElement().matches(rows -> rows.refCnt() > 0);

    stage.story.until(() -> !stage.answers.isEmpty());

    assertThat(stage.answers).singleElement().isInstanceOf(Answer.Ack.class);
    assertThat(stage.lent).noneMatch(rows -> rows.refCnt() > 0);
  }

  @Stories
  void whenItsNodeIsReplacedWhileWritesAreOnTheirWay(long seed) {
    Stage stage = new Stage(seed);
    stage.story.faults.hold(Story.at(stage.home, Step.SEGMENT), 1_200);
    for (int ticket = 1; ticket <= 5; ticket++) {
      stage.send(ticket);
      stage.story.world.run(100);
    }
    assertThat(stage.lent).hasSize(5).anyMatch(rows -> rows.refCnt() > 0);

    stage.story.faults.pause(stage.coordinator, 8_000);
    stage.story.world.run(30_000);

    assertThat(stage.answers).hasSize(5);
    assertThat(stage.lent).noneMatch(rows -> rows.refCnt() > 0);
  }
}
