package dev.firth.bench.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.bench.check.Breach;
import dev.firth.bench.check.Version;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.TableModel;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The versions of one table that loads have returned, in whatever order the loads end. */
public final class Sightings {
  /** The sequence number of a table that does not exist; one with no snapshot has 0. */
  private static final long ABSENT = -1;

  private final TableModel table;
  private final Violations violations;
  private final TreeMap<Long, Sighting> bySequence = new TreeMap<>();
  private Newest newest = new Newest(ABSENT, "", 0, Long.MIN_VALUE / 2);

  private record Sighting(long snapshotId, Version version) {}

  /**
   * The highest version seen so far. A load that starts after this must not return a lower one.
   *
   * @param rows what its summary claims, which only says when to stop watching
   */
  record Newest(long sequence, String etag, long rows, long seen) {}

  public Sightings(TableModel table, Violations violations) {
    this.table = table;
    this.violations = violations;
  }

  synchronized Newest newest() {
    return newest;
  }

  /** A load, begun when {@code before} was the newest, found no such table. */
  void absent(Newest before) {
    checkForward(before, ABSENT);
  }

  /** A load, begun when {@code before} was the newest, returned this Iceberg table metadata. */
  synchronized void loaded(Newest before, JsonNode metadata, String etag, long now) {
    long sequence = 0;
    long rows = 0;
    for (JsonNode snapshot : metadata.path("snapshots")) {
      if (!snapshot.path("summary").has("firth.synthetic")) {
        offered(snapshot, now);
      }
      if (snapshot.path("snapshot-id").asLong() == metadata.path("current-snapshot-id").asLong()) {
        sequence = snapshot.path("sequence-number").asLong();
        rows = snapshot.path("summary").path("total-records").asLong();
      }
    }
    checkForward(before, sequence);
    if (sequence > newest.sequence) {
      newest = new Newest(sequence, etag, rows, now);
    } else if (sequence == newest.sequence) {
      newest = new Newest(sequence, etag, rows, newest.seen);
    }
  }

  private void offered(JsonNode snapshot, long now) {
    long id = snapshot.path("snapshot-id").asLong();
    Sighting first =
        bySequence.computeIfAbsent(
            snapshot.path("sequence-number").asLong(),
            sequence -> new Sighting(id, new Version(sequence, snapshot.toString(), now)));
    if (first.snapshotId != id) {
      violations.add(
          Breach.BACKWARD_VERSION, table, "two snapshots are version " + first.version.sequence());
    }
  }

  private void checkForward(Newest before, long sequence) {
    if (sequence < before.sequence) {
      String found = sequence == ABSENT ? "no table" : "version " + sequence;
      violations.add(
          Breach.BACKWARD_VERSION,
          table,
          "a load found " + found + " after another had version " + before.sequence);
    }
  }

  /** In order. Each is dated by the first sighting of it or of a later one, which has its rows. */
  public synchronized List<Version> versions() {
    List<Version> versions = new ArrayList<>();
    long seen = Long.MAX_VALUE;
    for (Sighting sighting : bySequence.reversed().values()) {
      seen = Math.min(seen, sighting.version.seen());
      versions.add(new Version(sighting.version.sequence(), sighting.version.snapshot(), seen));
    }
    return versions.reversed();
  }
}
