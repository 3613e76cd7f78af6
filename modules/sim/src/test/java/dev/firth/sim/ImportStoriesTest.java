package dev.firth.sim;

import static dev.firth.sim.Story.DAY_MS;
import static dev.firth.sim.Story.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.check.Bulk;
import dev.firth.sim.faults.Mishap;
import dev.firth.sim.faults.Step;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api.Reply;
import dev.firth.sim.load.Planner;
import dev.firth.sim.load.Worker;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports whose planners and workers fail, while a reader polls the table that they create. */
class ImportStoriesTest {
  private static final TableName HISTORY = Admin.name("history");

  /** An import into a new table, one step at a time. */
  private static final class Job {
    final Story story;
    final Bulk bulk;
    final int parts;
    JsonNode status;

    Job(Story story, int parts) {
      this.story = story;
      this.parts = parts;
      this.bulk = story.rig.ledger().newImport(parts * Worker.PART_ROWS);
      story.watch(HISTORY);
    }

    String plan() {
      return Planner.plan(HISTORY, parts, true);
    }

    /** Sends the plan, as a new planner would, and returns the missing parts. */
    List<Integer> resume() {
      status = story.imports("PUT", bulk.id(), plan()).body();
      return status.path("missing").valueStream().map(JsonNode::asInt).toList();
    }

    Worker worker(int part) {
      return new Worker(story.rig.clients(), bulk, part, status);
    }

    boolean report(int part, String report) {
      Reply reply = story.await(then -> worker(part).report(report, then));
      return reply.body().required("accepted").asBoolean();
    }

    void work(List<Integer> some) {
      List<Reply> replies = new ArrayList<>();
      some.forEach(part -> worker(part).write(done -> worker(part).report(done, replies::add)));
      story.until(() -> replies.size() == some.size());
    }

    Reply commit() {
      return story.imports("POST", bulk.id() + "/commit", "");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 199, 200})
  void aNewPlannerFinishesAfterAnyNumberOfReportsAndADayOfCollection(int reports) {
    Story story = new Story(reports, 1);
    Job job = new Job(story, 200);
    job.work(job.resume().subList(0, reports));
    story.world.skip(2 * DAY_MS);
    story.world.run(8_000);
    if (reports < 200) {
      assertThat(job.commit().status()).isEqualTo(409);
    }

    List<Integer> missing = job.resume();
    assertThat(missing).hasSize(200 - reports);
    job.work(missing);
    assertThat(job.bulk.visible()).isFalse();
    assertThat(job.commit().ok() && job.bulk.visible()).isTrue();
    story.end();
  }

  @ParameterizedTest
  @EnumSource(Mishap.class)
  void theCommitsSwapGoesWrong(Mishap mishap) {
    Story story = new Story(1, 1);
    Job job = new Job(story, 3);
    job.work(job.resume());
    story.faults.trap(request -> Step.of(request) == Step.HEAD, mishap, 8_000);
    assertThat(job.commit().ok() && job.bulk.visible()).isTrue();
    assertThat(story.count("trap at HEAD")).isOne();
    story.world.run(10_000);
    story.end();
  }

  @Stories
  void aWorkerWakesAndReportsAfterItsRetryWasCommitted(long seed) {
    Story story = new Story(seed, 1);
    Job job = new Job(story, 20);
    List<Integer> parts = job.resume();
    String sleeper = story.await(job.worker(17)::write);
    String retry = story.await(job.worker(17)::write);
    assertThat(job.report(17, retry)).isTrue();
    job.work(parts.stream().filter(part -> part != 17).toList());
    assertThat(job.commit().ok()).isTrue();

    assertThat(job.report(17, sleeper)).isFalse();
    assertThat(job.report(17, retry)).as("the same report, again").isTrue();
    story.untilMarked("a data file is collected");
    story.end();
  }

