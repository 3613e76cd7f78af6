package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What a client is told about a change is true, whatever came between its copies. */
@Tag("slow")
class LostAnswersTest extends HistoryFixture {
  private static final String TABLES = "v1/namespaces/fleet/tables";
  private static final String EVENTS = TABLES + "/events";
  private static final TableIdentifier NAME = TableIdentifier.of("fleet", "events");

  enum Kind {
    CREATE,
    REPLACE,
    APPEND,
    OVERWRITE,
    DELETE,
    TRANSACTION,
    BRANCH,
    SCHEMA
  }

  enum Meanwhile {
    RENAME,
    RENAME_AND_REUSE,
    DROP,
    DROP_AND_REUSE,
    DROP_AND_VIEW,
    DROP_WITH_NAMESPACE,
    LAPSED_TOKEN
  }

  @BeforeEach
  void createNamespace() {
    catalog.createNamespace(Namespace.of("fleet"));
  }

  static Stream<Arguments> everyPair() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(Meanwhile.values()).map(event -> Arguments.of(kind, event)));
  }

  @ParameterizedTest
  @MethodSource("everyPair")
  void aCommitThatWasMadeKeepsItsFiles(Kind kind, Meanwhile event) throws IOException {
    try (RESTCatalog client = server.connect("once", Map.of("rest.client.max-retries", "1"))) {
      Runnable commit = prepare(client, kind);
      List<String> files = new ArrayList<>();
      server.afterLostAnswer =
          () -> {
            files.addAll(cluster.store.keys("tables/"));
            happen(event);
          };

      assertThat(catchThrowable(commit::run)).isInstanceOf(CommitStateUnknownException.class);
      assertThat(cluster.store.keys("tables/")).containsAll(files);
    }
  }

  @Test
  void aDropThatLosesToARenameIsRefused() {
    cluster.store.latency = true;
    int lost = 0;
    for (int delayMs = 0; delayMs < 1_500; delayMs += 50) {
      String from = "old" + delayMs;
      cluster.node(0).call("POST", TABLES, TestCluster.creation(from, Map.of()));
      var rename = send(0, "POST", "v1/tables/rename", Map.of(), move(from, "new" + delayMs));
      cluster.loop.advance(delayMs);
      var drop = send(1, "DELETE", TABLES + "/" + from, Map.of("purgeRequested", "true"), "");

      List<Integer> statuses =
          Stream.of(rename, drop).map(answer -> cluster.loop.await(answer).status()).toList();

      assertThat(statuses).containsExactlyInAnyOrder(204, 404);
      lost += statuses.getLast() == 404 ? 1 : 0;
    }
    assertThat(lost).isPositive();
  }

  @Test
  void aDropByUuidIsRefusedIfItsTableWasOnlyRenamed() {
    String uuid = catalog.createTable(NAME, TestCluster.SCHEMA).uuid().toString();
    happen(Meanwhile.RENAME_AND_REUSE);

    assertThat(drop(Map.of("tableUuid", uuid))).isEqualTo(404);
    assertThat(drop(Map.of("tableUuid", uuid, "purgeRequested", "true"))).isEqualTo(404);
  }

  @Test
  void aPurgeIsRefusedIfAnotherDropHasLeftTheFiles() {
    String uuid = catalog.createTable(NAME, TestCluster.SCHEMA).uuid().toString();
    happen(Meanwhile.DROP);

    assertThat(drop(Map.of("tableUuid", uuid))).isEqualTo(204);
    assertThat(drop(Map.of("tableUuid", uuid, "purgeRequested", "true"))).isEqualTo(404);
  }

  @Test
  void aNamespaceIsNotInTheWayOfItsOwnCreation() {
    // The swap's reply is lost, and another change comes before the swap is sent again.
    cluster.store.beforePut =
        _ -> {
          cluster.store.lostReplies = 1;
          cluster.store.beforePut = this::overtake;
          return Futures.done();
        };

    succeed("POST", "v1/namespaces", Map.of("namespace", List.of("depot")));

    assertThat(catalog.loadNamespaceMetadata(Namespace.of("depot"))).containsEntry("by", "other");
  }

  private CompletableFuture<Void> overtake(String key) {
    cluster.store.beforePut = _ -> Futures.done();
    cluster.store.lostReplies = 0;
    ObjectNode record = Json.read(stored(key), ObjectNode.class);
    record.remove("crc32c");
    record.put("counter", 2).put("nonce", "other").putObject("properties").put("by", "other");
    cluster.store.memory.delete(List.of(key)).join();
    cluster.store.putNow(key, Json.write(record));
    return Futures.done();
  }

  private Runnable prepare(RESTCatalog client, Kind kind) {
    if (kind == Kind.CREATE) {
      return withRows(client.buildTable(NAME, TestCluster.SCHEMA).createTransaction());
    }
    Table made = client.createTable(NAME, TestCluster.SCHEMA);
    DataFile first = fileIn(made);
    made.newAppend().appendFile(first).commit();
    return switch (kind) {
      case CREATE, REPLACE ->
          withRows(client.buildTable(NAME, TestCluster.SCHEMA).replaceTransaction());
      case APPEND -> made.newAppend().appendFile(fileIn(made))::commit;
      case OVERWRITE ->
          CatalogServer.overwrite(made).deleteFile(first).addFile(fileIn(made))::commit;
      case DELETE -> made.newDelete().deleteFile(first)::commit;
      case TRANSACTION -> withRows(made.newTransaction());
      case BRANCH -> made.newAppend().appendFile(fileIn(made)).toBranch("audit")::commit;
      case SCHEMA -> made.updateSchema().addColumn("more", Types.LongType.get())::commit;
    };
  }

  private Runnable withRows(Transaction transaction) {
    transaction.newAppend().appendFile(fileIn(transaction.table())).commit();
    return transaction::commitTransaction;
  }

  private DataFile fileIn(Table owner) {
    String prefix = owner.location().substring(cluster.store.root().length()) + "/data/";
    return cluster.file(owner.spec(), prefix, 1).build();
  }

  private void happen(Meanwhile event) {
    switch (event) {
      case RENAME -> succeed("POST", "v1/tables/rename", move("events", "renamed"));
      case DROP -> succeed("DELETE", EVENTS, "");
      case RENAME_AND_REUSE, DROP_AND_REUSE -> {
        happen(event == Meanwhile.DROP_AND_REUSE ? Meanwhile.DROP : Meanwhile.RENAME);
        succeed("POST", TABLES, TestCluster.creation("events", Map.of()));
      }
      case DROP_AND_VIEW -> {
        happen(Meanwhile.DROP);
        succeed("POST", "v1/namespaces/fleet/views", view());
      }
      case DROP_WITH_NAMESPACE -> {
        happen(Meanwhile.DROP);
        succeed("DELETE", "v1/namespaces/fleet", "");
      }
      case LAPSED_TOKEN -> server.access = new Lapsed();
    }
  }

  private static Object view() {
    Map<String, ?> version =
        Map.of(
            "version-id",
            1,
            "timestamp-ms",
            1,
            "schema-id",
            0,
            "summary",
            Map.of(),
            "default-namespace",
            List.of("fleet"),
            "representations",
            List.of(Map.of("type", "sql", "dialect", "spark", "sql", "SELECT 1")));
    Object schema = TestCluster.creation("events", Map.of()).getOrDefault("schema", "");
    return Map.of("name", "events", "schema", schema, "view-version", version);
  }

  private static Object move(String from, String to) {
    return Map.of(
        "source", Map.of("namespace", List.of("fleet"), "name", from),
        "destination", Map.of("namespace", List.of("fleet"), "name", to));
  }

  private void succeed(String method, String path, Object body) {
    assertThat(cluster.node(0).call(method, path, body).status()).isIn(200, 204);
  }

  private int drop(Map<String, String> query) {
    return cluster.loop.await(send(0, "DELETE", EVENTS, query, "")).status();
  }

  private CompletableFuture<ApiResponse> send(
      int node, String method, String path, Map<String, String> query, Object body) {
    ApiRequest request =
        new ApiRequest(
            method, List.of(path.split("/")), query, Map.of(), Json.write(body), Access.OPEN);
    return cluster.node(node).tables.catalog().handle(request);
  }

  /** A token that has expired or been revoked. */
  private static final class Lapsed implements Access {
    @Override
    public boolean allows(Scope scope, @Nullable TableName table) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, "The token has expired");
    }
  }
}
