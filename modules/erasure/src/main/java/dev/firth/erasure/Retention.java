package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.filtering;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.reducing;
import static java.util.stream.Collectors.teeing;
import static java.util.stream.Collectors.toList;

import dev.firth.compaction.Context;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.StoreClock;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;

/** Drops one table's files whose rows are all older than its properties allow. */
final class Retention {

  private static final int MANIFESTS_PER_PASS = 32;
  private static final int FILES_PER_PASS = 10_000;
  private static final int FILES_AT_ONCE = 32;

  private final Context context;
  private final StoreClock storeClock;
  private final FileAges ages;

  /**
   * For each manifest that has been read or is in the index, the earliest time that is a whole
   * file's newest.
   */
  private final Map<String, Long> earliestMs = new HashMap<>();

  /** By URI, the newest times of the files that have proved younger than their bounds say. */
  private final Map<String, Long> youngerMs = new HashMap<>();

  /** Each split is a commit of its own, and several at once would only conflict. */
  private final Gate splitting = new Gate(1);

  /** Whether this pass has left files for the next to drop, before compaction merges them again. */
  private boolean hasSplit;

  private int columnId = -1;

  Retention(Context context, FileAges ages) {
    this.ages = ages;
    this.context = context;
    this.storeClock = new StoreClock(context.loop(), context.storage());
  }

  /** Answers whether there is more to look at. */
  CompletableFuture<Boolean> pass(Version version, MaxAge age) {
    if (columnId != age.column().fieldId()) {
      columnId = age.column().fieldId();
      earliestMs.clear();
      youngerMs.clear();
    }
    earliestMs
        .keySet()
        .retainAll(version.manifests().stream().map(Manifest::uri).collect(Collectors.toSet()));
    List<Manifest> unknown =
        version.manifests().stream().filter(m -> !earliestMs.containsKey(m.uri())).toList();
    return context
        .files()
        .stats(version, unknown)
        .thenAccept(all -> all.forEach((uri, stats) -> earliestMs.put(uri, stats.oldestMs())))
        .thenCompose(_ -> dropOld(version, age));
  }

  private CompletableFuture<Boolean> dropOld(Version version, MaxAge age) {
    if (suspects(version, context.loop().wallMs() - age.ms()).isEmpty()) {
      return completedFuture(false);
    }
    return trustedWallMs()
        .thenCompose(
            wallMs -> {
              long cutoffMs = wallMs - age.ms();
              List<Manifest> suspects = suspects(version, cutoffMs);
              Iterator<Manifest> some = suspects.stream().limit(MANIFESTS_PER_PASS).iterator();
              List<LiveFile> old = new ArrayList<>();
              hasSplit = false;
              return find(version, some, age, cutoffMs, old)
                  .thenCompose(_ -> drop(version, old, age))
                  .thenApply(
                      dropped ->
                          !dropped
                              || hasSplit
                              || some.hasNext()
                              || suspects.size() > MANIFESTS_PER_PASS);
            });
  }

  private List<Manifest> suspects(Version version, long cutoffMs) {
    return version.manifests().stream()
        .filter(
            m -> m.liveFiles() > 0 && earliestMs.getOrDefault(m.uri(), Long.MIN_VALUE) < cutoffMs)
        .sorted(Comparator.comparingLong(Manifest::minSequence))
        .toList();
  }

  /** The earlier of this node's time and the store's, so that one clock's jump drops nothing. */
  private CompletableFuture<Long> trustedWallMs() {
    return storeClock.read().thenApply(storeMs -> Math.min(context.loop().wallMs(), storeMs));
  }

  private CompletableFuture<Void> find(
      Version version,
      Iterator<Manifest> manifests,
      MaxAge age,
      long cutoffMs,
      List<LiveFile> old) {
    if (!manifests.hasNext() || old.size() >= FILES_PER_PASS) {
      return Futures.done();
    }
    Manifest manifest = manifests.next();
    return context
        .files()
        .read(
            version,
            manifest,
            teeing(
                filtering(
                    (LiveFile live) -> dueMs(version, live, age, cutoffMs) >= cutoffMs,
                    reducing(
                        FileAges.NEVER,
                        (LiveFile live) -> dueMs(version, live, age, cutoffMs),
                        Math::min)),
                filtering(
                    (LiveFile live) -> dueMs(version, live, age, cutoffMs) < cutoffMs,
                    mapping(
                        (LiveFile live) -> FileAges.Claim.of(version.table(), age, live),
                        toList())),
                Map::entry))
        .thenCompose(
            found -> {
              LongSummaryStatistics times = new LongSummaryStatistics();
              times.accept(found.getKey());
              return Batched.each(
                      found.getValue(),
                      FILES_AT_ONCE,
                      claim ->
                          provenMs(version, age, claim, cutoffMs)
                              .thenAccept(
                                  newestMs -> {
                                    times.accept(newestMs);
                                    if (newestMs < cutoffMs && claim.newestMs() < cutoffMs) {
                                      old.add(claim.live());
                                    }
                                  }))
                  .thenRun(() -> earliestMs.put(manifest.uri(), times.getMin()));
            })
        .thenCompose(_ -> find(version, manifests, age, cutoffMs, old));
  }

  private CompletableFuture<Long> provenMs(
      Version version, MaxAge age, FileAges.Claim claim, long cutoffMs) {
    String uri = claim.live().file().location();
    Long knownMs = youngerMs.remove(uri);
    boolean splits = claim.newestMs() >= cutoffMs;
    CompletableFuture<Long> found =
        knownMs != null && knownMs >= cutoffMs
            ? completedFuture(knownMs)
            : splits
                ? splitting.run(
                    1, () -> ages.splitOffOld(version.table(), age, claim.live(), cutoffMs))
                : ages.newestMs(version.table(), age, claim);
    return found.thenApply(
        newestMs -> {
          hasSplit |= splits && newestMs < cutoffMs;
          if (newestMs >= cutoffMs) {
            youngerMs.put(uri, newestMs);
          }
          return newestMs;
        });
  }

  /** A file that cannot be split waits for its newest row. */
  private long dueMs(Version version, LiveFile live, MaxAge age, long cutoffMs) {
    DataFile file = live.file();
    long newestMs = age.newestMs(file.upperBounds(), file.nullValueCounts());
    if (live.sequence() <= version.lastDeleteSequence()
        || FileEraser.isEngines(context, version.table(), file)) {
      return newestMs;
    }
    String dataPrefix = context.storage().uri(version.table().dataPrefix());
    return age.dueMs(
        age.boundMs(file.lowerBounds()),
        newestMs,
        DataKey.parse(dataPrefix, file.location()),
        cutoffMs + age.ms());
  }

  /**
   * Answers false if one of the files has just left the table, as by a compaction, or the limit has
   * risen.
   */
  private CompletableFuture<Boolean> drop(Version version, List<LiveFile> old, MaxAge age) {
    if (old.isEmpty()) {
      return completedFuture(true);
    }
    return context
        .files()
        .ageOut(version.table().ref(), old, age.limit())
        .thenApply(
            committed -> {
              context.count("aged_out_files", committed ? old.size() : 0);
              return committed;
            });
  }
}
