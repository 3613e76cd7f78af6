package dev.firth.tables.history;

import dev.firth.runtime.Futures;
import dev.firth.tables.ErasureMark;
import dev.firth.tables.Head;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Splice;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.Expiry;
import dev.firth.tables.rules.Gap;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.wire.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotSummary;

/**
 * Closes the gaps in tables' histories, one after another and off the commit path. Until a gap is
 * closed its snapshots stay, so a failure here costs only space.
 */
public final class Thinner {
  private static final String THINNING = "Thinning the history of ";

  /** Beside its own files, a join copies the few manifests that its compactions wrote. */
  private static final long JOIN_FILES = 8L * Manifest.FULL_FILES;

  /** Ample time for an erasure's root. One that is blocked must not suspend the age limit. */
  private static final long AWAITED_MS = 3_600_000;

  private final Context context;
  private final Commits commits;
  private final long graceMs;
  private final Map<TableName, CompletableFuture<Void>> running = new HashMap<>();

  public Thinner(Context context, Commits commits, long graceMs) {
    this.graceMs = graceMs;
    this.context = context;
    this.commits = commits;
  }

  /** Works on a table until it has no gap left to try. It never fails, and logs what does. */
  public CompletableFuture<Void> thin(TableName name) {
    CompletableFuture<Void> done = running.get(name);
    if (done != null) {
      return done;
    }
    CompletableFuture<Void> started = new CompletableFuture<>();
    running.put(name, started);
    Head head = context.heads().cached(name).head();
    Futures.pipe(
        Futures.orLog(
                Futures.done().thenCompose(_ -> next(name, head, new HashSet<>())), THINNING + name)
            .thenRun(() -> running.remove(name)),
        started);
    return started;
  }

  /**
   * Writes the roots that a table will need once an engine's commit has expired its snapshots. They
   * go into the same swap, so no reader finds the history without its beginning.
   */
  public CompletableFuture<List<Splice>> rootsFor(TableName name, Head head, OutsideCommit commit) {
    Head.Table table = head.visible().orElse(null);
    if (table == null || !commit.removesSnapshots()) {
      return CompletableFuture.completedFuture(List.of());
    }
    long nowMs = context.loop().wallMs();
    String root = context.root();
    return Futures.both(
        context.heads().definition(name, table),
        context.heads().checkpoint(name, table),
        (definition, checkpoint) -> {
          Metadata before = checkpoint.append(table.history().tail());
          return context
              .loop()
              .compute(
                  () ->
                      Gap.rootsLost(
                          before, commit.apply(name, root, before, table.progress(), nowMs)))
              .thenCompose(gaps -> Futures.map(gaps, gap -> splice(head, definition, before, gap)));
        });
  }

  public CompletableFuture<Splice> splice(Head head, Definition table, Metadata history, Gap gap) {
    long deadline = head.counter() + Keys.leaseFor(files(gap));
    return new Joiner(context, table, deadline, graceMs).close(gap, history);
  }

  /** Tries each gap once, so that one with a damaged manifest does not hold up the others. */
  private CompletableFuture<Void> next(TableName name, Head head, Set<List<Long>> tried) {
    Head.Table table = head.visible().orElse(null);
    if (table == null) {
      return Futures.done();
    }
    long nowMs = context.loop().wallMs();
    return Futures.both(
        context.heads().definition(name, table, context.heads().forReaders()),
        context.heads().checkpoint(name, table, context.heads().forReaders()),
        (definition, checkpoint) -> {
          Metadata history = checkpoint.append(table.history().tail());
          return gaps(history, definition, table.erasures().values(), nowMs)
              .thenCompose(gaps -> closeFirst(head, definition, history, gaps, tried));
        });
  }

  private CompletableFuture<Void> closeFirst(
      Head head, Definition table, Metadata history, List<Gap> gaps, Set<List<Long>> tried) {
    TableName name = table.ref().name();
    for (Gap gap : gaps) {
      Stream<Snap> snapshots = Stream.concat(gap.snapshots().stream(), Stream.of(gap.after()));
      if (tried.add(snapshots.map(Snap::id).toList())) {
        CompletableFuture<Head> closed =
            splice(head, table, history, gap)
                .thenCompose(
                    splice -> commits.submit(name, new Change.Thin(table.ref().uuid(), splice)));
        return Futures.orLog(closed, THINNING + name)
            .thenCompose(_ -> context.heads().read(name))
            .thenCompose(stored -> next(name, stored.head(), tried));
      }
    }
    return Futures.done();
  }

  /**
   * The versions with which the history is to begin after erasures. Each needs seconds to get its
   * root, and beside streams the oldest of the recent versions would be thinned sooner, every time.
   */
  private static Set<Long> awaitedBy(
      Collection<ErasureMark> erasures, Metadata history, long nowMs) {
    return erasures.stream()
        .flatMap(mark -> Stream.ofNullable(mark.sealed()))
        .flatMap(seal -> history.firstFrom(seal).stream())
        .filter(snap -> nowMs - history.lastCurrentMs().applyAsLong(snap) < AWAITED_MS)
        .map(Snap::id)
        .collect(Collectors.toSet());
  }

  /** The leases are read after the history, so they have every version that is old in it. */
  private CompletableFuture<List<Gap>> gaps(
      Metadata history, Definition table, Collection<ErasureMark> erasures, long nowMs) {
    Map<String, String> properties = table.properties();
    int recent = Expiry.recent(properties);
    record Plan(Expiry.Kept kept, List<Gap> gaps) {}
    return context
        .loop()
        .compute(
            () -> {
              Expiry.Kept kept =
                  Expiry.kept(history, properties, nowMs)
                      .withLasting(awaitedBy(erasures, history, nowMs));
              return new Plan(kept, Gap.find(history, kept, recent));
            })
        .thenCompose(
            plan -> {
              if (plan.gaps().isEmpty()) {
                return CompletableFuture.completedFuture(plan.gaps());
              }
              int successors = Expiry.perConsumer(properties);
              Function<List<Lease>, List<Gap>> around =
                  leases ->
                      Gap.find(
                          history, Lease.keep(leases, history, plan.kept(), successors), recent);
              return new Leases(context, table.ref().uuid())
                  .pruneAndRead(plan.kept().horizonMs())
                  .thenCompose(
                      leases ->
                          leases.isEmpty()
                              ? CompletableFuture.completedFuture(plan.gaps())
                              : context.loop().compute(() -> around.apply(leases)));
            });
  }

  /** About how many entries it takes to close a gap, at most. Only a root has all the files. */
  private static long files(Gap gap) {
    long total = gap.after().summary().path(SnapshotSummary.TOTAL_DATA_FILES_PROP).asLong();
    return (gap.before() == null ? total : Math.min(total, JOIN_FILES))
        + gap.snapshots().stream()
            .mapToLong(snap -> snap.summary().path(SnapshotSummary.ADDED_FILES_PROP).asLong())
            .sum();
  }
}
