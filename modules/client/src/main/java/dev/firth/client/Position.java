package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.stream.IntStream;

/**
 * The next offset in each bucket that a follower reads. Its text is JSON that both clients and
 * {@code POST /api/tables/{table}/rows} take.
 */
final class Position {
  private final ObjectNode json;
  private final ObjectNode offsets;

  private Position(ObjectNode json) {
    this.json = json;
    offsets = json.withObjectProperty("offsets");
  }

  /** From a node's list of offsets. With no buckets chosen, it has all. */
  static Position of(JsonNode listed, int... chosen) {
    JsonNode buckets = listed.path("buckets");
    Position position =
        new Position(
            JsonNodeFactory.instance
                .objectNode()
                .put("table_uuid", listed.path("uuid").asText())
                .put("stamp", listed.path("stamp").textValue())
                .put("buckets", buckets.size()));
    for (int bucket : chosen.length > 0 ? chosen : IntStream.range(0, buckets.size()).toArray()) {
      if (!buckets.has(bucket)) {
        throw new FirthException(ErrorCode.NOT_FOUND, "The table has no bucket " + bucket);
      }
      position.advance(bucket, buckets.path(bucket).path("offset").asLong());
    }
    return position;
  }

  static Position parse(String text) {
    if (Api.parse(text) instanceof ObjectNode json
        && json.path("table_uuid").isTextual()
        && json.path("buckets").asInt() > 0
        && json.path("offsets").isObject()) {
      return new Position(json);
    }
    throw new FirthException(ErrorCode.INVALID, "This is not the position of a follower");
  }

  void advance(int bucket, long next) {
    offsets.put(Integer.toString(bucket), next);
  }

  /** Notes the stamp of an answer that moves offsets, by which a node recognises a restore. */
  void stamp(String stamp) {
    json.put("stamp", stamp);
  }

  /** After a doubling, adds the new buckets that have keys of these, from their first rows. */
  void growTo(int buckets) {
    int before = json.path("buckets").asInt();
    for (int bucket = before; bucket < buckets; bucket++) {
      if (offsets.has(Integer.toString(bucket % before))) {
        offsets.putNull(Integer.toString(bucket));
      }
    }
    json.put("buckets", Math.max(before, buckets));
  }

  JsonNode json() {
    return json;
  }
}
