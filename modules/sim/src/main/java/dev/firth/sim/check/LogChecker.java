package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Follows every log's unbroken prefix. Each entry that enters one must be from the owner that its
 * bucket's record names, and have the offset that follows from all before it. It becomes real when
 * {@link BundleChecker} knows that it and those count.
 */
final class LogChecker {
  private record Tenure(UUID table, int bucket, long epoch) {}

  private static final class Log {
    /** The first thing that was ever stored in each slot. */
    final Map<Long, byte[]> slots = new HashMap<>();

    /** The offset that each bucket's next entry must be stored with. */
    final Map<Tenure, Long> offsets = new HashMap<>();

    /** The tentative parts, by slot and index, and then by table. */
    final Map<String, SegmentView.Part> tentative = new HashMap<>();

    long end;
    boolean sealed;
  }

  private final World world;
  private final Ledger ledger;
  private final Map<String, Log> logs = new HashMap<>();

  LogChecker(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
  }

  void changed(String incarnation, long slot, byte @Nullable [] segment) {
    Log log = logs.computeIfAbsent(incarnation, _ -> new Log());
    if (segment == null) {
      if (log.sealed && slot == log.end) {
        world.fail("fences stay", "the seal of " + incarnation + " was deleted");
      }
      return;
    }
    if (log.slots.putIfAbsent(slot, segment) != null) {
      world.mark("a put fills a slot that had been trimmed");
    } else if (slot > log.end && !SegmentView.isSeal(segment)) {
      world.mark(log.sealed ? "a segment lands beyond a seal" : "a segment lands beyond a hole");
    }
    while (!log.sealed && log.slots.get(log.end) instanceof byte[] next) {
      if (SegmentView.isSeal(next)) {
        log.sealed = true;
        world.mark(log.slots.size() > log.end + 1 ? "a seal fills a hole" : "a log is sealed");
      } else {
        Map<UUID, Integer> counts = new HashMap<>();
        for (SegmentView.Part part : SegmentView.parts(next)) {
          logged(incarnation, log, counts.merge(part.table(), 1, Integer::sum) - 1, part);
        }
        log.end++;
      }
    }
  }

  long end(String incarnation) {
    return logs.get(incarnation) instanceof Log log ? log.end : 0;
  }

  private void logged(String incarnation, Log log, int index, SegmentView.Part part) {
    BundleChecker.Bundle bundle = null;
    if (part.note().has("begin")) {
      ledger.bundles.begun(incarnation, part.table(), part.note().get("begin"));
    } else if (part.note().has("tentative")) {
      bundle = ledger.bundles.partLogged(incarnation, part.table(), part.note().get("tentative"));
      log.tentative.put(log.end + "." + index + " of " + part.table(), part);
    } else if (part.note().has("abort")) {
      abortLogged(log, part.table(), part.note().get("abort").required("part"));
    }
    for (SegmentView.Share share : part.shares()) {
      History history = ledger.history(share.table(), share.bucket());
      Tenure tenure = new Tenure(share.table(), share.bucket(), share.epoch());
      long expected =
          log.offsets.getOrDefault(tenure, ledger.origin(share.table()) + history.rows.size());
      log.offsets.put(tenure, expected + share.rowCount());
      boolean owns = history.owner.equals(incarnation) && history.epoch == share.epoch();
      // Nodes that have not yet heard of a drop may log anything, and none of it is ever read.
      if (!owns && !ledger.dropped(share.table())) {
        world.fail(
            "P6 one owner",
            "%s logged %s, but the owner is %s at epoch %d"
                .formatted(incarnation, share, history.owner, history.epoch));
      } else if (share.offset() != expected && !ledger.dropped(share.table())) {
        world.fail("gapless offsets", share + " should be at " + expected);
      }
      ledger.bundles.logged(history, share, bundle);
    }
  }

  private void abortLogged(Log log, UUID table, JsonNode id) {
    String name = id.required("slot") + "." + id.required("index") + " of " + table;
    if (!(log.tentative.remove(name) instanceof SegmentView.Part aborted)) {
      world.fail("gapless offsets", "part " + name + " is aborted twice, or was never tentative");
      return;
    }
    ledger.bundles.abortLogged(aborted.note().get("tentative"));
    for (SegmentView.Share share : aborted.shares()) {
      log.offsets.merge(
          new Tenure(table, share.bucket(), share.epoch()), (long) -share.rowCount(), Long::sum);
    }
  }
}
