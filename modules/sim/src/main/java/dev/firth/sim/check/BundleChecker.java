package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Makes the logs' entries real, in each bucket's order, as their bundles are decided.
 *
 * <p>An abort shows on the store before it has any effect. A commit does not, so a bundle counts as
 * committed from when anything rests on it: an answer, a version or a record. It must then be whole
 * in the logs, and may never be aborted.
 */
final class BundleChecker {
  static final class Bundle {
    final String name;
    final Set<String> logs = new HashSet<>();
    final Set<History> histories = new LinkedHashSet<>();
    @Nullable UUID table;
    @Nullable List<String> owners;
    @Nullable Bundle after;
    @Nullable Boolean committed;

    private Bundle(String name) {
      this.name = name;
    }
  }

  /** An entry in a log's prefix. It has no bundle if it counts by itself. */
  record Entry(SegmentView.Share share, @Nullable Bundle bundle) {}

  private static final class Coordinator {
    final NavigableMap<Long, Bundle> bundles = new TreeMap<>();
    long decidedBelow;
    boolean hasVerdict;
  }

  private record Id(UUID table, String text) {}

  private final World world;
  private final Ledger ledger;
  private final Map<String, Coordinator> coordinators = new HashMap<>();

  /** For each ID that has added rows, the write that has. */
  private final Map<Id, Long> used = new HashMap<>();

  BundleChecker(World world, Ledger ledger) {
    this.world = world;
    this.ledger = ledger;
  }

  void begun(String coordinator, UUID table, JsonNode note) {
    Bundle bundle = bundle(coordinator, note.required("bundle").asLong());
    List<String> owners = new ArrayList<>();
    note.required("owners").forEach(owner -> owners.add(owner.asText()));
    long after = note.required("after").asLong();
    bundle.table = table;
    bundle.owners = owners;
    bundle.after = after == 0 ? null : bundle(coordinator, after);
  }

  Bundle partLogged(String incarnation, UUID table, JsonNode note) {
    Bundle bundle = bundleOf(note);
    bundle.table = table;
    if (!bundle.logs.add(incarnation)) {
      world.fail("P2 once", incarnation + " has logged its part of " + bundle.name + " twice");
    }
    return bundle;
  }

  void abortLogged(JsonNode note) {
    Bundle bundle = bundleOf(note);
    world.mark("an owner logs an abort");
    if (!Boolean.FALSE.equals(bundle.committed)) {
      world.fail("one outcome", bundle.name + " was dropped before its abort was on the store");
    }
  }

  void logged(History history, SegmentView.Share share, @Nullable Bundle bundle) {
    if (bundle != null) {
      bundle.histories.add(history);
    }
    history.unsettled.add(new Entry(share, bundle));
    advance(history);
  }

  /** Takes in what a coordinator's record says. */
  void recorded(String id, long below, List<Long> aborted) {
    aborted.forEach(number -> abort(bundle(id, number)));
    Coordinator coordinator = coordinator(id);
    if (below > coordinator.decidedBelow) {
      List.copyOf(coordinator.bundles.subMap(coordinator.decidedBelow, below).values()).stream()
          .filter(bundle -> bundle.committed == null)
          .forEach(this::commit);
      coordinator.decidedBelow = below;
    }
  }

  void verdict(String id, JsonNode verdict) {
    Coordinator coordinator = coordinator(id);
    if (coordinator.hasVerdict) {
      world.fail("fences stay", "the verdict on " + id + " was replaced");
    }
    Set<Long> committed = new HashSet<>();
    verdict.required("committed").forEach(number -> committed.add(number.asLong()));
    new TreeMap<>(coordinator.bundles.tailMap(coordinator.decidedBelow))
        .forEach(
            (number, bundle) -> {
              if (committed.contains(number)) {
                world.mark("heirs commit a bundle");
                commit(bundle);
              } else {
                world.mark("heirs abort a bundle");
                abort(bundle);
              }
            });
    coordinator.hasVerdict = true;
  }

  /** Something rests on a bucket's having so many rows. */
  void relyOn(History history, long rows) {
    while (history.rows.size() < rows && commitFirst(history)) {}
  }

  /** A bucket changes hands only with all its bundles decided. A drop closes it as it is. */
  void handedOn(History history) {
    if (!ledger.dropped(history.table)) {
      relyOn(history, Long.MAX_VALUE);
    }
  }

