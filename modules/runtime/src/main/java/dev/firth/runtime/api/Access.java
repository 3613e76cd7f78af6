package dev.firth.runtime.api;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the sender of a request may do. */
public interface Access {
  /** The access of every request on a node that runs without tokens. */
  Access OPEN = (_, _) -> true;

  /** Before a token's ID, it makes the subject of a token that names none. */
  String TOKEN_SUBJECT = "token:";

  /** The kinds of thing that a token can allow. */
  enum Scope {
    READ,
    WRITE,
    /** Its writes may add columns to a table that allows that. */
    EVOLVE,
    IMPORT,
    ADMIN
  }

  /** Whether the scope is granted on a table, or on the whole cluster when the table is null. */
  boolean allows(Scope scope, @Nullable TableName table);

  /** Whether the caller has the scope on some table that is, or could be, in a namespace. */
  default boolean allowsIn(Scope scope, String namespace) {
    return allows(scope, null);
  }

  /** Whether the caller has the scope on any table at all. */
  default boolean allowsAnywhere(Scope scope) {
    return allows(scope, null);
  }

  /** Whether the caller may use this consumer group, given that it may read the group's tables. */
  default boolean allowsGroup(String group) {
    return allowsAnywhere(Scope.READ);
  }

  /** Whom the token was issued to, or null without a token. */
  default @Nullable String subject() {
    return null;
  }

  /**
   * Whether a group or lease with this owner is a subject's. Up to release 0.5.0, all tokens
   * without a subject stored the empty owner, and they go on sharing what has it.
   */
  static boolean owns(@Nullable String subject, String owner) {
    return subject != null
        && (owner.equals(subject) || (owner.isEmpty() && subject.startsWith(TOKEN_SUBJECT)));
  }

  /** Whether the caller may know of a namespace: it has a scope in it, or in one below. */
  default boolean sees(String namespace) {
    return allows(Scope.READ, null);
  }

  /**
   * A token that allows what the caller may do on this table and nothing else, and ends when the
   * one that it sent does. Empty if no token for just this table would be accepted. Nodes without
   * tokens give back what was sent, which a proxy before them may need.
   */
  default Optional<String> tokenOnlyFor(TableName table, String sent) {
    return Optional.of(sent);
  }

  default void require(Scope scope, @Nullable TableName table) {
    if (!allows(scope, table)) {
      throw forbidden(scope, table == null ? "the cluster" : table.toString());
    }
  }

  /** For a request that names its table in its body, which is not to be parsed for just anyone. */
  default void requireAnywhere(Scope scope) {
    if (!allowsAnywhere(scope)) {
      throw forbidden(scope, "any table");
    }
  }

  private static FirthException forbidden(Scope scope, String where) {
    return new FirthException(
        ErrorCode.FORBIDDEN,
        "The token lacks the scope '%s' on %s"
            .formatted(scope.name().toLowerCase(Locale.ROOT), where));
  }
}
