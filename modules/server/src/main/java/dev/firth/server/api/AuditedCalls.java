package dev.firth.server.api;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.AuditLog;
import dev.firth.server.auth.Caller;
import dev.firth.server.http.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the calls of the catalog and of imports that change a table to the {@link AuditLog}. */
final class AuditedCalls {
  private record Change(String action, String target, List<String> details) {}

  private record NewNamespace(List<String> namespace) {}

  private record NewTable(String name, @JsonProperty("stage-create") boolean staged) {}

  private record Update(String action) {}

  private record Commit(List<Update> updates) {}

  private record Import(String table) {}

  private AuditedCalls() {}

  static Router.Endpoint around(Router.Endpoint endpoint) {
    return (request, caller, io) -> {
      CompletableFuture<ApiResponse> answer = endpoint.handle(request, caller, io);
      if (request.method().equals("POST") || request.method().equals("DELETE")) {
        Futures.logFailure(
            answer.thenAcceptAsync(response -> log(request, response, caller), io),
            "Logging a change");
      }
      return answer;
    };
  }

  private static void log(ApiRequest request, ApiResponse response, Caller caller) {
    boolean refused = response.status() / 100 == 4;
    if (refused || !(changeOf(request, response) instanceof Change change)) {
      return;
    }
    if (response.status() / 100 == 2) {
      AuditLog.done(caller, change.action(), change.target(), change.details());
    } else {
      AuditLog.inDoubt(caller, change.action(), change.target(), change.details());
    }
  }

  /**
   * In both APIs every other segment varies: {@code v1/namespaces/N/tables/T}, {@code ID/commit}.
   */
  private static @Nullable Change changeOf(ApiRequest request, ApiResponse response) {
    List<String> path = request.path();
    String shape =
        IntStream.range(0, path.size())
            .mapToObj(i -> i % 2 == 0 ? "*" : path.get(i))
            .collect(joining("/"));
    String name =
        IntStream.iterate(2, i -> i < path.size(), i -> i + 2)
            .mapToObj(path::get)
            .collect(joining("."))
            .replace('\u001f', '.');
    return switch (request.method() + " " + shape) {
      case "POST */namespaces" ->
          new Change(
              "create namespace",
              String.join(".", Json.read(request.body(), NewNamespace.class).namespace()),
              List.of());
      case "POST */namespaces/*/properties" -> new Change("update namespace", name, List.of());
      case "DELETE */namespaces/*" -> new Change("drop namespace", name, List.of());
      case "POST */namespaces/*/tables" -> {
        NewTable table = Json.read(request.body(), NewTable.class);
        yield table.staged()
            ? null
            : new Change("create table", name + "." + table.name(), List.of());
      }
      case "POST */namespaces/*/tables/*" ->
          new Change(
              "update table",
              name,
              Json.read(request.body(), Commit.class).updates().stream()
                  .map(Update::action)
                  .distinct()
                  .toList());
      case "DELETE */namespaces/*/tables/*" ->
          new Change(
              "drop table",
              name,
              Boolean.parseBoolean(request.query().get("purgeRequested"))
                  ? List.of("purge")
                  : List.of());
      case "POST */commit" ->
          new Change(
              "commit import",
              Json.read(response.body(), Import.class).table(),
              List.of(path.getFirst()));
      default -> null;
    };
  }
}
