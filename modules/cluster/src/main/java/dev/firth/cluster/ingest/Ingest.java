package dev.firth.cluster.ingest;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Usage;
import dev.firth.cluster.Writes;
import dev.firth.cluster.flush.Backlog;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Section;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The buckets that this incarnation owns, and the log and flushes that they share. */
public final class Ingest {
  private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
  private static final long SAMPLE_MS = 1_000;

  private final Context context;
  private final WriteIds ids;
  private final LogWriter log;
  private final Admission admission;
  private final PartGathering gathering;
  private final Gate sorts = MapOrder.newGate();

  /**
   * The tickets of the shares taken in order. They need not be durable: whatever they let in lies
   * later in the same log, and a bucket leaves a live incarnation only with all its rows durable.
   */
  private final Tickets taken;

  private final Map<TableRef, OwnedTable> tables = new LinkedHashMap<>();
  private final Set<TableRef> dropped = new HashSet<>();
  private final Participant participant;
  private final Function<OwnedTable, Coordination> coordinators;
  private OwnedTable.Announced announced = (_, _) -> Futures.done();
  private long upkeepFromMs = Long.MIN_VALUE;
  private long lastSampleMs;
  private long load;
  private long lastLoad;
  private Usage usage = Usage.NONE;
  private double busy;
  private boolean draining;

  public Ingest(
      Context context,
      WriteIds ids,
      BooleanSupplier heartbeatsLand,
      Function<OwnedTable, Coordination> coordinators) {
    this.context = context;
    this.ids = ids;
    this.log = new LogWriter(context, heartbeatsLand, this::durable);
    this.admission = new Admission(context, log);
    this.gathering = new PartGathering(context.loop(), log);
    this.taken = new Tickets(context);
    this.participant = new Participant(context, log);
    this.coordinators = coordinators;
    this.lastSampleMs = context.loop().nowMs();
    context.life().every(SAMPLE_MS, this::sample);
    context.life().every(Writes.SEGMENT_MS, admission::review);
    context.life().onEnd(_ -> tables().forEach(OwnedTable::close));
  }

  /** The bucket, if this node owns it and it takes writes. */
  public @Nullable OwnedBucket accepting(TableRef ref, int number) {
    OwnedTable table = tables.get(ref);
    OwnedBucket bucket = table == null ? null : table.bucket(number);
    return bucket != null && bucket.accepting() ? bucket : null;
  }

