package dev.firth.store;

import dev.firth.runtime.Json;
import dev.firth.wire.FirthException;
import java.util.Optional;

/** A JSON record as it was read, with the ETag that a swap of it needs. */
public record Stored<T>(T value, String etag) {
  public static <T> Optional<Stored<T>> parse(Optional<Blob> found, Class<T> type) {
    return found.map(blob -> new Stored<>(Json.read(blob.bytes(), type), blob.etag()));
  }

  /** A record that must exist. Fails with a {@link DamagedException} if it cannot be had. */
  public static <T> Stored<T> require(String key, Optional<Blob> found, Class<T> type) {
    try {
      return parse(found, type).orElseThrow(() -> DamagedException.missing(key));
    } catch (FirthException e) {
      throw DamagedException.from(key, e);
    }
  }
}
