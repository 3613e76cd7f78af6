package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Swap;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The objects under {@code imports/}. Plans, part records and outcomes are created once and never
 * changed or deleted, so one that has been seen can be remembered. An absence never is.
 */
final class Records {
  static final String PLANS = "imports/plans/";
  private static final String PARTS = "imports/parts/";
  static final String OUTCOMES = "imports/outcomes/";
  private static final String PENDING = "imports/pending/";
  private static final long REMEMBERED_BYTES = 8 << 20;
  private static final int PART_READS = 256;

  /** An import that the collector has not finished with, and the object that says so. */
  record Pending(String id, Listed marker) {
    long touchedMs() {
      return marker.modifiedMs();
    }
  }

  private record Remembered(Versioned record, String etag, long bytes) {}

  private final Storage storage;
  private final SequencedMap<String, Remembered> remembered = new LinkedHashMap<>(16, 0.75f, true);
  private final Gate partReads = new Gate(PART_READS);

  /** All of a job's workers ask at once, and each parsed copy of a plan can take megabytes. */
  private final SharedReads<String, Optional<Plan>> planReads;

  private long rememberedBytes;

  Records(Storage storage) {
    this.storage = storage;
    planReads = new SharedReads<>(id -> read(PLANS + id, Plan.class, storage::find));
  }

  CompletableFuture<Optional<Plan>> findPlan(String id) {
    return planReads.read(id);
  }

  CompletableFuture<Plan> plan(String id) {
    return findPlan(id).thenApply(plan -> plan.orElseThrow(() -> noImport(id)));
  }

