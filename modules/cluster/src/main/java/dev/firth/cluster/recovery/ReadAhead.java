package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.bundle.Verdict;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.TableParts;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a suspect's log, up to its seal. It spends the wait for the freeze and the seal on
 * work that is harmless if the node turns out alive: reading, and writing Parquet.
 */
final class ReadAhead {
  /**
   * What a sealed log holds, by table. That includes parts which may not {@link #counted count}.
   */
  record Contents(Progress progress, long end, List<TableRecovery> tables) {}

  /** The holdings, and the parts that they keep from before the replay start. */
  private record Held(Holdings holdings, List<Part> kept) {
    List<Part> before(List<Part> later) {
      return Stream.concat(kept.stream(), later.stream()).toList();
    }
  }

  private record Reads(
      Progress progress,
      CompletableFuture<Holdings> holdings,
      CompletableFuture<List<Part>> parts,
      CompletableFuture<Held> held) {}

  private final Takeover.Tools tools;
  private final Context context;
  private final CoHeirs others;
  private final Member suspect;
  private final DeadLog log;
  private final Outcomes outcomes;
  private final Map<TableRef, CompletableFuture<Rescue.Begun>> begun = new HashMap<>();

  /** The tables of which this reading may lack rows, each with the reason. */
  private final Map<TableRef, Throwable> incomplete = new HashMap<>();

  /** The tables that have anything in a segment which is damaged or missing. */
  private final Set<TableRef> unreadable = new LinkedHashSet<>();

  private @Nullable Reads reads;
  private @Nullable SpentParts spent;
  private boolean sealed;

  ReadAhead(Takeover.Tools tools, CoHeirs others, Member suspect) {
    this.tools = tools;
    this.context = tools.context();
    this.others = others;
    this.suspect = suspect;
    this.outcomes = new Outcomes(context, suspect.id());
    this.log =
        new DeadLog(
            context.loop(), context.storage(), suspect.id(), tools.memory(), this::spentAmong);
  }

  Member suspect() {
    return suspect;
  }

  DeadLog log() {
    return log;
  }

  /** Reads the indexes and warms the tables' heads, once for each place that a record names. */
  void read(Progress progress) {
    var _ = reads(progress);
  }

  /** What has been read is an unbroken run of slots, so the sealed log will start with it. */
  void beginRescues() {
    if (reads instanceof Reads from) {
      Futures.on(
          from.held().thenCombine(from.parts(), Held::before),
          parts -> begin(from, parts),
          _ -> {});
    }
  }

  /** Seals the log of a record that is frozen with this progress. */
  CompletableFuture<Contents> seal(Progress progress) {
    Reads from = reads(progress);
    others.seal().ifPresent(log::sealedAt);
    Futures.on(from.parts(), parts -> ours(parts).values().forEach(outcomes::readAhead), _ -> {});
    CompletableFuture<DeadLog.Sealed> whole =
        from.parts()
            .exceptionally(_ -> List.of())
            .thenCompose(_ -> log.seal(progress.replayStart(), progress.position()))
            .thenCombine(
                Holdings.durableBelow(context.storage(), suspect.id(), progress.holdings()),
                this::requireWhole);
    return whole.thenCombine(
        from.held().exceptionallyCompose(_ -> held(progress, holdings(progress))),
        (found, held) -> {
          sealed = true;
          List<Part> all = held.before(found.parts());
          outcomes.sealed(() -> verdict(progress, all));
          return new Contents(progress, found.end(), TableRecovery.of(held.holdings(), all));
        });
  }

  /** A segment that cannot be read may hold the beginning of a bundle that was acknowledged. */
  private CompletableFuture<Verdict> verdict(Progress progress, List<Part> parts) {
    parts.stream().filter(Part::isUnreadable).forEach(part -> unreadable.add(part.table()));
    return Futures.map(unreadable, context.streams()::load)
        .thenCompose(
            heads -> {
              List<TableRef> stopped =
                  heads.stream().flatMap(Optional::stream).map(head -> head.ref()).toList();
              if (!stopped.isEmpty()) {
                parts.stream()
                    .filter(part -> stopped.contains(part.table()))
                    .forEach(log::reportDamage);
                throw new FirthException(
                    ErrorCode.UNAVAILABLE, "The log of " + suspect.name() + " is damaged");
              }
              return tools
                  .bundles()
                  .verdictOn(suspect.id(), progress.decisions(), parts, outcomes::expect);
            });
  }

  /** Whether the outcomes of the bundles that the suspect coordinated are on the store. */
  boolean hasVerdict() {
    return outcomes.hasVerdict();
  }

  /** Tries for that verdict again, if the last try has failed. */
  void seekVerdict() {
    outcomes.seekVerdict();
  }

  /**
   * Without the parts of aborted bundles. A table for which those are unknown is not rescued.
   *
   * @param overdue is run now and then while the outcomes are late
   */
  CompletableFuture<TableRecovery> counted(TableRecovery table, Runnable overdue) {
    CompletableFuture<List<Part>> counted = outcomes.counted(table.ref(), table.parts());
    endOnceNeedless(table.ref(), counted, overdue);
    return counted
        .exceptionally(
            error -> {
              incomplete.put(table.ref(), error);
              return List.of();
            })
        .thenApply(table::withOnly);
  }

  /** See {@link Outcomes#likelyCounted}. It may never complete. */
  CompletableFuture<TableRecovery> likelyCounted(TableRecovery table, CompletableFuture<?> sure) {
    return outcomes.likelyCounted(table.ref(), table.parts(), sure).thenApply(table::withOnly);
  }

