package dev.firth.tables.commit;

import dev.firth.store.DamagedException;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.TableRef;
import java.util.stream.LongStream;

/**
 * Tells a dropped table from a damaged head. Whoever hears of a drop discards the table's log and
 * write IDs, so it is not enough that a head lacks the table: the head must once have had it.
 */
final class Drops {
  private Drops() {}

  /** Fails unless the head is one that the table was created in, or a later one. */
  static void requireOnceHeld(TableRef table, Head head) {
    if (!onceHeld(table, head)) {
      String key = Keys.head(table.name());
      throw head.counter() == 0
          ? DamagedException.missing(key)
          : new DamagedException(key, "has gone back to before table " + table.uuid());
    }
  }

  /** A table's UUID shows which generation of its name it is. */
  static boolean onceHeld(TableRef table, Head head) {
    long half = table.uuid().getMostSignificantBits();
    return head.visible(table.uuid()).isPresent()
        || LongStream.iterate(head.generation() - 1, past -> past >= 0, past -> past - 1)
            .anyMatch(past -> TableRules.uuid(table.name(), past, half).equals(table.uuid()));
  }
}
