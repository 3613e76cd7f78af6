package dev.firth.cluster.flush;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Entry;
import dev.firth.cluster.log.Part;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.tables.Flush;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Basis;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Writes a flush from a log on the store, whoever's that is. Rescues, committers and an owner that
 * writes a flush again all pick their rows here.
 */
public final class LogFlushWriter {
  private final Context context;
  private final FlushWriter writer;

  public LogFlushWriter(Context context) {
    this.context = context;
    this.writer = new FlushWriter(context);
  }

  /**
   * A part's entries with rows at or beyond their buckets' offsets. A bucket without one starts at
   * 0.
   */
  public static Stream<Entry> entriesFrom(Part part, List<Long> offsets) {
    return part.entries().stream()
        .filter(entry -> !entry.isClaim() && entry.offset() >= offset(entry.bucket(), offsets));
  }

  /** The parts that have any {@link #entriesFrom} these offsets. */
  public static List<Part> partsFrom(List<Part> parts, List<Long> offsets) {
    return parts.stream().filter(part -> entriesFrom(part, offsets).findAny().isPresent()).toList();
  }

  /**
   * The {@link #partsFrom} these offsets, in runs that no flush may reach across. A run begins with
   * each part whose rows follow rows in another log. A version takes a flush whole, so two nodes
   * that have handed buckets to each other could otherwise have flushes that each need the other.
   */
  public static List<List<Part>> runsFrom(List<Part> parts, List<Long> offsets) {
    List<List<Part>> runs = new ArrayList<>();
    Map<Integer, Long> ends = new HashMap<>();
    for (Part part : partsFrom(parts, offsets)) {
      boolean followsOtherLog = false;
      for (Entry entry : entriesFrom(part, offsets).toList()) {
        int bucket = entry.bucket();
        followsOtherLog |= entry.offset() != ends.getOrDefault(bucket, offset(bucket, offsets));
        ends.put(bucket, entry.endOffset());
      }
      if (runs.isEmpty() || followsOtherLog) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(part);
    }
    return runs;
  }

  /**
   * Stores the rows from these offsets on, of which there must be some.
   *
   * @param parts in log order, and all known to count
   */
  public CompletableFuture<Flush> write(
      StreamTable table, DeadLog log, List<Part> parts, List<Long> offsets) {
    List<Part> wanted = partsFrom(parts, offsets);
    long oldestMs = wanted.getFirst().loggedWallMs();
    long throughMs = wanted.getLast().throughWallMs();
    long tie = wanted.stream().mapToLong(Part::tie).sum();
    return Futures.both(
        describing(table, wanted),
        log.rows(wanted),
        (current, read) ->
            writer
                .encode(current.layout(), () -> rowsFrom(read, offsets))
                .thenCompose(
                    encoded ->
                        writer.upload(current, log.incarnation(), encoded, oldestMs, throughMs))
                .thenApply(flush -> flush.tiedBy(tie)));
  }

  /** Rows that were logged after the head was read may be for a later revision of the table. */
  private CompletableFuture<StreamTable> describing(StreamTable table, List<Part> parts) {
    StreamLayout layout = table.layout();
    return parts.stream()
            .flatMap(part -> part.entries().stream())
            .allMatch(
                e ->
                    e.schemaId() == layout.schemaId()
                        && (e.specId() == Basis.NO_SPEC || layout.specs().containsKey(e.specId())))
        ? completedFuture(table)
        : context
            .streams()
            .load(table.ref())
            .thenApply(now -> now.orElseThrow(() -> KnownTables.gone(table.ref())));
  }

  private static List<LoggedRows> rowsFrom(List<LoggedRows> shares, List<Long> offsets) {
    return shares.stream()
        .filter(share -> share.offset() >= offset(share.bucket(), offsets))
        .toList();
  }

  private static long offset(int bucket, List<Long> offsets) {
    return bucket < offsets.size() ? offsets.get(bucket) : 0;
  }
}
