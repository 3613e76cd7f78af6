package dev.firth.sim.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.avro.generic.GenericRecord;

/** Reads one table's versions as an outside reader would, down to every row. */
final class Versions {
  /**
   * What one version holds.
   *
   * @param rows the offsets of each bucket and, under -1 less its number, the rows of each import
   * @param keys every object that it takes to read the version
   */
  record Contents(Map<Integer, BitSet> rows, Set<String> keys) {
    Contents() {
      this(new TreeMap<>(), new HashSet<>());
    }
  }

  private static final int ADDED = 1;
  private static final int DELETED = 2;

  private final World world;
  private final SimStore store;
  private final Ledger ledger;
  private final UUID table;
  private final Map<String, List<String>> manifests = new HashMap<>();
  private final Map<String, Map<Integer, BitSet>> files = new HashMap<>();

  Versions(World world, SimStore store, Ledger ledger, UUID table) {
    this.world = world;
    this.store = store;
    this.ledger = ledger;
    this.table = table;
  }

  Contents read(String manifestList) {
    Contents contents = new Contents();
    try {
      for (GenericRecord entry : records(manifestList, contents)) {
        for (String file : manifest(entry.get("manifest_path").toString(), contents)) {
          add(file, contents);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return contents;
  }

  /** The rows that an incremental reader finds in a snapshot. */
  Map<Integer, BitSet> appended(String manifestList, long snapshotId) {
    Contents contents = new Contents();
    try {
      for (GenericRecord manifest : records(manifestList, contents)) {
        if (manifest.get("added_snapshot_id").equals(snapshotId)) {
          for (GenericRecord entry : records(manifest.get("manifest_path").toString(), contents)) {
            Object addedBy = requireNonNullElse(entry.get("snapshot_id"), snapshotId);
            if (entry.get("status").equals(ADDED) && addedBy.equals(snapshotId)) {
              add(path(entry), contents);
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return contents.rows();
  }

  private List<GenericRecord> records(String uri, Contents contents) throws IOException {
    byte[] bytes = fetch(uri, contents);
    return bytes.length == 0 ? List.of() : AvroView.records(bytes);
  }

  private static String path(GenericRecord entry) {
    return ((GenericRecord) entry.get("data_file")).get("file_path").toString();
  }

  /** Whether any version has held the data file. */
  boolean hasRead(String key) {
    return files.containsKey(SimStore.ROOT + key);
  }

  private List<String> manifest(String uri, Contents contents) throws IOException {
    byte[] bytes = fetch(uri, contents);
    List<String> live = manifests.get(uri);
    if (live == null && bytes.length > 0) {
      live = new ArrayList<>();
      for (GenericRecord entry : AvroView.records(bytes)) {
        if ((int) entry.get("status") != DELETED) {
          live.add(path(entry));
        }
      }
      manifests.put(uri, live);
    }
    return live == null ? List.of() : live;
  }

  private void add(String uri, Contents contents) throws IOException {
    byte[] bytes = fetch(uri, contents);
    if (!files.containsKey(uri) && bytes.length > 0) {
      files.put(uri, rows(uri, new ParquetView(bytes)));
    }
    files
        .getOrDefault(uri, Map.of())
        .forEach(
            (lane, rows) -> {
              BitSet all = contents.rows().computeIfAbsent(lane, _ -> new BitSet());
              if (all.intersects(rows)) {
                world.fail(lane < 0 ? "P4 once" : "P2 once", uri + " repeats rows " + rows);
              }
              all.or(rows);
            });
  }

  private Map<Integer, BitSet> rows(String uri, ParquetView file) throws IOException {
    var values = file.column("value");
    var checks = file.column("check");
    var buckets = file.column("_bucket");
    var offsets = file.column("_offset");
    Map<Integer, BitSet> lanes = new TreeMap<>();
    for (int i = 0; i < values.size(); i++) {
      long value = requireNonNull(values.get(i));
      int lane =
          (int) (value < 0 ? -1 - (-1 - value) / Bulk.MAX_ROWS : requireNonNull(buckets.get(i)));
      int row =
          Math.toIntExact(
              value < 0
                  ? (-1 - value) % Bulk.MAX_ROWS
                  : requireNonNull(offsets.get(i)) - ledger.origin(table));
      if (!Long.valueOf(~value).equals(checks.get(i)) || (lane >= 0 && !logged(lane, row, value))) {
        world.fail(
            "P2 unaltered",
            "%s has the value %d at offset %d of bucket %d, which no log's unbroken prefix has"
                .formatted(uri, value, row, lane));
      }
      if (lane >= 0
          && logged(lane, row, value)
          && ledger.history(table, lane).rows.get(row).erasable) {
        continue;
      }
      BitSet rows = lanes.computeIfAbsent(lane, _ -> new BitSet());
      if (rows.get(row)) {
        world.fail("P2 once", uri + " holds the value " + value + " twice");
      }
      rows.set(row);
    }
    return lanes;
  }

  private boolean logged(int bucket, int offset, long value) {
    ledger.bundles.relyOn(ledger.history(table, bucket), offset + 1L);
    List<Write> rows = ledger.history(table, bucket).rows;
    return offset < rows.size()
        && rows.get(offset).value((int) (offset - rows.get(offset).offset)) == value;
  }

  private byte[] fetch(String uri, Contents contents) {
    String key = uri.substring(SimStore.ROOT.length());
    contents.keys().add(key);
    byte[] bytes = store.peek(key);
    if (bytes == null) {
      world.fail("P5 whole", "a new version of " + table + " needs " + key + ", which is missing");
      return new byte[0];
    }
    return bytes;
  }
}
