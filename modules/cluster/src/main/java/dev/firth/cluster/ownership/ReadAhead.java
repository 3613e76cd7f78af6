package dev.firth.cluster.ownership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.membership.Progress;
import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a suspect's log, up to its seal. It spends the wait for the freeze and the seal on
 * work that is harmless if the node turns out alive: reading, and writing Parquet.
 */
final class ReadAhead {
  /** What a sealed log holds, by table. */
  record Contents(Progress progress, long end, List<TableRecovery> tables) {}

  private record Reads(
      Progress progress, CompletableFuture<List<Part>> parts, CompletableFuture<Holdings> held) {}

  private final Takeover.Tools tools;
  private final Context context;
  private final CoHeirs others;
  private final Member suspect;
  private final DeadLog log;
  private final Map<TableRef, CompletableFuture<Rescue.Begun>> begun = new HashMap<>();
  private @Nullable Reads reads;
  private boolean sealed;

  ReadAhead(Takeover.Tools tools, CoHeirs others, Member suspect) {
    this.tools = tools;
    this.context = tools.context();
    this.others = others;
    this.suspect = suspect;
    this.log = new DeadLog(context.loop(), context.storage(), suspect.id());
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
      Futures.on(from.parts(), parts -> begin(from, parts), _ -> {});
    }
  }

  /** Seals the log of a record that is frozen with this progress. */
  CompletableFuture<Contents> seal(Progress progress) {
    Reads from = reads(progress);
    others.seal().ifPresent(log::sealedAt);
    return from.parts()
        .exceptionally(_ -> List.of())
        .thenCompose(_ -> log.seal(progress.replayStart(), progress.position()))
        .thenCombine(
            from.held().exceptionallyCompose(_ -> holdings(progress)),
            (found, held) -> {
              sealed = true;
              return new Contents(progress, found.end(), TableRecovery.of(held, found.parts()));
            });
  }

  boolean hasBegun(TableRef table) {
    return begun.containsKey(table);
  }

  /** The rescue that was begun of a table, or a new one. */
  CompletableFuture<Rescue.Begun> takeRescue(TableRecovery table) {
    CompletableFuture<Rescue.Begun> early = begun.remove(table.ref());
    return early != null ? early : tools.rescue().begin(log, table.ref(), table.parts());
  }

  private Reads reads(Progress progress) {
    Reads last = reads;
    if (last != null && last.progress().equals(progress)) {
      return last;
    }
    // A rescue counts the parts from the replay start on, so it is of no use with another.
    if (last != null && last.progress().replayStart() != progress.replayStart()) {
      begun.clear();
    }
    CompletableFuture<List<Part>> parts = log.peek(progress.replayStart(), progress.position());
    var _ = parts.thenCompose(read -> Futures.each(ours(read).keySet(), context.streams()::warm));
    reads = new Reads(progress, parts, holdings(progress));
    return reads;
  }

  private void begin(Reads from, List<Part> parts) {
    if (sealed || !from.equals(reads)) {
      return;
    }
    Map<TableRef, List<Part>> ours = ours(parts);
    ours.keySet().removeAll(begun.keySet());
    others.tellTables(List.copyOf(ours.keySet()), List.of());
    ours.forEach((table, its) -> begun.put(table, tools.rescue().begin(log, table, its)));
  }

  private CompletableFuture<Holdings> holdings(Progress progress) {
    return Holdings.read(context.storage(), progress.holdings());
  }

  /** The parts of the tables for which this heir comes first. */
  private Map<TableRef, List<Part>> ours(List<Part> parts) {
    Map<TableRef, List<Part>> byTable =
        parts.stream().collect(groupingBy(Part::table, LinkedHashMap::new, toList()));
    byTable.keySet().removeIf(table -> others.rank(table) > 0);
    return byTable;
  }
}
