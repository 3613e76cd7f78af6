package dev.firth.server.auth;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.api.Access;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a verified token allows. Every check also looks at the clock, so a connection may keep its
 * caller for as long as it lasts.
 *
 * @param scopes {@code ADMIN} includes the others
 * @param tables patterns: {@code *}, {@code namespace.*} or {@code namespace.table}
 * @param key if present, the only bucket key whose rows and write IDs the caller may use
 * @param isNode whether this is another node, whose shares are already checked
 */
public record Caller(
    Set<Scope> scopes, List<String> tables, @Nullable String key, boolean isNode, long expiresAtMs)
    implements Access {
  public static final String ALL_TABLES = "*";
  public static final long NEVER = Long.MAX_VALUE;

  /** Everyone, where nodes run without tokens. */
  public static final Caller UNRESTRICTED = node(NEVER);

  /** The sender of a request that needs no token. */
  public static final Caller NOBODY = new Caller(Set.of(), List.of(), null, false, NEVER);

  static Caller node(long expiresAtMs) {
    return new Caller(EnumSet.of(Scope.ADMIN), List.of(ALL_TABLES), null, true, expiresAtMs);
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
  public boolean sees(String namespace) {
    return Arrays.stream(Scope.values()).anyMatch(this::holds)
        && tables.stream()
            .anyMatch(
                pattern -> reaches(pattern, namespace) || pattern.startsWith(namespace + "."));
  }

  @Override
  public void require(Scope scope, @Nullable TableName table) {
    requireUnexpired();
    Access.super.require(scope, table);
  }

  /** Whether it has some scope on the table. That is enough to learn its schema and its owners. */
  public boolean knows(TableName table) {
    return !scopes.isEmpty() && covers(table);
  }

  public void requireAny(TableName table) {
    requireUnexpired();
    if (!knows(table)) {
      throw new FirthException(ErrorCode.FORBIDDEN, "The token has no scope on " + table);
    }
  }

  /** Requires the right to use a write ID in a table. The rows' keys are checked apart. */
  public void requireWrite(TableName table, String id) {
    require(Scope.WRITE, table);
    if (!mayUse(id)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN,
          "The token is bound to the key '%1$s', so its write IDs must be '%1$s:N' or '%1$s/RUN:N'"
              .formatted(key));
    }
  }

  /** Whether a write ID is one of the token's own, if it is bound to a key. */
  public boolean mayUse(String id) {
    return key == null || key.equals(keyNamedBy(id));
  }

  /** Requires that encoded rows all have the token's key, if it is bound to one. */
  public void requireOwnRows(RowSchema schema, ByteBuffer rows, int rowCount) {
    if (key != null && !schema.allKeysEqual(rows, rowCount, key)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN, "The token may write only rows whose key is '" + key + "'");
    }
  }

  public void requireUnexpired() {
    if (isExpired()) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, "The token has expired");
    }
  }

  public boolean isExpired() {
    return expiresAtMs != NEVER && System.currentTimeMillis() >= expiresAtMs;
  }

  /** Refuses a grant that would not limit its holder as it seems to. */
  void requireSound() {
    if (key != null && !scopes.equals(Set.of(Scope.WRITE))) {
      throw new IllegalArgumentException("A token with a key can have only the scope 'write'");
    }
    if (key != null && (key.isEmpty() || key.contains("/"))) {
      throw new IllegalArgumentException("A token's key cannot be empty or hold a slash");
    }
    for (String pattern : tables) {
      if (!pattern.matches("\\*|[^*]+\\.(\\*|[^*.]+)")) {
        throw new IllegalArgumentException(
            "Tables are named as *, namespace.* or namespace.table, not as '" + pattern + "'");
      }
    }
  }

  /** An ID names at most one key, so two keys never share an ID. */
  private static @Nullable String keyNamedBy(String id) {
    int end = id.lastIndexOf(':');
    int slash = id.indexOf('/');
    return end < 0 ? null : id.substring(0, slash >= 0 && slash < end ? slash : end);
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
    return !isExpired() && (scopes.contains(scope) || scopes.contains(Scope.ADMIN));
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
