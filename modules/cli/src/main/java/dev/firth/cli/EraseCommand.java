package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import dev.firth.client.FirthClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code firth erase}. */
@Command(
    name = "erase",
    description =
        "Removes rows from a table, its history and the store. All earlier versions expire.",
    footer = {
      "",
      "With neither --where nor --id, it lists the table's erasures.",
      "",
      "Example:",
      "  firth erase fleet.events --where robot=17"
    })
final class EraseCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Spec CommandSpec command = CommandSpec.create();
  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Parameters(paramLabel = "TABLE", description = "As namespace.name.")
  String table = "";

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "As in 'firth scan'. If it is repeated, a row must meet them all.")
  List<String> conditions = new ArrayList<>();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Names a new erasure or, without --where, the one to follow.")
  @Nullable String id;

  @Option(
      names = "--force",
      description =
          "Drop the tags, branches, staged writes and uncommitted files that are in the way.")
  boolean force;

  @Option(names = "--detach", description = "Return at once. The nodes go on by themselves.")
  boolean detach;

  @Option(
      names = "--cancel",
      description = "Stop the erasure of --id. What it has removed stays removed.")
  boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cancel && (id == null || !conditions.isEmpty())) {
      throw new IllegalArgumentException("--cancel takes an --id, and no --where");
    }
    String erasures = "/api/tables/" + Api.segment(table) + "/erasures";
    try (FirthClient client = FirthClient.connect(node.settings())) {
      Api api = client.api();
      if (id == null && conditions.isEmpty()) {
        JsonNode all = api.get(erasures);
        output.print(
            all,
            () ->
                all.path("erasures").isEmpty()
                    ? table + " has had no erasures. Start one with --where"
                    : all.path("erasures")
                        .valueStream()
                        .map(EraseCommand::describe)
                        .collect(Collectors.joining("\n")));
        return 0;
      }
      String path = erasures + "/" + Api.segment(id == null ? UUID.randomUUID().toString() : id);
      JsonNode status =
          cancel
              ? api.call("DELETE", path, null)
              : api.call(
                  "PUT",
                  path,
                  conditions.isEmpty()
                      ? Map.of("force", force)
                      : Map.of("force", force, "where", conditions));
      JsonNode last = cancel || detach ? status : follow(api, path, status);
      output.print(last, () -> describe(last) + advice(last));
      return cancel || detach || last.path("state").asText().equals("erased") ? 0 : 1;
    }
  }

  /** Shows each change, until the erasure is closed or needs a person. */
  private JsonNode follow(Api api, String path, JsonNode first) throws InterruptedException {
    JsonNode status = first;
    String shown = "";
    while (!status.hasNonNull("closed_ms") && status.path("obstacles").isEmpty()) {
      if (!shown.equals(describe(status))) {
        shown = describe(status);
        command.commandLine().getErr().println(shown);
      }
      Thread.sleep(POLL);
      status = api.get(path);
    }
    return status;
  }

  private static String describe(JsonNode status) {
    return "%s: %s, %,d rows from %,d files. %s"
        .formatted(
            status.path("id").asText(),
            status.path("state").asText(),
            status.path("rows").asLong(),
            status.path("files").asLong(),
            status.path("progress").asText())
        .strip();
  }

  private String advice(JsonNode status) {
    if (status.path("state").asText().equals("erased")) {
      return "\nTheir last byte had left the store by %s. Backups and a versioned bucket's old versions are not covered."
          .formatted(Instant.ofEpochMilli(status.path("closed_ms").asLong()));
    }
    return status.path("obstacles").isEmpty()
        ? ""
        : status
                .path("obstacles")
                .valueStream()
                .map(obstacle -> "\n  " + obstacle.asText())
                .collect(Collectors.joining())
            + "\nThe erasure goes on once they are gone. To follow it: firth erase %s --id %s"
                .formatted(table, status.path("id").asText());
  }
}
