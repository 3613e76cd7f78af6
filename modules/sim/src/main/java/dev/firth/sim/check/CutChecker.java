package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Holds each version to its {@code firth.complete-through-ms}, by the times at which clients sent
 * their writes and were answered. However wrong the clocks are, a version must hold every write
 * that was acknowledged before one of its own was sent.
 */
final class CutChecker {
  private static final class Table {
    /** For each bucket, the rows that have been looked at. */
    final Map<Integer, Long> seen = new HashMap<>();

    @Nullable Write lastSent;
  }

  private final World world;
  private final Ledger ledger;
  private final Map<UUID, Table> tables = new HashMap<>();
  private long clockErrorMs;

  CutChecker(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
  }

  /** From now on, some node's time may have been off by this much. */
  void allowClockError(long ms) {
    clockErrorMs = Math.max(clockErrorMs, ms);
  }

  /** Checks a new version, whose rows the buckets' histories already count as committed. */
  void check(UUID uuid, int buckets, JsonNode summary) {
    if (buckets == 0) {
      return;
    }
    long throughMs = Long.parseLong(summary.required("firth.complete-through-ms").asText());
    if (!summary.required("firth.cut").asBoolean()) {
      fail(throughMs, "is no cut in time");
    }
    if (throughMs > world.wallMs() + clockErrorMs) {
      world.fail("P5 cut", "a version is complete through " + throughMs + ", which is yet to come");
    }
    Table table = tables.computeIfAbsent(uuid, _ -> new Table());
    Write firstLacked = null;
    for (int bucket = 0; bucket < buckets; bucket++) {
      History history = ledger.history(uuid, bucket);
      for (long row = table.seen.getOrDefault(bucket, 0L); row < history.rows.size(); row++) {
        Write write = history.rows.get((int) row);
        if (row < history.committed) {
          requireSiblings(write);
          if (table.lastSent == null || write.sentWallMs > table.lastSent.sentWallMs) {
            table.lastSent = write;
          }
        } else if (write.acknowledged() && write.ackedWallMs < throughMs - clockErrorMs) {
          fail(throughMs, "lacks " + write + ", acknowledged at " + write.ackedWallMs);
        } else if (write.acknowledged()
            && (firstLacked == null || write.ackedWallMs < firstLacked.ackedWallMs)) {
          firstLacked = write;
        }
      }
      table.seen.put(bucket, history.committed);
    }
    if (table.lastSent instanceof Write last && last.sentWallMs > throughMs + clockErrorMs) {
      fail(throughMs, "holds " + last + ", sent at " + last.sentWallMs);
    }
    if (table.lastSent instanceof Write last
        && firstLacked != null
        && firstLacked.ackedWallMs < last.sentWallMs) {
      fail(throughMs, "holds " + last + ", and lacks the earlier " + firstLacked);
    }
  }

  private void requireSiblings(Write write) {
    for (Write sibling : write.siblings) {
      if (!sibling.visible()) {
        world.fail("P5 whole write", "a version holds " + write + ", and lacks " + sibling);
      }
    }
  }

  private void fail(long throughMs, String what) {
    world.fail("P5 cut", "a version that is complete through " + throughMs + " " + what);
  }
}
