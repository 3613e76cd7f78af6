package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one table's history as an incremental reader would. From the oldest snapshot up to any
 * other, the appends must give exactly that one's rows, each once. So they do between any two.
 */
final class LineageChecker {
  private record Read(
      JsonNode snapshot, Map<Integer, BitSet> appended, Map<Integer, BitSet> rows) {}

  private final World world;
  private final Ledger ledger;
  private final Versions versions;
  private final Map<Long, Read> known = new HashMap<>();

  LineageChecker(World world, Ledger ledger, Versions versions) {
    this.world = world;
    this.ledger = ledger;
    this.versions = versions;
  }

  static boolean synthetic(JsonNode snapshot) {
    return snapshot.path("summary").has("firth.synthetic");
  }

  /** Takes the snapshots of a new checkpoint. */
  void check(JsonNode metadata) {
    Map<Long, JsonNode> byId = new TreeMap<>();
    metadata.path("snapshots").forEach(snapshot -> byId.put(id(snapshot), snapshot));
    Set<Long> reached = new HashSet<>();
    for (JsonNode ref : metadata.path("refs")) {
      List<JsonNode> lineage = new ArrayList<>();
      for (JsonNode at = byId.get(id(ref));
          at != null;
          at = byId.get(at.path("parent-snapshot-id").asLong())) {
        lineage.addFirst(at);
        reached.add(id(at));
      }
      readAll(lineage);
    }
    if (!reached.equals(byId.keySet())) {
      world.fail("history is connected", "no branch reaches some of " + byId.keySet());
    }
  }

  private void readAll(List<JsonNode> lineage) {
    Map<Integer, BitSet> seen = new TreeMap<>();
    long sequence = -1;
    for (JsonNode snapshot : lineage) {
      Read read = known.get(id(snapshot));
      if (read == null || !read.snapshot().equals(snapshot)) {
        read = readAgain(snapshot, read);
        known.put(id(snapshot), read);
      }
      if (snapshot.path("summary").path("operation").asText().equals("overwrite")
          && !synthetic(snapshot)
          && addsAReplacingImport(read, seen.keySet())) {
        // Incremental readers stop at an overwrite, and start again from its rows.
        seen.clear();
        read.rows().forEach((lane, rows) -> seen.put(lane, (BitSet) rows.clone()));
      }
      read.appended()
          .forEach(
              (lane, rows) -> {
                BitSet all = seen.computeIfAbsent(lane, _ -> new BitSet());
                if (all.intersects(rows)) {
                  world.fail("history is complete", snapshot + " appends rows again: " + rows);
                }
                all.or(rows);
              });
      if (!seen.equals(read.rows())) {
        world.fail(
            "history is complete",
            "the appends up to %s give %s, but it has %s".formatted(snapshot, seen, read.rows()));
      }
      if (snapshot.path("sequence-number").asLong() <= sequence) {
        world.fail("P5 forward", snapshot + " is out of order");
      }
      sequence = snapshot.path("sequence-number").asLong();
    }
  }

  /** An import's rows have a negative lane. */
  private boolean addsAReplacingImport(Read read, Set<Integer> earlierLanes) {
    return read.rows().keySet().stream()
        .anyMatch(
            lane -> lane < 0 && !earlierLanes.contains(lane) && ledger.bulk(-1 - lane).replaces);
  }

  /** An engine's expiry may delete the manifest list that a snapshot had before it changed. */
  private Read readAgain(JsonNode snapshot, @Nullable Read before) {
    Read now = read(snapshot);
    if (before != null
        && (!before.appended().equals(now.appended())
            || before.snapshot().path("manifest-list").equals(snapshot.path("manifest-list")))) {
      world.fail("history is stable", snapshot + " has other rows, or changed and kept its list");
    }
    return now;
  }

  private Read read(JsonNode snapshot) {
    String list = snapshot.required("manifest-list").asText();
    String operation = snapshot.path("summary").path("operation").asText();
    if (synthetic(snapshot)) {
      String kind = snapshot.path("summary").path("firth.synthetic").asText();
      world.mark("history gets a " + kind + " " + operation);
    }
    return new Read(
        snapshot,
        operation.equals("append") ? versions.appended(list, id(snapshot)) : Map.of(),
        versions.read(list).rows());
  }

  private static long id(JsonNode snapshotOrRef) {
    return snapshotOrRef.required("snapshot-id").asLong();
  }
}
