package dev.firth.tables;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.rules.StreamRules;
import dev.firth.wire.TableRef;
import java.util.Collections;
import java.util.List;

/**
 * A streaming table as one head described it. Immutable, and safe for any thread.
 *
 * @param dataPrefix the key prefix, ending in a slash, under which its flushed files go
 * @param committed for each bucket, the first offset that the head does not hold
 * @param firstBuckets how many buckets it had before any doubling
 * @param doubling whether its buckets are being closed, to be doubled
 * @param dropping whether that doubling ends in a drop
 * @param inferredColumns the property that says which types an import chose from a sample
 * @param untypedColumns the field IDs of those that are strings only because they were empty
 * @param emptyFields the property that lists the fields which imports have seen only empty
 * @param minOwners the fewest nodes that it is to be spread over, if there are so many
 * @param starts for each bucket, the offset at which it began. Empty while all began at 0.
 */
public record StreamTable(
    TableRef ref,
    StreamLayout layout,
    String dataPrefix,
    List<Long> committed,
    int firstBuckets,
    boolean doubling,
    boolean dropping,
    String inferredColumns,
    List<Integer> untypedColumns,
    String emptyFields,
    int minOwners,
    List<Long> starts) {
  /** A table with fewer buckets is taken to be quiet, and starts on one node. */
  public static final int SPREAD_FROM_BUCKETS = 16;

  public StreamTable(TableRef ref, StreamLayout layout, String dataPrefix, List<Long> committed) {
    this(
        ref,
        layout,
        dataPrefix,
        committed,
        layout.buckets(),
        false,
        false,
        "",
        List.of(),
        "",
        1,
        List.of());
  }

  public static StreamTable of(Definition table, Progress progress) {
    return new StreamTable(
        table.ref(),
        // The property runs ahead during a doubling, and no write may be split by it yet.
        StreamRules.layout(table).withBuckets(progress.buckets()),
        table.dataPrefix(),
        progress.offsets(),
        progress.buckets() >> progress.doublings(),
        progress.doubling(),
        progress.dropping(),
        table.properties().getOrDefault(ImportTables.INFERRED_PROPERTY, ""),
        ImportTables.untypedColumns(table.properties()),
        table.properties().getOrDefault(ImportTables.EMPTY_FIELDS_PROPERTY, ""),
        StreamRules.minOwners(table.properties()),
        progress.starts().isEmpty() && progress.origin() > 0
            ? Collections.nCopies(progress.buckets(), progress.origin())
            : progress.starts());
  }

  /** A head from before a doubling holds nothing of the buckets that it lacks. */
  public long committed(int bucket) {
    return bucket < committed.size() ? committed.get(bucket) : 0;
  }

  /**
   * The offset of a bucket's first row. One that a doubling made goes on from where its parent then
   * ended. Releases up to 0.3.0 did not record that, so their buckets give 0.
   */
  public long start(int bucket) {
    return bucket < starts.size() ? starts.get(bucket) : 0;
  }

  /** Where its first buckets began. That is 0 unless an earlier table had its name. */
  public long origin() {
    return start(0);
  }

  /** The bucket that had this one's keys below its {@link #start}, or -1 if there is none. */
  public int parent(int bucket) {
    return bucket < firstBuckets
        ? -1
        : bucket - firstBuckets * Integer.highestOneBit(bucket / firstBuckets);
  }

  /** Whether both are one table, with the same revision and buckets. */
  public boolean hasLayoutOf(StreamTable other) {
    return ref.equals(other.ref)
        && layout.revision() == other.layout.revision()
        && layout.buckets() == other.layout.buckets();
  }

  /** Whether imports have noted the same of both. That can change without a new revision. */
  public boolean hasImportNotesOf(StreamTable other) {
    return inferredColumns.equals(other.inferredColumns)
        && untypedColumns.equals(other.untypedColumns)
        && emptyFields.equals(other.emptyFields);
  }

  public StreamTable withStarts(List<Long> others) {
    return with(layout, others);
  }

  public StreamTable with(StreamLayout other) {
    return with(other, starts);
  }

  private StreamTable with(StreamLayout other, List<Long> itsStarts) {
    return new StreamTable(
        ref,
        other,
        dataPrefix,
        committed,
        firstBuckets,
        doubling,
        dropping,
        inferredColumns,
        untypedColumns,
        emptyFields,
        minOwners,
        itsStarts);
  }

  /** Whether it starts on several nodes. */
  public boolean spread() {
    return layout.buckets() >= SPREAD_FROM_BUCKETS || Math.min(minOwners, layout.buckets()) > 1;
  }

  public boolean doubled() {
    return layout.buckets() > firstBuckets;
  }
}
