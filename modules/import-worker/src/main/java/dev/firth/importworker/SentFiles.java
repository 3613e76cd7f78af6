package dev.firth.importworker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What a table remembers of the files that {@code firth write} has sent to it. That only ever stops
 * a later run or import, and leaves nothing out, so a file can be noted before its rows are sent.
 */
record SentFiles(Api api, String table) {
  private static final int ALIASES_AT_ONCE = 250;

  void note(Stream<String> aliases) {
    batches(aliases).forEach(some -> call("sent-files", some));
  }

  /** Those of the aliases that were noted, or that an import has left. */
  Set<String> had(List<String> aliases) {
    return batches(aliases.stream())
        .flatMap(some -> call("find-sent-files", some).path("aliases").valueStream())
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }

  private static Stream<List<String>> batches(Stream<String> aliases) {
    return aliases.distinct().gather(Gatherers.windowFixed(ALIASES_AT_ONCE));
  }

  private JsonNode call(String name, List<String> aliases) {
    String path = "/api/imports/" + Api.segment(table) + "/" + name;
    return api.call("POST", path, Map.of("aliases", aliases));
  }
}
