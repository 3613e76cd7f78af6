package dev.firth.server.auth;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.server.auth.AccessRules.Selector;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys and {@link AccessRules} that are in force on this node. Safe for any thread. */
public final class Policy {
  /** How an admin ends a restore's hold. */
  public static final String AFTER_RESTORE =
      "With a new admin token, revoke again what was revoked after the backup, and then run: firth revoke hold restore --undo";

  private static final String HELD =
      "The cluster was restored from a backup, and admits no clients yet. " + AFTER_RESTORE;
  private static final Logger LOG = LoggerFactory.getLogger(Policy.class);

  private final Tokens tokens;
  private final Freshness freshness;
  private final RateLimiter rates = new RateLimiter(System::nanoTime);
  private volatile Map<Selector, Revocation> revocations = Map.of();

  Policy(Tokens tokens, Freshness freshness) {
    this.freshness = freshness;
    this.tokens = tokens;
  }

  public void enforce(AccessRules rules) {
    Map<Selector, Revocation> indexed = new HashMap<>();
    rules.revocations().forEach(rule -> indexed.put(rule.selector(), rule));
    revocations = indexed;
    if (indexed.containsKey(AccessRules.RESTORE_HOLD)) {
      LOG.warn(HELD);
    }
    rates.enforce(rules.rates());
  }

  Caller verify(String bearer) {
    return tokens.verify(bearer, this);
  }

  String narrow(Caller caller, Credential own, TableName table) {
    return tokens.narrow(caller, own, table);
  }

  RateLimiter rates() {
    return rates;
  }

  /** Why a token that was once verified is no longer good, or null if it is. */
  @Nullable String objectionTo(Credential token, @Nullable String key) {
    if (!tokens.trusts(token.signer()) || !tokens.trusts(token.issuer())) {
      return "The key that signed the token has been removed";
    }
    boolean revoked =
        !revocations.isEmpty()
            && (revokes(Kind.ID, token.id(), token)
                || revokes(Kind.KEY, key, token)
                || revokes(Kind.SUBJECT, token.subjectOrId(), token));
    return revoked ? "The token has been revoked" : null;
  }

  /** Writes keep their order, so they are refused after a pause where other requests wait. */
  void requireFresh() {
    if (freshness.afterPause().state() != Future.State.SUCCESS) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE, "This node has been paused, and must read the access rules again");
    }
  }

  /**
   * Turns a client away while a restore's hold lasts. No node outlives a restore, so open
   * connections need no such check. Clients are told to retry, so that they wait as in an outage.
   */
  void requireNotHeld(Caller caller) {
    if (caller.isNode()
        || !(revocations.get(AccessRules.RESTORE_HOLD) instanceof Revocation hold)) {
      return;
    } else if (!caller.allows(Scope.ADMIN, null)) {
      throw new FirthException(ErrorCode.UNAVAILABLE, HELD);
    } else if (requireNonNull(caller.credential()).issuedAtMs()
        < requireNonNull(hold.issuedBeforeMs())) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, HELD);
    }
  }

  /** Whether a restore's hold is in force. */
  boolean isHeld() {
    return revocations.containsKey(AccessRules.RESTORE_HOLD);
  }

  /** Whether the token may be from a release in which {@code read} gave no streamed rows. */
  boolean holdsRowsFrom(Credential token) {
    return revokes(Kind.HOLD, AccessRules.UPGRADE_HOLD.name(), token);
  }

  private boolean revokes(Kind kind, @Nullable String name, Credential token) {
    return name != null
        && revocations.get(new Selector(kind, name)) instanceof Revocation rule
        && (rule.issuedBeforeMs() == null || token.issuedAtMs() < rule.issuedBeforeMs());
  }
}
