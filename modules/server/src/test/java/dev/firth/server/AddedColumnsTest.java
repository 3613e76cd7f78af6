package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Tokens;
import dev.firth.tables.head.Keys;
import dev.firth.wire.TableName;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class AddedColumnsTest {
  @Test
  @ExpectedToFail(
      value = "Columns are committed before their rows can be logged, and cannot be taken back",
      withExceptions = AssertionError.class)
  void aWriteThatIsToldToRetryAddsNoColumn() throws Exception {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    String token =
        tokens.mint(
            Set.of(Scope.WRITE, Scope.EVOLVE), List.of("*"), "r", Instant.now().plusSeconds(600));
    String[] bearer = {"Authorization", "Bearer " + token};
    try (TestCluster cluster = new TestCluster(1, tokens)) {
      cluster.createTable("a.t", 1);
      cluster.createTable("a.other", 1);
      cluster.set("a", "t", "firth.unknown-fields", "add");
      cluster.sendAsNode("PUT", "/api/access/rates/key/r", "{\"bytes_per_second\": 1}");
      CompletableFuture<Void> store = new CompletableFuture<>();
      CompletableFuture<Void> committing =
          cluster.holdSwaps(Keys.head(TableName.parse("a.t")), store);
      var write =
          new FutureTask<>(
              () -> cluster.write(0, "a.t", "r:1", "{\"robot\": \"r\", \"lidar\": 1}", bearer));
      Thread.startVirtualThread(write);

      committing.join();
      cluster.write(0, "a.other", "r:2", "x".repeat(1_000), bearer);
      store.complete(null);

      assertThat(write.get().status() == 200)
          .isEqualTo(cluster.sendAsNode("GET", "/api/tables/a.t", "").text().contains("lidar"));
    }
  }
}
