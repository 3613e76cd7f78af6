package dev.firth.server.auth;

import dev.firth.runtime.api.Access;
import org.jspecify.annotations.Nullable;

/**
 * What tells one token from others, for revoking it and for the log.
 *
 * @param id its {@code jti} or, if it has none, a hash of its claims
 * @param issuedAtMs 0 if the token does not say
 * @param signer the thumbprint of the key that signed it
 * @param issuer that of the key behind the token that this one was narrowed from, or the signer
 * @param policy what may revoke it later
 */
public record Credential(
    String id,
    @Nullable String subject,
    long issuedAtMs,
    String signer,
    String issuer,
    Policy policy) {
  RateLimiter.Sender with(@Nullable String key) {
    return new RateLimiter.Sender(key, subjectOrId());
  }

  /** The subject by which owners and revocations know it, which a token that names none has too. */
  String subjectOrId() {
    return subject == null || subject.isEmpty() ? Access.TOKEN_SUBJECT + id : subject;
  }
}
