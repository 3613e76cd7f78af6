package dev.firth.importworker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import java.io.IOException;
import java.util.ArrayList;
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
  private static final int FILES_AT_ONCE = 100;

  void note(Stream<String> aliases) {
    batches(aliases).forEach(some -> call("sent-files", Map.of("aliases", some)));
  }

  /**
   * Notes new files, and stops at one that repeats another. If a rival comes between, it asks anew.
   *
   * @param firstIds the ID of each file's first write, by which a later run finds it begun
   */
  void claim(Map<Fingerprint, String> firstIds, Readers readers) throws IOException {
    Repeats repeats = new Repeats(table, readers, this::had, "--again");
    List<Fingerprint> left = new ArrayList<>(firstIds.keySet());
    List<String> lost = List.of();
    while (!left.isEmpty()) {
      Map<String, String> turns = repeats.nextTurns(left);
      repeats.requireNoneOfOldRelease(left, false);
      repeats.requireNone(left);
      while (!left.isEmpty()) {
        List<Fingerprint> some = left.subList(0, Math.min(FILES_AT_ONCE, left.size()));
        List<String> own = some.stream().flatMap(one -> one.claimed(turns)).toList();
        Stream<String> shared =
            Stream.concat(
                some.stream().map(firstIds::get), some.stream().flatMap(f -> f.left().stream()));
        if (own.equals(lost) && !own.isEmpty()) {
          throw repeats.refusal("Table %s has had some of these files".formatted(table));
        } else if (!claim(own, shared.toList())) {
          lost = own;
          // The rival may be another run of this command, or this one's own unanswered call.
          Set<String> begun = had(left.stream().map(firstIds::get).toList());
          left.removeIf(one -> begun.contains(firstIds.get(one)));
          break;
        }
        some.clear();
      }
    }
  }

  /** Notes all these aliases, in one step, unless the table has had one of the own ones. */
  private boolean claim(List<String> own, List<String> shared) {
    Map<String, ?> claim = Map.of("aliases", own, "shared_aliases", shared);
    JsonNode won = call("sent-files", Map.of("aliases", List.of(), "claim", claim)).path("won");
    // During an upgrade, a node may know no claims.
    if (won.isMissingNode()) {
      note(Stream.concat(shared.stream(), own.stream()));
    }
    return won.asBoolean(true);
  }

  /** Those of the aliases that were noted, or that an import has left. */
  Set<String> had(List<String> aliases) {
    return batches(aliases.stream())
        .flatMap(
            some -> call("find-sent-files", Map.of("aliases", some)).path("aliases").valueStream())
        .map(JsonNode::asText)
        .collect(Collectors.toSet());
  }

  private static Stream<List<String>> batches(Stream<String> aliases) {
    return aliases.distinct().gather(Gatherers.windowFixed(ALIASES_AT_ONCE));
  }

  private JsonNode call(String name, Map<String, ?> body) {
    return api.call("POST", "/api/imports/" + Api.segment(table) + "/" + name, body);
  }
}
