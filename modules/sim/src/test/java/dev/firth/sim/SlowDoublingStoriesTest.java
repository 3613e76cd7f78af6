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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store takes no bucket's record for a while, just as a table is doubled. */
class SlowDoublingStoriesTest {
  private static final String COMMIT =
      """
      {"requirements": [],
       "updates": [{"action": "set-properties", "updates": {"firth.buckets": "2"}}]}""";

  /** Clients send a commit again when they are told that its outcome is unknown. */
  @ParameterizedTest
  @ValueSource(longs = {5_000, 30_000, 50_000})
  void aDoublingSucceedsOnlyOnceItIsDone(long heldMs) {
    Story story = new Story(1, 1);
    story.write(story.stream(0));
    story.faults.hold(put -> put.writes() && put.key().startsWith("buckets/"), heldMs);

    ApiResponse answer = commit(story);
    while (answer.status() == 500) {
      assertThat(new String(answer.body(), UTF_8)).contains("has begun");
      answer = commit(story);
    }

    assertThat(answer.status()).isEqualTo(200);
    assertThat(story.head().table().progress().doubling()).isFalse();
    assertThat(story.head().table().progress().buckets()).isEqualTo(2);
  }

  private static ApiResponse commit(Story story) {
    Host host = story.rig.running().getFirst();
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "frames");
    ApiRequest request =
        new ApiRequest("POST", path, Map.of(), Map.of(), COMMIT.getBytes(UTF_8), Access.OPEN);

    CompletableFuture<ApiResponse> answer =
        Futures.enter(host.loop(), () -> host.node().catalog().handle(request));
    story.until(answer::isDone);
    return answer.join();
  }
}
