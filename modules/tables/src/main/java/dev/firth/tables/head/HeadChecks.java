package dev.firth.tables.head;

import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Stored;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What this process knows of every head that it has met, against which each later read is checked.
 * A head is never deleted and its counter only rises. Unlike the heads themselves, this is never
 * evicted: it takes a few dozen bytes for each name.
 */
final class HeadChecks {
  private final Map<TableName, Long> counters = new HashMap<>();
  private final Map<TableName, UUID> tables = new HashMap<>();

  /** The least counter that a read which begins now may find. It is 0 for a name never met. */
  long floor(TableName name) {
    return counters.getOrDefault(name, 0L);
  }

  void exists(TableName name) {
    counters.putIfAbsent(name, 1L);
  }

  /** Takes note of a head that was on the store. */
  void saw(TableName name, Head head) {
    if (head.counter() >= Math.max(1, floor(name))) {
      counters.put(name, head.counter());
      if (head.table() instanceof Head.Table table) {
        tables.put(name, table.uuid());
      }
    }
  }

  /** The table in whose folder a key lies, if this process has met it. */
  @Nullable TableName tableOf(String key) {
    return tables.entrySet().stream()
        .filter(table -> key.startsWith(Keys.table(table.getValue())))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(null);
  }

  /** Parses what the store held for a head, unless that is the one already at hand. */
  static StoredHead parse(TableName name, Optional<Blob> found, StoredHead atHand) {
    if (found.isEmpty()) {
      return StoredHead.ABSENT;
    }
    return found.get().etag().equals(atHand.etag())
        ? atHand
        : new StoredHead(Stored.require(Keys.head(name), found, Head.class).value(), found.get());
  }

  static void requireAtLeast(TableName name, Head head, long floor) {
    if (head.counter() < floor) {
      throw head.counter() == 0
          ? DamagedException.missing(Keys.head(name))
          : DamagedException.wentBack(Keys.head(name), floor, head.counter());
    }
  }
}
