package dev.firth.cluster.ownership;

import dev.firth.cluster.log.Entry;
import dev.firth.cluster.log.Part;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.Sighting;
import dev.firth.ids.WriteIds;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a sealed incarnation left of one table.
 *
 * @param held its buckets at its last checkpoint
 * @param parts the table's parts of its log, in order
 */
record Estate(TableRef table, List<Holdings.Bucket> held, List<Part> parts) {
  static List<Estate> of(Holdings holdings, List<Part> parts) {
    Map<TableRef, Estate> estates = new LinkedHashMap<>();
    for (Holdings.Table table : holdings.tables()) {
      estates.put(table.ref(), new Estate(table.ref(), table.buckets(), new ArrayList<>()));
    }
    for (Part part : parts) {
      estates
          .computeIfAbsent(part.table(), table -> new Estate(table, List.of(), new ArrayList<>()))
          .parts()
          .add(part);
    }
    return List.copyOf(estates.values());
  }

  boolean has(TableRef ref, int bucket) {
    return table.equals(ref)
        && (held.stream().anyMatch(kept -> kept.bucket() == bucket)
            || parts.stream()
                .flatMap(part -> part.entries().stream())
                .anyMatch(entry -> entry.bucket() == bucket));
  }

  int anyBucket() {
    return parts.isEmpty()
        ? held.getFirst().bucket()
        : parts.getLast().entries().getLast().bucket();
  }

  /** Every bucket that it may have written to, with that bucket's entries in the log. */
  Map<Integer, List<Entry>> entriesByBucket() {
    Map<Integer, List<Entry>> byBucket = new TreeMap<>();
    held.forEach(bucket -> byBucket.put(bucket.bucket(), new ArrayList<>()));
    for (Part part : parts) {
      for (Entry entry : part.entries()) {
        byBucket.computeIfAbsent(entry.bucket(), _ -> new ArrayList<>()).add(entry);
      }
    }
    return byBucket;
  }

  /** The write IDs of a bucket whose record still names the dead owner. */
  WriteIds.Tail ids(BucketRecords.Read read, List<Entry> entries) {
    long epoch = read.record().epoch();
    IdSnapshot snapshot =
        held.stream()
            .filter(bucket -> bucket.bucket() == read.bucket() && bucket.epoch() == epoch)
            .map(Holdings.Bucket::ids)
            .findAny()
            .orElse(read.record().ids());
    List<WriteIds.Logged> writes = new ArrayList<>();
    long next = snapshot.through();
    for (Entry e : entries) {
      if (e.offset() < snapshot.through()) {
        continue;
      }
      if (e.offset() != next || e.epoch() != epoch) {
        throw new IllegalStateException(
            "Bucket %d of %s needs offset %d of epoch %d, but the log goes on with %s"
                .formatted(read.bucket(), table, next, epoch, e));
      }
      writes.add(
          new WriteIds.Logged(
              e.id(), new Sighting.Recent(e.offset(), e.rowCount(), e.schemaId(), e.digest())));
      next = e.endOffset();
    }
    return new WriteIds.Tail(table, read.bucket(), snapshot, writes);
  }
}
