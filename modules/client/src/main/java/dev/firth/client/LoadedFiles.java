package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a table has had of some files, each given by its index among them.
 *
 * @param loaded the files that an import has loaded under that name
 * @param changed those of them that have another version now
 * @param imports how many imports have committed to the table
 * @param open the IDs of its open imports
 */
public record LoadedFiles(
    Set<Integer> loaded, Set<Integer> changed, long imports, List<String> open) {
  /**
   * As many as fit a request with room to spare. Each request may read the table's whole record.
   */
  private static final int FILES_AT_ONCE = 50_000;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  static LoadedFiles ask(Api api, String table, List<?> files) {
    String path = "/api/imports/" + Api.segment(table) + "/loaded-files";
    Set<Integer> loaded = new TreeSet<>();
    Set<Integer> changed = new TreeSet<>();
    JsonNode first = null;
    int from = 0;
    do {
      List<?> some = files.subList(from, Math.min(files.size(), from + FILES_AT_ONCE));
      JsonNode answer = api.call("POST", path, Map.of("files", some), TIMEOUT);
      for (JsonNode index : answer.path("loaded")) {
        loaded.add(from + index.asInt());
      }
      for (JsonNode index : answer.path("changed")) {
        changed.add(from + index.asInt());
      }
      first = first == null ? answer : first;
      from += FILES_AT_ONCE;
    } while (from < files.size());
    List<String> open = first.path("open").valueStream().map(JsonNode::asText).toList();
    return new LoadedFiles(loaded, changed, first.path("imports").asLong(), open);
  }
}