  /** Something rests on a write's being committed. Tells whether the logs have all of it. */
  boolean counts(Write write) {
    for (Write piece : write.pieces().toList()) {
      Entry logged =
          piece.history.unsettled.stream()
              .filter(entry -> mayBe(entry, piece))
              .findFirst()
              .orElse(null);
      if (logged == null && !piece.durable()) {
        return false;
      } else if (logged != null && logged.bundle() != null) {
        commit(logged.bundle());
      }
    }
    return true;
  }

  /** Something rests on a write's offsets. */
  void relyOn(Write write) {
    for (Write piece : write.pieces().toList()) {
      while (!piece.durable()
          && piece.history.unsettled.stream().anyMatch(entry -> mayBe(entry, piece))
          && commitFirst(piece.history)) {}
    }
  }

  private static boolean mayBe(Entry entry, Write write) {
    return entry.share().id().equals(write.id)
        && entry.share().rowCount() > 0
        && (entry.bundle() == null || !Boolean.FALSE.equals(entry.bundle().committed));
  }

  private boolean commitFirst(History history) {
    if (history.unsettled.peek() instanceof Entry first && first.bundle() instanceof Bundle open) {
      commit(open);
      return true;
    }
    return false;
  }

  private void commit(Bundle bundle) {
    if (bundle.committed != null) {
      require(bundle.committed, bundle, "is committed after its abort");
      return;
    }
    require(
        bundle.owners != null && bundle.logs.containsAll(bundle.owners),
        bundle,
        "counts, but is not whole in the logs");
    if (bundle.after != null) {
      commit(bundle.after);
    }
    world.mark("a bundle is committed");
    bundle.committed = true;
    bundle.histories.forEach(this::advance);
  }

  private void abort(Bundle bundle) {
    if (bundle.committed != null) {
      require(!bundle.committed, bundle, "is aborted after something has rested on it");
      return;
    } else if (!bundle.logs.isEmpty()) {
      world.mark("a logged bundle is aborted");
    }
    bundle.committed = false;
    bundle.histories.forEach(this::advance);
  }

  private void require(boolean holds, Bundle bundle, String otherwise) {
    if (!holds && (bundle.table == null || !ledger.dropped(bundle.table))) {
      world.fail("one outcome", bundle.name + " " + otherwise);
    }
  }

  private void advance(History history) {
    while (history.unsettled.peek() instanceof Entry first
        && (first.bundle() == null || first.bundle().committed != null)) {
      history.unsettled.remove();
      if (first.bundle() != null && Boolean.FALSE.equals(first.bundle().committed)) {
        if (!history.unsettled.isEmpty() && first.share().rowCount() > 0) {
          world.mark("an abort lowers later offsets");
        }
      } else if (first.share().rowCount() == 0) {
        world.mark("an ID is claimed in its home");
      } else {
        durable(history, first.share());
      }
    }
  }

  private void durable(History history, SegmentView.Share share) {
    Write write = history.sent.get(share.id());
    if (write == null || write.rowCount != share.rowCount()) {
      if (!ledger.dropped(share.table()) || write == null) {
        world.fail("P2 unaltered", "nobody sent " + share);
      }
    } else if (ledger.dropped(share.table())) {
      write.loggedAfterDrop = true;
    } else if (write.durable()) {
      world.fail("P2 once", write + " lies at " + write.offset + ", and again as " + share);
    } else if (used.computeIfAbsent(new Id(share.table(), share.id()), _ -> write.origin())
        != write.origin()) {
      world.fail("P2 once", write + " adds rows under the ID of another write");
    } else if (write.previous != null && !write.previous.durable()) {
      world.fail("P3 stream order", write + " was logged before " + write.previous.id);
    } else {
      write.offset = history.rows.size();
      write.epoch = share.epoch();
      history.rows.addAll(Collections.nCopies(write.rowCount, write));
    }
  }

  private Bundle bundleOf(JsonNode note) {
    return bundle(note.required("coordinator").asText(), note.required("bundle").asLong());
  }

  private Bundle bundle(String id, long number) {
    Coordinator coordinator = coordinator(id);
    return coordinator.bundles.computeIfAbsent(
        number,
        _ -> {
          Bundle bundle = new Bundle("bundle " + number + " of " + id);
          if (number < coordinator.decidedBelow) {
            world.fail("one outcome", bundle.name + " is first logged after its commit");
          }
          bundle.committed = coordinator.hasVerdict ? false : null;
          return bundle;
        });
  }

  private Coordinator coordinator(String id) {
    return coordinators.computeIfAbsent(id, _ -> new Coordinator());
  }
}
