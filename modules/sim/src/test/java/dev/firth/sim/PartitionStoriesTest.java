package dev.firth.sim;

import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.PartitionLimits;
import dev.firth.sim.check.Write;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes that have a row in each of thousands of partitions, beside a quiet table. */
class PartitionStoriesTest {
  /** All the files of the largest write would take about 7 MB here. */
  private static final long MOST_BUFFER_BYTES = 2 << 20;

  private final Story story = new Story(1, 4, Story.DAY_MS);
  private final Stream quiet = story.stream(0);
  private final List<Host> uploaders = new ArrayList<>();
  private long mostBufferBytes;

  PartitionStoriesTest() {
    story.write(quiet);
    story
        .rig
        .store()
        .observe(
            (request, _, _, _) -> {
              if (request.from() instanceof Host host && Step.of(request) == Step.DATA) {
                uploaders.add(host);
                mostBufferBytes = Math.max(mostBufferBytes, host.bufferBytes());
              }
            });
  }

  @Test
  void theLargestWriteIsVisibleInTimeThoughItsOwnerDiesWhileUploading() {
    story.keepTime();
    Write large = byValue("backlog").write("large", PartitionLimits.PARTITIONS);
    story.until(() -> uploaders.size() > PartitionLimits.PARTITIONS / 2);
    assertThat(large.acknowledged()).isTrue();
    story.faults.crash(uploaders.getLast(), FOREVER);
    story.until(large::visible);

    assertThat(mostBufferBytes).isLessThan(MOST_BUFFER_BYTES);
    story.end();
  }

  @Test
  void largeWritesToManyTablesWaitTheirTurnAndTheQuietTableDoesNot() {
    List<Stream> streams = IntStream.range(0, 7).mapToObj(i -> byValue("t" + i)).toList();
    List<Write> writes = new ArrayList<>();
    streams.forEach(stream -> writes.add(stream.write("large", 6_000)));
    long[] acknowledgedMs = new long[writes.size()];
    quietUntil(
        () -> {
          for (int i = 0; i < writes.size(); i++) {
            acknowledgedMs[i] =
                writes.get(i).acknowledged() ? acknowledgedMs[i] : story.world.nowMs();
            if (!writes.get(i).visible()) {
              assertThat(story.world.nowMs() - acknowledgedMs[i]).isLessThan(6_000);
            }
          }
          return writes.stream().allMatch(Write::visible);
        });

    assertThat(story.count("a write is refused for overload")).isPositive();
    story.end();
  }

  /** The first release had no limit, and the simulation's clients do not pass the check for it. */
  @Test
  void aLoggedWriteFarPastTheLimitIsRescuedInBoundedMemory() {
    Write huge = byValue("backlog").write("huge", 35_000);
    story.until(huge::acknowledged);
    List<Host> all = story.rig.running();
    all.forEach(host -> story.faults.crash(host, FOREVER));
    story.rig.start(all.getFirst().name());
    story.write(quiet);
    assertThat(huge.visible()).isFalse();
    quietUntil(huge::visible);

    assertThat(mostBufferBytes).isLessThan(2 * MOST_BUFFER_BYTES);
    story.end();
  }

  /** Meanwhile, the quiet table's writes must be acknowledged in 2 s and visible in 10. */
  private void quietUntil(BooleanSupplier done) {
    List<Write> sent = new ArrayList<>();
    while (!done.getAsBoolean()) {
      assertThat(sent).as("it happens within a minute").hasSizeLessThan(120);
      sent.add(story.send(quiet));
      story.world.run(500);
      assertThat(sent.reversed().stream().skip(3)).allMatch(Write::acknowledged);
      assertThat(sent.reversed().stream().skip(19)).allMatch(Write::visible);
    }
  }

  /** A stream to a new table, in which every row has a partition of its own. */
  private Stream byValue(String name) {
    Admin admin = new Admin(story.rig.clients());
    admin.create(Admin.name(name), 1, "identity", false);
    story.until(admin::idle);
    return new Stream(story.rig.clients(), story.load(Admin.name(name)), 0, true);
  }
}
