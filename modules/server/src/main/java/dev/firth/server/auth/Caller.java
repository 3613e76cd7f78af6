package dev.firth.server.auth;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Home;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a verified token allows. Every check also looks at the clock and at revocations, so a
 * connection may keep its caller for as long as it lasts.
 *
 * @param scopes {@code ADMIN} includes the others
 * @param tables patterns: {@code *}, {@code namespace.*} or {@code namespace.table}
 * @param groups patterns of consumer groups: an ID, or its beginning and then {@code *}. Null
 *     stands for all, but lets the caller change only its subject's own.
 * @param key if present, the only bucket key whose rows and write IDs the caller may use
 * @param isNode whether this is another node, whose shares are already checked
 * @param credential null if there is no token
 */
public record Caller(
    Set<Scope> scopes,
    List<String> tables,
    @Nullable List<String> groups,
    @Nullable String key,
    boolean isNode,
    long expiresAtMs,
    @Nullable Credential credential)
    implements Access {
  public static final String ALL_TABLES = "*";
  public static final long NEVER = Long.MAX_VALUE;

  /** Everyone, where nodes run without tokens. */
  public static final Caller UNRESTRICTED = node(NEVER, null);

  /** The sender of a request that needs no token. */
  public static final Caller NOBODY = new Caller(Set.of(), List.of(), null, false, NEVER);

  /** A caller without a token, whom nothing can revoke. */
  public Caller(
      Set<Scope> scopes,
      List<String> tables,
      @Nullable String key,
      boolean isNode,
      long expiresAtMs) {
    this(scopes, tables, null, key, isNode, expiresAtMs, null);
  }

  static Caller node(long expiresAtMs, @Nullable Credential credential) {
    return new Caller(
        EnumSet.of(Scope.ADMIN), List.of(ALL_TABLES), null, null, true, expiresAtMs, credential);
  }

  @Override
  public boolean allows(Scope scope, @Nullable TableName table) {
    return holds(scope) && covers(table);
  }

  @Override
  public boolean allowsIn(Scope scope, String namespace) {
    return holds(scope) && tables.stream().anyMatch(pattern -> reaches(pattern, namespace));
  }

  @Override
  public boolean allowsAnywhere(Scope scope) {
    return holds(scope) && !tables.isEmpty();
  }

  @Override
  public boolean allowsGroup(String group) {
    return allowsAnywhere(Scope.READ)
        && !isKeptFromRows()
        && groupPatterns().stream()
            .anyMatch(
                pattern ->
                    pattern.endsWith("*")
                        ? group.regionMatches(0, pattern, 0, pattern.length() - 1)
                        : group.equals(pattern));
  }

  @Override
  public @Nullable String subject() {
    return credential == null ? null : credential.subjectOrId();
  }

  @Override
  public Optional<String> tokenOnlyFor(TableName table, String sent) {
    if (credential == null) {
      return Optional.of(sent);
    }
    // A restore's hold lets in only tokens for all tables.
    return covers(table) && !table.toString().contains("*") && !credential.policy().isHeld()
        ? Optional.of(credential.policy().narrow(this, credential, table))
        : Optional.empty();
  }

  /** Requires the right to read a table's streamed rows from the nodes. */
  public void requireRows(TableName table) {
    require(Scope.READ, table);
    if (isKeptFromRows()) {
      throw new FirthException(
          ErrorCode.FORBIDDEN,
          "The token may be from before release 0.4.0, when 'read' gave no streamed rows."
              + " Make a new one, or allow all such with: firth revoke hold upgrade --undo");
    }
  }

  private boolean isKeptFromRows() {
    return credential != null
        && !scopes.contains(Scope.ADMIN)
        && credential.policy().holdsRowsFrom(credential);
  }

  @Override
  public boolean sees(String namespace) {
    return Arrays.stream(Scope.values()).anyMatch(this::holds)
        && tables.stream()
            .anyMatch(
                pattern -> reaches(pattern, namespace) || pattern.startsWith(namespace + "."));
  }

  @Override
  public void require(Scope scope, @Nullable TableName table) {
    if (!allows(scope, table)) {
      requireValid();
      Access.super.require(scope, table);
    }
  }

  /** Whether it has some scope on the table. That is enough to learn its schema and its owners. */
  public boolean knows(TableName table) {
    return !scopes.isEmpty() && covers(table);
  }

  public void requireAny(TableName table) {
    requireValid();
    if (!knows(table)) {
      throw new FirthException(ErrorCode.FORBIDDEN, "The token has no scope on " + table);
    }
  }

  /** Requires the right to use a write ID in a table. The rows' keys are checked apart. */
  public void requireWrite(TableName table, String id) {
    require(Scope.WRITE, table);
    if (credential != null && !isNode) {
      credential.policy().requireFresh();
    }
    if (!mayUse(id)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN,
          "The token is bound to the key '%1$s', so its write IDs must be '%1$s:N' or '%1$s/RUN:N'"
              .formatted(key));
    }
  }

  /** Whether a write ID is one of the token's own, if it is bound to a key. */
  public boolean mayUse(String id) {
    return key == null || key.equals(Home.keyNamedBy(id));
  }

  /** Requires that encoded rows all have the token's key, if it is bound to one. */
  public void requireOwnRows(RowSchema schema, ByteBuffer rows, int rowCount) {
    if (key != null && !schema.allKeysEqual(rows, rowCount, key)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN, "The token may write only rows whose key is '" + key + "'");
    }
  }

  /**
   * Counts bytes of rows against the caller's rates and returns null, unless one is exceeded. While
   * the table is not known, only the key's rate applies.
   */
  public RateLimiter.@Nullable Excess trySpend(@Nullable TableName table, long bytes) {
    return credential == null
        ? null
        : credential.policy().rates().spend(credential.with(key), table, bytes);
  }

  /** As {@link #trySpend}, but throws {@link ErrorCode#OVERLOADED}. */
  public void spend(@Nullable TableName table, long bytes) {
    if (trySpend(table, bytes) instanceof RateLimiter.Excess excess) {
      throw excess.refusal();
    }
  }

  /**
   * Counts a write whose rows were refused, since checking them was work too. Gives its answer: the
   * refusal, or one for exceeding a rate.
   */
  public FirthException countRefused(
      @Nullable TableName table, long sentBytes, FirthException refusal) {
    return refusal.code().isMisfit()
            && trySpend(table, sentBytes) instanceof RateLimiter.Excess excess
        ? excess.refusal()
        : refusal;
  }

  /** How many bytes of rows the caller's rates allow now. */
  public long spendable(TableName table) {
    return credential == null
        ? Long.MAX_VALUE
        : credential.policy().rates().available(credential.with(key), table);
  }

  public void requireValid() {
    if (whyInvalid() instanceof String reason) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, reason);
    }
  }

  public boolean isValid() {
    return whyInvalid() == null;
  }

  private @Nullable String whyInvalid() {
    if (expiresAtMs != NEVER && System.currentTimeMillis() >= expiresAtMs) {
      return "The token has expired";
    }
    return credential == null ? null : credential.policy().objectionTo(credential, key);
  }

  /** Refuses a grant that would not limit its holder as it seems to. */
  void requireSound() {
    if (key != null
        && !(scopes.contains(Scope.WRITE)
            && Set.of(Scope.WRITE, Scope.EVOLVE).containsAll(scopes))) {
      throw new IllegalArgumentException(
          "A token with a key can have only the scope 'write', and with it 'evolve'");
    }
    if (key != null && (key.isEmpty() || key.contains("/"))) {
      throw new IllegalArgumentException("A token's key cannot be empty or hold a slash");
    }
    for (String pattern : groupPatterns()) {
      if (!pattern.matches("[^*]+|[^*]*\\*")) {
        throw new IllegalArgumentException(
            "Groups are named as *, prefix* or by their ID, not as '" + pattern + "'");
      }
    }
    for (String pattern : tables) {
      // Refusals quote these patterns, and are logged.
      if (pattern.chars().anyMatch(Character::isISOControl)) {
        throw new IllegalArgumentException("A table's name has no control characters");
      } else if (!pattern.matches("\\*|[^*]+\\.(\\*|[^*.]+)")) {
        throw new IllegalArgumentException(
            "Tables are named as *, namespace.* or namespace.table, not as '" + pattern + "'");
      }
    }
  }

  private List<String> groupPatterns() {
    return Objects.requireNonNullElse(groups, List.of("*"));
  }

  private boolean covers(@Nullable TableName table) {
    for (String pattern : tables) {
      if (pattern.equals(ALL_TABLES) || (table != null && matches(pattern, table.toString()))) {
        return true;
      }
    }
    return false;
  }

  private boolean holds(Scope scope) {
    return isValid() && (scopes.contains(scope) || scopes.contains(Scope.ADMIN));
  }

  private static boolean reaches(String pattern, String namespace) {
    return pattern.equals(ALL_TABLES)
        || matches(pattern, namespace + "." + pattern.substring(pattern.lastIndexOf('.') + 1));
  }

  private static boolean matches(String pattern, String table) {
    return pattern.endsWith(".*")
        ? table.regionMatches(0, pattern, 0, pattern.length() - 1)
        : table.equals(pattern);
  }
}
