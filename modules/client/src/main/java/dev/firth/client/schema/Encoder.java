package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.RowWriter;

/** Writes Java values of one Iceberg type in the row format. */
public interface Encoder {
  /** Throws {@link Misfit} for a value that the type cannot hold, leaving part of it written. */
  void write(Object value, RowWriter out);

  /** The encoder of a type in Iceberg's JSON. */
  static Encoder of(JsonNode type) {
    if (type.isTextual()) {
      return Primitives.encoder(type.asText());
    }
    return switch (type.path("type").asText()) {
      case "list" -> Containers.list(type);
      case "map" -> Containers.map(type);
      default -> new StructEncoder(type.path("fields"));
    };
  }
}
