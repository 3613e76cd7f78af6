package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.AccessRules;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.server.auth.Tokens;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The store changes while a node's loop stands still. */
@Timeout(120)
final class WokenNodeTest {
  private static final Duration PAUSE = Duration.ofSeconds(4);

  @Test
  void itObeysNoTokenThatWasRevokedMeanwhile() throws Exception {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    String token =
        tokens.mint(Set.of(Scope.ADMIN), List.of("*"), null, Instant.parse("2100-01-01T00:00:00Z"));
    String[] bearer = {"Authorization", "Bearer " + token};
    try (TestCluster cluster = new TestCluster(1, tokens);
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.createTable("t.a", 1);
      String id = cluster.services().gate().identify(bearer[1]).credential().id();
      CompletableFuture<Void> wake = pause(cluster);
      var revoked = List.of(new Revocation(Kind.ID, id, null, null));
      put(cluster, "access", Json.write(new AccessRules(1, 1, "", revoked, List.of())));
      Thread.sleep(PAUSE);

      String rate = "{\"bytes_per_second\": 5}";
      var answers =
          List.of(
              callers.submit(() -> cluster.send(0, "GET", "/api/status", "", bearer)),
              callers.submit(() -> cluster.send(0, "PUT", "/api/access/rates/key/r", rate, bearer)),
              callers.submit(() -> cluster.write(0, "t.a", "w", TestCluster.row("r", 1), bearer)));
      Thread.sleep(500);
      wake.complete(null);

      for (var answer : answers) {
        assertThat(answer.get().status()).isIn(401, 503);
      }
      assertThat(new String(cluster.backup().get("access"), UTF_8))
          .doesNotContain("bytes_per_second");
    }
  }

  @Test
  void itGoesOnIfNothingHasChangedAndExitsAfterARestore() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      CompletableFuture<Void> wake = pause(cluster);
      Thread.sleep(PAUSE);
      wake.complete(null);
      while (cluster.send(0, "GET", "/api/status", "").status() != 200) {
        assertThat(cluster.server(0).left()).isNotDone();
      }

      wake = pause(cluster);
      cluster.backup().entrySet().stream()
          .filter(object -> object.getKey().startsWith("starts/"))
          .forEach(object -> put(cluster, object.getKey(), object.getValue()));
      Thread.sleep(PAUSE);
      wake.complete(null);

      assertThatThrownBy(cluster.server(0).left()::get).hasMessageContaining("has been restored");
    }
  }

  private static CompletableFuture<Void> pause(TestCluster cluster) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> wake = new CompletableFuture<>();
    cluster
        .services()
        .loop()
        .execute(
            () -> {
              paused.complete(null);
              wake.join();
            });
    paused.join();
    return wake;
  }

  private static void put(TestCluster cluster, String key, byte[] bytes) {
    cluster.store().put(key, Unpooled.wrappedBuffer(bytes)).join();
  }
}