  @Stories
  void aFinishedImportIsRepeatedAfterEverythingHasRestarted(long seed) {
    Story story = new Story(seed, 1);
    Job job = new Job(story, 2);
    job.work(job.resume());
    JsonNode version = job.commit().body().required("version");
    story.world.skip(30 * DAY_MS);
    story.world.run(8_000);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));

    assertThat(job.resume()).isEmpty();
    assertThat(job.commit().body().required("version")).isEqualTo(version);
    assertThat(story.rig.ledger().version(story.rig.ledger().tableNamed(HISTORY))).isOne();
    story.end();
  }

  @Stories
  void aFinishedImportIsNotReopenedWhenItsOutcomeSeemsMissing(long seed) {
    Story story = new Story(seed, 1);
    Bulk bulk = story.rig.ledger().newImport(Worker.PART_ROWS);
    String plan = Planner.plan(Story.TABLE, 1, false);
    Worker worker =
        new Worker(story.rig.clients(), bulk, 0, story.imports("PUT", bulk.id(), plan).body());
    String report = story.await(worker::write);
    story.<Reply>await(then -> worker.report(report, then));
    assertThat(story.imports("POST", bulk.id() + "/commit", "").ok()).isTrue();
    story.world.run(8_000);
    story.rig.running().forEach(host -> story.faults.crash(host, 0));
    story.faults.hide(key -> key.startsWith("imports/outcomes/"), 20_000);

    assertThat(story.imports("PUT", bulk.id(), plan).body().path("state").asText())
        .isEqualTo("committed");
    assertThat(story.imports("POST", bulk.id() + "/commit", "").ok()).isTrue();
    assertThat(story.rig.ledger().version(story.table.ref().uuid())).isOne();
    story.end();
  }

  @Stories
  void aSlowOpenLandsAfterTheImportHasClosed(long seed) {
    Story story = new Story(seed, 1);
    Bulk bulk = story.rig.ledger().newImport(Worker.PART_ROWS);
    String plan = Planner.plan(Story.TABLE, 1, false);
    story.faults.trap(
        r -> r.key().startsWith("imports/pending/") && r.writes(), Mishap.PAUSE_AFTER, FOREVER);
    Worker worker =
        new Worker(story.rig.clients(), bulk, 0, story.imports("PUT", bulk.id(), plan).body());
    String report = story.await(worker::write);
    story.<Reply>await(then -> worker.report(report, then));
    assertThat(story.imports("POST", bulk.id() + "/commit", "").ok()).isTrue();
    story.world.run(3_000);

    story.end();
    assertThat(story.imports("POST", bulk.id() + "/commit", "").ok()).isTrue();
    assertThat(story.rig.ledger().version(story.table.ref().uuid())).isOne();
  }

  @Stories
  void aCommitRacesAnAbort(long seed) {
    Story story = new Story(seed, 1);
    Job job = new Job(story, 2);
    job.work(job.resume());
    story.faults.hold(request -> Step.of(request) == Step.HEAD, 2_000);
    List<Reply> aborts = new ArrayList<>();
    story.rig.clients().api().imports("POST", job.bulk.id() + "/abort", "", aborts::add);
    Reply commit = job.commit();
    story.until(() -> !aborts.isEmpty());
    assertThat(List.of(commit.status(), aborts.getFirst().status()))
        .containsExactlyInAnyOrder(200, 409);
    assertThat(job.bulk.visible()).isEqualTo(commit.ok());
    story.end();
  }

  @Stories
  void twoImportsCreateOneTableAtOnce(long seed) {
    Story story = new Story(seed, 1);
    List<Job> jobs = List.of(new Job(story, 1), new Job(story, 1));
    story.faults.hold(request -> Step.of(request) == Step.HEAD, 2_000);
    List<Reply> replies = new ArrayList<>();
    jobs.forEach(
        j -> story.rig.clients().api().imports("PUT", j.bulk.id(), j.plan(), replies::add));
    story.until(() -> replies.size() == 2);
    assertThat(replies).extracting(Reply::status).containsExactlyInAnyOrder(200, 409);
    story.end();
  }
}