  /**
   * As {@link #findPlan}, but fails if the plan is lost. A new plan under its ID would be told of
   * the old one's commit.
   *
   * @param marked whether a head or a marker that was read before this call tells of the import
   */
  CompletableFuture<Optional<Plan>> findPlanWarily(String id, boolean marked) {
    return read(OUTCOMES + id, Outcome.class, storage::get)
        .thenCompose(
            outcome ->
                findPlan(id)
                    .thenApply(
                        plan -> {
                          if (plan.isEmpty() && (marked || outcome.isPresent())) {
                            throw DamagedException.missing(PLANS + id);
                          }
                          return plan;
                        }))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  static FirthException noImport(String id) {
    return new FirthException(ErrorCode.NOT_FOUND, "There is no import " + id);
  }

  /** Answers with the plan that was first, which may be another. So do the other creates. */
  CompletableFuture<Plan> createPlan(Plan plan) {
    return create(PLANS + plan.id(), plan, Plan.class);
  }

  CompletableFuture<Optional<PartRecord>> part(Plan plan, int part) {
    // A part that wrongly seems missing only loses the put that would create it.
    return read(partsOf(plan) + part, PartRecord.class, storage::get);
  }

  CompletableFuture<PartRecord> createPart(Plan plan, int part, PartRecord record) {
    return create(partsOf(plan) + part, record, PartRecord.class);
  }

  CompletableFuture<Boolean> hasParts(Plan plan) {
    return storage.listPage(partsOf(plan), "").thenApply(page -> !page.isEmpty());
  }

  /** Every part whose record was created before this call. */
  CompletableFuture<Progress> progress(Plan plan) {
    SortedMap<Integer, PartRecord> parts = new TreeMap<>();
    SortedMap<Integer, Tally.Count> counts = new TreeMap<>();
    return listParts(plan.nonce())
        .thenCompose(
            listed ->
                Futures.each(
                    listed.entrySet(),
                    one ->
                        part(one.getValue())
                            .thenAccept(
                                record -> {
                                  parts.put(one.getKey(), record);
                                  counts.put(one.getKey(), Tally.Count.of(one.getValue(), record));
                                })))
        .thenApply(_ -> new Progress(new Tally(plan, counts), parts));
  }

  /** The objects of a plan's part records, by their parts' numbers. */
  CompletableFuture<SortedMap<Integer, Listed>> listParts(String nonce) {
    return storage
        .list(partsOf(nonce))
        .thenApply(
            all -> {
              all.forEach(this::forgetIfReplaced);
              SortedMap<Integer, Listed> listed = new TreeMap<>();
              all.forEach(one -> listed.put(Integer.parseInt(name(one, partsOf(nonce))), one));
              return listed;
            });
  }

  CompletableFuture<PartRecord> part(Listed listed) {
    return partReads
        .run(1, () -> read(listed.key(), PartRecord.class, storage::get))
        .thenApply(found -> found.orElseThrow(() -> DamagedException.missing(listed.key())));
  }

  /** It counts only if a head without the import's mark has been read first. */
  CompletableFuture<Optional<Outcome>> outcome(String id) {
    return read(OUTCOMES + id, Outcome.class, storage::find);
  }

  /** The IDs of all imports that have an outcome. */
  CompletableFuture<List<String>> settledIds() {
    return storage
        .list(OUTCOMES)
        .thenApply(all -> all.stream().map(o -> name(o, OUTCOMES)).toList());
  }

  /** The outcome of a settled import as the store lists it, with the time of its put. */
  CompletableFuture<Listed> listedOutcome(Plan plan) {
    String key = OUTCOMES + plan.id();
    return storage
        .listPage(key, "")
        .thenApply(
            page ->
                page.stream()
                    .filter(o -> o.key().equals(key))
                    .findFirst()
                    .orElseThrow(() -> missingOutcome(plan)));
  }

  static DamagedException missingOutcome(Plan plan) {
    return DamagedException.missing(OUTCOMES + plan.id());
  }

  /**
   * Answers with the outcome that was first, unless that has another mark. Then it was left from a
   * time that a restored backup has undone, and the head's mark replaces it: by its word, the
   * collector would delete the files of an import that has committed.
   */
  CompletableFuture<Outcome> createOutcome(Plan plan, Outcome outcome) {
    return putOutcome(OUTCOMES + plan.id(), null, outcome);
  }

  private CompletableFuture<Outcome> putOutcome(
      String key, @Nullable String etag, Outcome outcome) {
    return storage
        .swap(key, etag, Json.write(outcome))
        .thenApply(swap -> swap.current().orElseThrow(() -> DamagedException.missing(key)))
        .thenCompose(
            found ->
                Versioned.parse(key, found, Outcome.class).mark().equals(outcome.mark())
                    ? completedFuture(remember(key, found, Outcome.class))
                    : putOutcome(key, found.etag(), outcome));
  }

  /** Tells the collector that the import has, or is about to have, files to look at. */
  CompletableFuture<Void> markPending(Plan plan) {
    return storage.touch(PENDING + plan.id(), Json.write(Map.of("format", Versioned.FORMAT)));
  }

  CompletableFuture<List<Pending>> pending() {
    return storage
        .list(PENDING)
        .thenApply(all -> all.stream().map(o -> new Pending(name(o, PENDING), o)).toList());
  }

  CompletableFuture<Boolean> isPending(String id) {
    return storage.get(PENDING + id).thenApply(Optional::isPresent);
  }

  CompletableFuture<Void> clearPending(String id) {
    return storage.delete(List.of(PENDING + id));
  }

  /** If the store loses a part's record, another attempt may win the part through another node. */
  private void forgetIfReplaced(Listed listed) {
    Remembered known = remembered.get(listed.key());
    if (known != null && !PartCheck.bare(known.etag()).equals(PartCheck.bare(listed.etag()))) {
      remembered.remove(listed.key());
      rememberedBytes -= known.bytes();
    }
  }

  private static String partsOf(Plan plan) {
    return partsOf(plan.nonce());
  }

  private static String partsOf(String nonce) {
    return PARTS + nonce + "/";
  }

  private static String name(Listed object, String prefix) {
    return object.key().substring(prefix.length());
  }

  private <T extends Versioned> CompletableFuture<Optional<T>> read(
      String key, Class<T> type, Function<String, CompletableFuture<Optional<Blob>>> source) {
    Remembered known = remembered.get(key);
    return known != null
        ? completedFuture(Optional.of(type.cast(known.record())))
        : source.apply(key).thenApply(found -> found.map(blob -> remember(key, blob, type)));
  }

  private <T extends Versioned> CompletableFuture<T> create(String key, T record, Class<T> type) {
    return storage
        .swap(key, null, Json.write(record))
        .thenApply(Swap::current)
        .thenApply(
            first -> remember(key, first.orElseThrow(() -> DamagedException.missing(key)), type));
  }

  private <T extends Versioned> T remember(String key, Blob blob, Class<T> type) {
    T record = Versioned.parse(key, blob, type);
    if (remembered.putIfAbsent(key, new Remembered(record, blob.etag(), blob.objectSize()))
        == null) {
      rememberedBytes += blob.objectSize();
    }
    while (rememberedBytes > REMEMBERED_BYTES) {
      rememberedBytes -= remembered.pollFirstEntry().getValue().bytes();
    }
    return record;
  }
}
