package dev.firth.tables.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.IcebergCall;
import dev.firth.tables.RequestIds;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * What lets a client repeat a request to the catalog.
 *
 * @param requestId also covers the request's contents, so that another request under a used key is
 *     not taken for a repeat and dropped
 */
record IdempotencyKey(UUID key, String requestId) {
  static Optional<IdempotencyKey> of(ApiRequest request) {
    return IcebergCall.of(request)
        .key()
        .or(() -> Optional.ofNullable(request.query().get("commitId")))
        .map(IdempotencyKey::parse)
        .map(key -> new IdempotencyKey(key, requestId(key, request)));
  }

  /** Whether the request may have been made and since forgotten. A UUID of version 7 has a time. */
  boolean hasExpired(long nowMs) {
    return key.version() == 7
        && nowMs - (key.getMostSignificantBits() >>> 16) > RequestIds.LIFETIME.toMillis();
  }

  private static String requestId(UUID key, ApiRequest request) {
    CRC32C body = new CRC32C();
    body.update(request.body());
    String all = key + " " + request.method() + " " + body.getValue();
    return UUID.nameUUIDFromBytes(all.getBytes(UTF_8)) + RequestIds.SUFFIX;
  }

  private static UUID parse(String text) {
    try {
      return UUID.fromString(text);
    } catch (IllegalArgumentException e) {
      throw new FirthException(ErrorCode.INVALID, "commitId must be a UUID", e);
    }
  }
}
