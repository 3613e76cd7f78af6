package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.tables.assembly.Tables;
import dev.firth.tables.head.Heads;
import dev.firth.wire.Answer;
import dev.firth.wire.Request;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node that knows of no other, and so swaps heads and collects in a race with all of them. */
final class TestNode implements Peers, Owners {
  static final long GRACE_MS = 3_600_000;

  final UnsteadyStore store;
  final Storage storage;
  Access access = Access.OPEN;
  BooleanSupplier abandoned = () -> false;

  private final ManualLoop loop;
  final Tables tables;
  private final Imports imports;

  TestNode(ManualLoop loop, Store shared) {
    this.loop = loop;
    store = new UnsteadyStore(loop, shared);
    storage = new Storage(loop, store);
    tables =
        new Tables(loop, storage, this, this, Map.of(), 16 << 20, GRACE_MS, Heads.Migrator.NONE);
    imports = new Imports(loop, storage, tables, this, GRACE_MS);
    imports.start();
  }

  void stop() {
    imports.stop();
  }

  /** Starts a call such as {@code POST night/commit}. */
  CompletableFuture<JsonNode> start(String call, Object body) {
    return request(imports.api(), call, body);
  }

  JsonNode ask(String call, Object body) {
    return loop.await(start(call, body));
  }

  JsonNode ask(String call) {
    return ask(call, "");
  }

  /** Calls the catalog on the table {@code fleet.history}. */
  JsonNode table(String method) {
    return loop.await(
        request(tables.catalog(), method + " v1/namespaces/fleet/tables/history", ""));
  }

  /** Calls the catalog, at a path below its namespaces. */
  JsonNode catalog(String method, String below, Object body) {
    return loop.await(request(tables.catalog(), method + " v1/namespaces" + below, body));
  }

  /** Renames a table of the namespace {@code fleet}, and answers with the message of any error. */
  String rename(String from, String to) {
    Map<String, Object> names =
        Map.of(
            "source", Map.of("namespace", List.of("fleet"), "name", from),
            "destination", Map.of("namespace", List.of("fleet"), "name", to));
    return loop.await(request(tables.catalog(), "POST v1/tables/rename", names))
        .at("/error/message")
        .asText();
  }

  private CompletableFuture<JsonNode> request(ApiHandler api, String call, Object body) {
    String[] halves = call.split("[?=]", -1);
    Map<String, String> query = halves.length > 1 ? Map.of(halves[1], halves[2]) : Map.of();
    String[] words = halves[0].split(" ", -1);
    List<String> path = words.length > 1 ? List.of(words[1].split("/")) : List.of();
    ApiRequest request =
        new ApiRequest(words[0], path, query, Map.of(), Json.write(body), access, abandoned);
    return Futures.done()
        .thenCompose(_ -> api.handle(request))
        .thenApply(
            response ->
                response.body().length == 0
                    ? Json.MAPPER.nullNode()
                    : Json.read(response.body(), JsonNode.class));
  }

  @Override
  public CompletableFuture<byte[]> call(String url, String operation, byte[] body, long timeoutMs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {}

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Peer self() {
    return new Peer(incarnation(), "node", "");
  }

  @Override
  public List<Peer> members() {
    return List.of();
  }

  @Override
  public CompletableFuture<Located> locate(TableRef table, int bucket) {
    return completedFuture(new Located(self(), 0, 0));
  }

  @Override
  public CompletableFuture<byte[]> callByLetter(String to, String operation, byte[] request) {
    return new CompletableFuture<>();
  }

  @Override
  public void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {}

  @Override
  public CompletableFuture<Ends> ends(TableRef table, List<Integer> buckets, long cutMs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean reachesStore() {
    return true;
  }

  @Override
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    return Futures.done();
  }

  @Override
  public boolean tends(String name) {
    return true;
  }

  @Override
  public String incarnation() {
    return "test";
  }

  @Override
  public CompletableFuture<Boolean> frozen(String incarnation) {
    return completedFuture(false);
  }
}
