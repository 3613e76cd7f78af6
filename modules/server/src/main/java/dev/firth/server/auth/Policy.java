package dev.firth.server.auth;

import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.server.auth.AccessRules.Selector;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys and {@link AccessRules} that are in force on this node. Safe for any thread. */
public final class Policy {
  private final Tokens tokens;
  private final RateLimiter rates = new RateLimiter(System::nanoTime);
  private volatile Map<Selector, Revocation> revocations = Map.of();

  Policy(Tokens tokens) {
    this.tokens = tokens;
  }

  public void enforce(AccessRules rules) {
    Map<Selector, Revocation> indexed = new HashMap<>();
    rules.revocations().forEach(rule -> indexed.put(rule.selector(), rule));
    revocations = indexed;
    rates.enforce(rules.rates());
  }

  Caller verify(String bearer) {
    return tokens.verify(bearer, this);
  }

  RateLimiter rates() {
    return rates;
  }

  /** Why a token that was once verified is no longer good, or null if it is. */
  @Nullable String objectionTo(Credential token, @Nullable String key) {
    if (!tokens.trusts(token.signer())) {
      return "The key that signed the token has been removed";
    }
    boolean revoked =
        !revocations.isEmpty()
            && (revokes(Kind.ID, token.id(), token)
                || revokes(Kind.KEY, key, token)
                || revokes(Kind.SUBJECT, token.subject(), token));
    return revoked ? "The token has been revoked" : null;
  }

  private boolean revokes(Kind kind, @Nullable String name, Credential token) {
    return name != null
        && revocations.get(new Selector(kind, name)) instanceof Revocation rule
        && (rule.issuedBeforeMs() == null || token.issuedAtMs() < rule.issuedBeforeMs());
  }
}
