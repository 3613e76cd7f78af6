package dev.firth.server.stream;

import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The tables that one thread's requests have lately named, so that names are not decoded again. */
final class TableRefs {
  private static final long FORGOTTEN_MS = 300_000;

  private final Map<UUID, TableRef> refs = new HashMap<>();
  private long ageMs;

  @Nullable TableRef find(UUID uuid) {
    return refs.get(uuid);
  }

  /** The table must be known to have this name. */
  void remember(TableRef table) {
    refs.put(table.uuid(), table);
  }

  void age(long elapsedMs) {
    ageMs += elapsedMs;
    if (ageMs > FORGOTTEN_MS) {
      ageMs = 0;
      refs.clear();
    }
  }
}
