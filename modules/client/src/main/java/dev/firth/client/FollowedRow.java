package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A row that a {@link Follower} has read.
 *
 * @param json the row as one line of JSON: its columns as writes take them, and then {@code
 *     _bucket} and {@code _offset}
 * @param values the same, parsed
 */
public record FollowedRow(String json, JsonNode values) {
  public int bucket() {
    return values.path("_bucket").asInt();
  }

  public long offset() {
    return values.path("_offset").asLong();
  }
}
