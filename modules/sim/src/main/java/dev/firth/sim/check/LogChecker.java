package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows every log's unbroken prefix, which is what makes a write real. Each share that enters one
 * must be new, in order, at its bucket's next offset, and from the owner that the record names. A
 * tentative share becomes real, and is judged, when its round is committed.
 */
final class LogChecker {
  private static final class Log {
    /** The first thing that was ever stored in each slot. */
    final Map<Long, byte[]> slots = new HashMap<>();

    long end;
    boolean sealed;
  }

  private record Tentative(String incarnation, SegmentView.Share share) {}

  private static final class Term {
    final List<Tentative> undecided = new ArrayList<>();
    long committed;
    boolean closed;
  }

  private final World world;
  private final Ledger ledger;
  private final Map<String, Log> logs = new HashMap<>();
  private final Map<Long, Term> terms = new HashMap<>();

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
        SegmentView.shares(next).forEach(share -> logged(incarnation, share));
        log.end++;
      }
    }
  }

  long end(String incarnation) {
    return logs.get(incarnation) instanceof Log log ? log.end : 0;
  }

  void termReplaced(long id, JsonNode record) {
    terms.computeIfAbsent(id, _ -> new Term()).committed = record.required("committed").asLong();
  }

  void termChanged(long id, JsonNode record) {
    Term term = terms.computeIfAbsent(id, _ -> new Term());
    boolean closes = record.required("closed").asBoolean();
    long committed = record.required("committed").asLong();
    if (term.closed || committed != term.committed + (closes ? 0 : 1)) {
      world.fail("fences stay", "a term at round " + term.committed + " became " + record);
    }
    term.committed = committed;
    term.closed = closes;
    if (!term.undecided.isEmpty()) {
      world.mark(closes ? "a logged round is aborted" : "a round is committed");
    }
    if (!closes) {
      term.undecided.forEach(tentative -> durable(tentative.incarnation(), tentative.share()));
    }
    term.undecided.clear();
  }

  private void logged(String incarnation, SegmentView.Share share) {
    if (share.round() == 0) {
      durable(incarnation, share);
      return;
    }
    Term term = terms.computeIfAbsent(share.term(), _ -> new Term());
    if (share.round() != term.committed + 1) {
      world.fail("P1 durable", share + " was logged with its term at round " + term.committed);
    }
    term.undecided.add(new Tentative(incarnation, share));
  }

  private void durable(String incarnation, SegmentView.Share share) {
    History history = ledger.history(share.table(), share.bucket());
    Write write = history.sent.get(share.id());
    boolean owns = history.owner.equals(incarnation) && history.epoch == share.epoch();
    if (write == null || write.rowCount != share.rowCount()) {
      world.fail("P2 unaltered", "nobody sent " + share);
    } else if (ledger.dropped(share.table())) {
      // Nodes that have not yet heard of the drop may log anything, and none of it is ever read.
      write.loggedAfterDrop = true;
    } else if (!owns) {
      world.fail(
          "P6 one owner",
          "%s logged %s, but the owner is %s at epoch %d"
              .formatted(incarnation, share, history.owner, history.epoch));
    } else if (write.durable()) {
      world.fail("P2 once", write + " was logged at " + write.offset + " and " + share.offset());
    } else if (share.offset() != history.rows.size()) {
      world.fail("gapless offsets", share + " should be at " + history.rows.size());
    } else if (write.previous != null && !write.previous.durable()) {
      world.fail("P3 stream order", write + " was logged before " + write.previous.id);
    } else {
      write.offset = share.offset();
      write.epoch = share.epoch();
      history.rows.addAll(Collections.nCopies(write.rowCount, write));
    }
  }
}
