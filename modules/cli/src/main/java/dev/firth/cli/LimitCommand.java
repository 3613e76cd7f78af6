package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import dev.firth.client.FirthClient;
import dev.firth.runtime.Json;
import dev.firth.server.api.AccessApi;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Rate;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code firth limit}. */
@Command(
    name = "limit",
    description =
        "Limits the rows that each node takes from the tokens of a key or a subject, or for a namespace. Without arguments, lists the limits.",
    footer = {
      "",
      "Examples:",
      "  firth limit key '*' 500kB/s",
      "  firth limit subject gateways 5MB/s",
      "  firth limit namespace lab 20MB/s",
      "  firth limit namespace lab none"
    })
final class LimitCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "KIND",
      description =
          "key, subject or namespace. A key is that of a token's --key, and not of the rows.")
  @Nullable Kind kind;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "NAME",
      description = "Its name, or * for each that has no limit of its own.")
  @Nullable String name;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "RATE",
      description = "Such as 500kB/s, or none to remove the limit.")
  @Nullable String rate;

  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (FirthClient client = FirthClient.connect(node.settings())) {
      JsonNode answer = kind == null ? client.api().get("/api/access") : change(client.api(), kind);
      List<Rate> all = Json.MAPPER.treeToValue(answer, AccessApi.Rules.class).rates();
      output.print(all, () -> describe(all));
      if (kind == Kind.KEY && !"none".equals(rate)) {
        System.err.println(
            "This limits only tokens that were made with --key. Limit a shared token by its subject.");
      }
    }
    return 0;
  }

  private JsonNode change(Api api, Kind of) {
    if (name == null || name.isEmpty() || rate == null) {
      throw new IllegalArgumentException(
          "Give a name and a rate, as in: firth limit key robot-17 1MB/s");
    }
    String path = "/api/access/rates/" + of.text() + "/" + Api.segment(name);
    return rate.equals("none")
        ? api.call("DELETE", path, null)
        : api.call("PUT", path, Map.of("bytes_per_second", Units.bytesPerSecond(rate)));
  }

  private static String describe(List<Rate> all) {
    List<List<?>> rows =
        all.stream()
            .<List<?>>map(rule -> List.of(rule.kind().text(), rule.name(), rule.bytesPerSecond()))
            .toList();
    return rows.isEmpty()
        ? "No rate is limited"
        : Columns.align(List.of("LIMITED", "NAME", "BYTES/S"), rows).stripTrailing();
  }
}
