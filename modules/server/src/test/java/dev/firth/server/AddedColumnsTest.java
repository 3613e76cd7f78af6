package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.FirthClient;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Tokens;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class AddedColumnsTest {
  @Test
  @ExpectedToFail(
      value = "Columns are committed before their rows can be logged, and cannot be taken back",
      withExceptions = AssertionError.class)
  void aWriteThatIsToldToRetryAddsNoColumn() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null)) {
      cluster.createTable("a.t", 1);
      cluster.set("a", "t", "firth.unknown-fields", "add");
      CompletableFuture<Void> store = new CompletableFuture<>();
      CompletableFuture<Void> committing =
          cluster.holdSwaps(Keys.head(TableName.parse("a.t")), store);
      String row = "{\"robot\": \"r\", \"lidar\": \"" + "x".repeat(4 << 20) + "\"}";
      var write = new FutureTask<>(() -> cluster.write(0, "a.t", "r:1", row));
      Thread.startVirtualThread(write);

      committing.get();
      HeapBudget heap = cluster.services().loop().heap();
      HeapBudget.Claim others = heap.open(MemoryUse.CONVERSIONS);
      others.force(heap.heapBytes());
      store.complete(null);
      boolean written = write.get().status() == 200;
      others.release();

      assertThat(cluster.sendAsNode("GET", "/api/tables/a.t", "").text().contains("lidar"))
          .as("has the column")
          .isEqualTo(written);
    }
  }

  @Test
  void aNameThatTheCatalogRefusesCostsOnlyItsOwnRow() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      String columns = "robot string, s struct<x long>, l list<struct<y long>>";
      client.catalog().createTable("a.t", columns, "robot", 1);
      cluster.set("a", "t", Map.of("firth.unknown-fields", "add", "firth.bad-rows", "rescue"));
      cluster.changeSchema(
          "a", "t", schema -> ((ObjectNode) schema.at("/fields/1")).put("name", "renamed"));
      cluster.changeSchema("a", "t", schema -> schema.withArrayProperty("fields").remove(2));

      int n = 0;
      for (String odd : List.of("s.x", "l.element.y", "Renamed.X")) {
        String sound = "{'robot':'r','new%1$d':[{'a':1}],'renamed':{'m%1$d':2}}\n".formatted(++n);
        String body = sound + "{'robot':'r','%s':1}\n".formatted(odd) + sound;

        var answer = cluster.write(0, "a.t", "r:" + n, body.replace('\'', '"')).json();

        assertThat(answer.path("bad_rows").findValuesAsText("column")).containsExactly(odd);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Types are chosen before the catalog has said which names it refuses",
      withExceptions = AssertionError.class)
  void aRowWithSuchANameChoosesNoOtherFieldsType() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      client.catalog().createTable("a.t", "robot string, l list<struct<y long>>", "robot", 1);
      cluster.set("a", "t", Map.of("firth.unknown-fields", "add", "firth.bad-rows", "rescue"));
      cluster.changeSchema("a", "t", schema -> schema.withArrayProperty("fields").remove(1));
      String body = "{'robot':'r','lidar':true,'l.element.y':1}\n{'robot':'r','lidar':[1.5]}\n";

      var answer = cluster.write(0, "a.t", "r:1", body.replace('\'', '"')).json();

      assertThat(answer.path("bad_rows").findValuesAsText("column")).containsExactly("l.element.y");
    }
  }

  @Test
  void theCatalogRefusesNamesThatDifferOnlyInCase() throws Exception {
    try (TestCluster cluster = new TestCluster(1, null);
        FirthClient client = cluster.client(0, null)) {
      String columns = "robot string, l list<struct<y long>>, m map<string, struct<z long>>";
      client.catalog().createTable("a.t", columns, "robot", 1);

      for (String name : List.of("Robot", "L.y", "l.Element.y", "m.Z")) {
        assertThatThrownBy(() -> cluster.addColumn("a", "t", name))
            .hasMessageContaining("cannot tell the column '%s'", name);
      }
      cluster.addColumn("a", "t", "l.y");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRateDoesNotRefuseAWriteThatHasAddedItsColumns(boolean overHttp) throws Exception {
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
              () -> {
                if (overHttp) {
                  return cluster
                          .write(0, "a.t", "r:1", "{\"robot\": \"r\", \"lidar\": 1}", bearer)
                          .status()
                      == 200;
                }
                try (FirthClient client = cluster.client(0, token)) {
                  return client
                          .table("a.t")
                          .write("r:1", List.of(Map.of("robot", "r", "lidar", 1)))
                          .join()
                          .duplicateRows()
                      == 0;
                }
              });
      Thread.startVirtualThread(write);

      committing.join();
      cluster.write(0, "a.other", "r:2", "x".repeat(1_000), bearer);
      store.complete(null);

      assertThat(write.get()).isTrue();
      assertThat(cluster.sendAsNode("GET", "/api/tables/a.t", "").text()).contains("lidar");
    }
  }
}
