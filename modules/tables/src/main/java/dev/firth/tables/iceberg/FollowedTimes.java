package dev.firth.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import java.util.List;
import java.util.Map;

/**
 * An object that an erasure's root keeps for followers, with the times of rows whose files lack
 * them.
 */
public record FollowedTimes(String uri, long bytes) {
  private static final String FIELD = "firth.followed-times";

  /** Those that a root's summary names. */
  public static List<FollowedTimes> in(JsonNode summary) {
    return summary.path(FIELD).textValue() instanceof String json
        ? List.of(Json.read(json.getBytes(UTF_8), FollowedTimes[].class))
        : List.of();
  }

  public static Snap stamp(Snap root, List<FollowedTimes> pages) {
    return pages.isEmpty()
        ? root
        : root.withSummary(Map.of(FIELD, new String(Json.write(pages), UTF_8)));
  }
}
