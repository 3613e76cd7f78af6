package dev.firth.store;

import dev.firth.runtime.Json;
import java.util.Optional;

/** A JSON record as it was read, with the ETag that a swap of it needs. */
public record Stored<T>(T value, String etag) {
  public static <T> Optional<Stored<T>> parse(Optional<Blob> found, Class<T> type) {
    return found.map(blob -> new Stored<>(Json.read(blob.bytes(), type), blob.etag()));
  }
}
