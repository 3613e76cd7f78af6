package dev.firth.cluster.ownership;

import static java.util.Objects.requireNonNull;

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
import java.util.stream.LongStream;

/**
 * What a sealed incarnation left of one table.
 *
 * @param held its buckets at its last checkpoint
 * @param parts the table's parts of its log, in order
 * @param entries every bucket that it may have written to, with that bucket's entries in the log
 */
record Estate(
    TableRef table,
    List<Holdings.Bucket> held,
    List<Part> parts,
    Map<Integer, List<Entry>> entries) {
  static List<Estate> of(Holdings holdings, List<Part> parts) {
    Map<TableRef, Estate> estates = new LinkedHashMap<>();
    for (Holdings.Table table : holdings.tables()) {
      estates.put(table.ref(), holding(table.ref(), table.buckets()));
    }
    for (Part part : parts) {
      Estate estate = estates.computeIfAbsent(part.table(), table -> holding(table, List.of()));
      estate.parts.add(part);
      for (Entry entry : part.entries()) {
        estate.entries.computeIfAbsent(entry.bucket(), _ -> new ArrayList<>()).add(entry);
      }
    }
    return List.copyOf(estates.values());
  }

  private static Estate holding(TableRef table, List<Holdings.Bucket> held) {
    Estate estate = new Estate(table, held, new ArrayList<>(), new TreeMap<>());
    held.forEach(bucket -> estate.entries.put(bucket.bucket(), new ArrayList<>()));
    return estate;
  }

  boolean has(TableRef ref, int bucket) {
    return table.equals(ref) && entries.containsKey(bucket);
  }

  /** The latest epoch in which the dead owner held a bucket. Its record is no older. */
  long lastEpoch(int bucket) {
    return LongStream.concat(
            held.stream().filter(b -> b.bucket() == bucket).mapToLong(Holdings.Bucket::epoch),
            requireNonNull(entries.get(bucket)).stream().mapToLong(Entry::epoch))
        .max()
        .orElseThrow();
  }

  int anyBucket() {
    return parts.isEmpty()
        ? held.getFirst().bucket()
        : parts.getLast().entries().getLast().bucket();
  }

  /** The write IDs of a bucket whose record still names the dead owner. */
  WriteIds.Tail ids(BucketRecords.Read read) {
    long epoch = read.record().epoch();
    IdSnapshot snapshot =
        held.stream()
            .filter(bucket -> bucket.bucket() == read.bucket() && bucket.epoch() == epoch)
            .map(Holdings.Bucket::ids)
            .findAny()
            .orElse(read.record().ids());
    List<WriteIds.Logged> writes = new ArrayList<>();
    long next = snapshot.through();
    for (Entry e : requireNonNull(entries.get(read.bucket()))) {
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