  /** Whether {@link #likelyCounted} has proved right. */
  boolean wasAsExpected(TableRef table) {
    return outcomes.wasAsExpected() && !incomplete.containsKey(table);
  }

  /** A coordinator may be stuck for good, and the table dropped to get rid of it. */
  private void endOnceNeedless(TableRef table, CompletableFuture<?> wait, Runnable overdue) {
    context
        .life()
        .after(
            Timing.SLOW_TAKEOVER_MS,
            () -> {
              if (!wait.isDone()) {
                overdue.run();
                endOnceNeedless(table, wait, overdue);
                var _ =
                    context
                        .streams()
                        .load(table)
                        .thenAccept(
                            head -> {
                              if (head.isEmpty() || others.recovered(table) || isOver()) {
                                wait.completeExceptionally(
                                    new FirthException(
                                        ErrorCode.UNAVAILABLE,
                                        "The outcomes are no longer needed"));
                              }
                            });
              }
            });
  }

  /** A member that has left the roster is no suspect. */
  private boolean isOver() {
    return tools.health().retired(suspect) || !tools.health().suspect(suspect);
  }

  boolean hasBegun(TableRef table) {
    return begun.containsKey(table);
  }

  /** The rescue that was begun of a table, or a new one. */
  CompletableFuture<Rescue.Begun> takeRescue(TableRecovery table) {
    CompletableFuture<Rescue.Begun> early = begun.remove(table.ref());
    return early != null && !incomplete.containsKey(table.ref())
        ? early
        : beginRescue(table.ref(), table.parts());
  }

  /**
   * A record that has gone back leads to a slot that was trimmed, which looks like the log's end.
   */
  private DeadLog.Sealed requireWhole(DeadLog.Sealed found, long durableBelow) {
    if (found.end() < durableBelow) {
      DamagedException damage =
          new DamagedException(
              NodeRecord.key(suspect.id()),
              "has gone back: by it the log ends at slot %d, but it has reached %d"
                  .formatted(found.end(), durableBelow));
      context.storage().damage().report(null, damage);
      throw damage;
    }
    return found;
  }

  private Reads reads(Progress progress) {
    Reads last = reads;
    if (last != null && last.progress().equals(progress)) {
      return last;
    }
    // The owner has committed some of what the rescues began on.
    if (last != null && last.progress().replayStart() != progress.replayStart()) {
      begun.clear();
    }
    CompletableFuture<Holdings> holdings =
        last != null
                && Objects.equals(last.progress().holdings(), progress.holdings())
                && !last.holdings().isCompletedExceptionally()
            ? last.holdings()
            : holdings(progress);
    spent = new SpentParts(context, tools.directory().records(), holdings, incomplete::put);
    CompletableFuture<List<Part>> parts = log.peek(progress.replayStart(), progress.position());
    var _ = parts.thenCompose(read -> Futures.each(ours(read).keySet(), context.streams()::warm));
    reads = new Reads(progress, holdings, parts, held(progress, holdings));
    return reads;
  }

  private void begin(Reads from, List<Part> parts) {
    if (sealed || !from.equals(reads)) {
      return;
    }
    Map<TableRef, List<Part>> ours = ours(parts);
    ours.keySet().removeAll(begun.keySet());
    ours.forEach(
        (table, its) -> begun.put(table, beginRescue(table, new TableParts(its).certain())));
  }

  private CompletableFuture<Predicate<Part>> spentAmong(List<Part> parts) {
    return requireNonNull(spent).among(parts);
  }

  private CompletableFuture<Held> held(Progress progress, CompletableFuture<Holdings> holdings) {
    return holdings.thenCompose(
        found ->
            Futures.map(
                    found.keptBelow(progress.replayStart()).entrySet(),
                    slot -> kept(slot.getKey(), slot.getValue()))
                .thenApply(kept -> new Held(found, kept.stream().flatMap(List::stream).toList())));
  }

  /** A kept segment that cannot be read stops only the tables that keep it. */
  private CompletableFuture<List<Part>> kept(long slot, Set<TableRef> tables) {
    return log.kept(slot, tables)
        .exceptionally(
            error -> {
              tables.forEach(table -> incomplete.put(table, error));
              unreadable.addAll(tables);
              return List.of();
            });
  }

  /** A table that has been dropped needs none of its rows. */
  private CompletableFuture<Rescue.Begun> beginRescue(TableRef table, List<Part> parts) {
    if (!(incomplete.get(table) instanceof Throwable reason)) {
      return tools.rescue().begin(log, table, parts);
    }
    return tools
        .rescue()
        .begin(log, table, List.of())
        .thenCompose(
            found ->
                found.head().isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : CompletableFuture.failedFuture(reason));
  }

  private CompletableFuture<Holdings> holdings(Progress progress) {
    return Holdings.read(context.storage(), progress.holdings());
  }

  /** The parts of the tables for which this heir comes first, and which it would begin at once. */
  private Map<TableRef, List<Part>> ours(List<Part> parts) {
    Map<TableRef, List<Part>> byTable = byTable(parts);
    byTable
        .keySet()
        .retainAll(
            byTable.keySet().stream()
                .sorted(TableRecovery.byDeadline(parts))
                .filter(table -> others.comesFirst(table))
                .limit(RecoveryQueue.STEPS_AT_ONCE)
                .collect(toSet()));
    return byTable;
  }

  private static Map<TableRef, List<Part>> byTable(List<Part> parts) {
    return parts.stream().collect(groupingBy(Part::table, LinkedHashMap::new, toList()));
  }
}
