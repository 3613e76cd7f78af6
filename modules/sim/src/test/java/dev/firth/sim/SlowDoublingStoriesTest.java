package dev.firth.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.sim.world.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store takes no bucket's record for a while, just as a table is doubled. */
class SlowDoublingStoriesTest {
  private static final String COMMIT =
      """
      {"requirements": [],
       "updates": [{"action": "set-properties", "updates": {"firth.buckets": "2"}}]}""";

  @Test
  void aDoublingIsAnsweredWhenItIsDone() {
    assertThat(isAnsweredEarly(5_000)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "The commit stands, so it is answered after 15 s in any case",
      withExceptions = AssertionError.class)
  void soIsOneThatTakesLong() {
    assertThat(isAnsweredEarly(30_000)).as("success came before the doubling's end").isFalse();
  }

  private static boolean isAnsweredEarly(long heldMs) {
    Story story = new Story(1, 1);
    story.write(story.stream(0));
    story.faults.hold(put -> put.writes() && put.key().startsWith("buckets/"), heldMs);
    Host host = story.rig.running().getFirst();
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "frames");
    ApiRequest request =
        new ApiRequest("POST", path, Map.of(), Map.of(), COMMIT.getBytes(UTF_8), Access.OPEN);

    CompletableFuture<ApiResponse> answer =
        Futures.enter(host.loop(), () -> host.node().catalog().handle(request));
    story.until(answer::isDone);

    assertThat(answer.join().status()).isEqualTo(200);
    return story.head().table().progress().doubling();
  }
}
