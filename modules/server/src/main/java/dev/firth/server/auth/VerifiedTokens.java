package dev.firth.server.auth;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The callers of tokens that have been verified lately, in bounded memory. Callers with equal lists
 * of tables share one, since each is also kept by its connections. Safe for any thread.
 */
final class VerifiedTokens {
  /** Enough for 40,000 tokens that each name a few tables. */
  static final long LIMIT_BYTES = 30 << 20;

  /** What an entry and a string take besides their text. */
  private static final int ENTRY_BYTES = 370;

  private static final int STRING_BYTES = 48;

  private final Map<String, Caller> callers = new ConcurrentHashMap<>();
  private final Map<List<String>, List<String>> tableLists = new HashMap<>();
  private long bytes;

  long bytes() {
    return bytes;
  }

  @Nullable Caller find(String authorization) {
    return callers.get(authorization);
  }

  /** Returns the caller to use in place of the given one. */
  synchronized Caller remember(String authorization, Caller caller) {
    if (bytes >= LIMIT_BYTES) {
      callers.clear();
      tableLists.clear();
      bytes = 0;
    }
    List<String> tables = tableLists.putIfAbsent(caller.tables(), caller.tables());
    if (tables == null) {
      tables = caller.tables();
      bytes += tables.stream().mapToLong(table -> STRING_BYTES + 2L * table.length()).sum();
    }
    if (caller.groups() != null) {
      bytes +=
          caller.groups().stream().mapToLong(group -> STRING_BYTES + 2L * group.length()).sum();
    }
    bytes += ENTRY_BYTES + authorization.length();
    Caller shared =
        new Caller(
            caller.scopes(),
            tables,
            caller.groups(),
            caller.key(),
            caller.isNode(),
            caller.expiresAtMs(),
            caller.credential());
    callers.put(authorization, shared);
    return shared;
  }
}