  /**
   * Starts to own a bucket whose record names this incarnation. Its write IDs always come from that
   * record, even if this node has held the bucket before.
   *
   * @param splitUnder see {@link OwnedBucket#splitUnder}
   * @param check runs beside the reading of the IDs, and prevents the adoption by failing
   * @return the bucket, if this call has adopted it
   */
  public CompletableFuture<Optional<OwnedBucket>> adopt(
      KnownTable known,
      int number,
      long epoch,
      int splitUnder,
      IdSnapshot snapshot,
      String recordEtag,
      Supplier<CompletableFuture<Void>> check) {
    if (!mayAdopt(known, number, epoch)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return ids.open(known.ref(), number, snapshot, check.get())
        .thenApply(
            opened -> {
              if (!mayAdopt(known, number, epoch)) {
                opened.close();
                return Optional.empty();
              }
              OwnedTable table = tables.computeIfAbsent(known.ref(), _ -> newTable(known));
              OwnedBucket bucket =
                  new OwnedBucket(
                      table, number, epoch, splitUnder, recordEtag, opened, snapshot.through());
              table.add(bucket);
              return Optional.of(bucket);
            });
  }

  private OwnedTable newTable(KnownTable known) {
    return new OwnedTable(
        context,
        known,
        log,
        admission,
        gathering,
        new MapOrder(sorts),
        taken,
        coordinators,
        announced);
  }

  /** Whether this node owns the bucket, though it may be handing it on. */
  public boolean holds(TableRef ref, int number) {
    return held(ref, number) != null;
  }

  /** The bucket, if this node {@link #holds} it. */
  public @Nullable OwnedBucket held(TableRef ref, int number) {
    return tables.get(ref) instanceof OwnedTable table ? table.bucket(number) : null;
  }

  /** Whether this incarnation has ever taken writes for the bucket in this epoch or a later one. */
  public boolean adopted(TableRef ref, int number, long epoch) {
    return tables.get(ref) instanceof OwnedTable table && table.spent(number, epoch);
  }

  /** Which of these write IDs a bucket has durably accepted. */
  public CompletableFuture<List<Boolean>> written(OwnedBucket bucket, List<String> writeIds) {
    return Futures.map(writeIds, bucket::knows)
        .thenCompose(known -> bucket.table().durableAndChecked().thenApply(_ -> known));
  }

  /** Stops for good taking writes to a table that has been dropped. */
  public void drop(TableRef ref) {
    dropped.add(ref);
    if (tables.get(ref) instanceof OwnedTable table) {
      table.close();
    }
  }

  /** From now on, adopts nothing. */
  public void startDraining() {
    draining = true;
  }

  public boolean draining() {
    return draining;
  }

  public Participant participant() {
    return participant;
  }

  /** Sets what new rows of a changed table wait for, before any table is adopted. */
  public void awaitRevisionsBy(OwnedTable.Announced next) {
    announced = next;
  }

  /**
   * Below this slot, the write IDs of all that counts are in the buckets' memory, and no bundle's
   * outcome depends on the log. That does not hold for the tables of {@link #overdueSlots}.
   */
  public long firstUnsettledSlot(Set<TableRef> overdue) {
    return unsettled()
        .filter(pin -> !overdue.contains(pin.table().known().ref()))
        .mapToLong(Participant.Pin::slot)
        .reduce(log.openSlot(), Math::min);
  }

  /**
   * The slots that bundles need of each table whose outcomes may be long in coming, or that needs
   * any below a slot which the rest of the log has passed.
   */
  public Map<TableRef, List<Long>> overdueSlots(long passed) {
    long overdueMs = context.loop().nowMs() - TableFlusher.BUNDLE_OVERDUE_MS;
    Map<TableRef, List<Long>> slots = new LinkedHashMap<>();
    unsettled()
        .filter(pin -> pin.sinceMs() < overdueMs || pin.slot() < passed)
        .forEach(pin -> slots.putIfAbsent(pin.table().known().ref(), new ArrayList<>()));
    unsettled()
        .forEach(
            pin -> {
              if (slots.get(pin.table().known().ref()) instanceof List<Long> own) {
                own.add(pin.slot());
              }
            });
    return slots;
  }

  private Stream<Participant.Pin> unsettled() {
    long nowMs = context.loop().nowMs();
    return Stream.concat(
        participant.pins().stream(),
        tables.values().stream()
            .flatMap(
                table ->
                    table
                        .settlement
                        .unsettledSlots()
                        .map(slot -> new Participant.Pin(table, slot, nowMs))));
  }

  public Optional<OwnedTable> table(TableRef ref) {
    return Optional.ofNullable(tables.get(ref));
  }

  public Optional<TableFlusher> flusher(TableRef ref) {
    return table(ref).map(OwnedTable::flusher);
  }

  public List<OwnedTable> tables() {
    return List.copyOf(tables.values());
  }

  public List<OwnedBucket> buckets() {
    return tables.values().stream().flatMap(table -> table.buckets().stream()).toList();
  }

  public LogWriter log() {
    return log;
  }

  /** Notes that shares now wait this long before they are read from their connections. */
  public void readLate(long delayMs) {
    admission.readLate(delayMs);
  }

  public Backlog backlog() {
    return admission.backlog();
  }

  public WriteIds ids() {
    return ids;
  }

  /** The sum of {@link OwnedBucket#load}, as of the last second. */
  public long load() {
    return load;
  }

  public Usage usage() {
    return usage;
  }

  /** What the buckets took in the last second alone. */
  public long lastLoad() {
    return lastLoad;
  }

  /** The part of its CPU that the node needed in the last second, or for which it had no room. */
  public double busy() {
    return busy;
  }

  /** How long work has waited for this node, and not for any other, since this was last asked. */
  public long takeWaitMs() {
    return Math.max(admission.takeWaitMs(), backlog().waitMs());
  }

  /** Whether the node was nearly full in the last second. */
  public boolean shortOfRoom() {
    return busy > Usage.SHORT_OF_ROOM;
  }

  /**
   * Whether a merge would take nothing from writes. A node at its limit holds senders back on and
   * off, and a batch that it took in a calm second would run on through the next spell.
   */
  public boolean hasRoomForUpkeep() {
    return context.loop().nowMs() >= upkeepFromMs
        && !shortOfRoom()
        && !backlog().behind()
        && !backlog().readsLate();
  }

  private boolean mayAdopt(KnownTable known, int number, long epoch) {
    return !adopted(known.ref(), number, epoch)
        && !draining
        && !dropped.contains(known.ref())
        && !context.life().over();
  }

  private void durable(Section section) {
    requireNonNull(tables.get(section.table())).settlement.advance();
  }

  private void sample() {
    long nowMs = context.loop().nowMs();
    load = 0;
    lastLoad = 0;
    for (OwnedBucket bucket : buckets()) {
      lastLoad += bucket.sample(Math.max(1, nowMs - lastSampleMs));
      load += bucket.load();
    }
    double cpu = context.loop().busy();
    backlog().setBusy(cpu);
    double full = admission.takeFullShare();
    busy = Math.max(cpu, full);
    if (full > 0.5) {
      upkeepFromMs = nowMs + Timeouts.HANDOFF_MS;
      LOG.info("Senders wait for this node: {}", backlog().describe());
    }
    usage = usage.then(new Usage(load, busy), nowMs - lastSampleMs);
    lastSampleMs = nowMs;
  }
}
