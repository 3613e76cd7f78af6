package dev.firth.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Dispatcher.Assignment;
import dev.firth.compaction.Tiers.Merge;
import dev.firth.compaction.Worker.Result;
import dev.firth.runtime.Futures;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.manifest.DeleteFiles;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans the merges that keep one table's small files few, and hands them out in batches. Two nodes
 * that do so at once only waste work.
 */
public final class Compaction {
  /** A batch is large if it has as many bytes as this many of the largest small files. */
  private static final int LARGE_BATCH_FILES = 2;

  /**
   * A round reads and copies the entries of all the small files, so it waits until it can merge one
   * in so many of them.
   */
  private static final int WORTHWHILE_ONE_IN = 8;

  /** So many files have their deleted rows taken out in one version. */
  private static final int APPLIED_AT_ONCE = 256;

  private final Context context;
  private final PositionDeletes positionDeletes;
  private final Merger merger;
  private final Survey survey;
  private final Dispatcher dispatcher;
  private final RunningBatches running;
  private final Throttle throttle;

  /** At the last survey: when it was, the table's live files, and those worth merging. */
  private long surveyedMs;

  private long liveFiles;
  private long waiting;

  /** About how many more files like the newest would have filled a large one. */
  private long filesToLarge;

  /** About how many small files the whole table had then. */
  private long smallFiles;

  /** How much of the ring of partitions must still be surveyed before compaction can rest. */
  private double unsurveyed = 1;

  private Backlog backlog = Backlog.NONE;

  /** Until when the table counts as one that gets large batches. */
  private long busyUntilMs = Long.MIN_VALUE;

  public Compaction(
      Context context,
      Merger merger,
      Dispatcher dispatcher,
      PositionDeletes positionDeletes,
      Throttle throttle) {
    this.positionDeletes = positionDeletes;
    this.context = context;
    this.merger = merger;
    this.dispatcher = dispatcher;
    this.running = new RunningBatches(context.owners());
    this.throttle = throttle;
    this.survey = new Survey(context);
  }

  public static long liveFiles(Version version) {
    return version.manifests().stream().mapToLong(Manifest::liveFiles).sum();
  }

  public Backlog backlog() {
    return backlog;
  }

  public boolean isBusy() {
    return context.loop().nowMs() < busyUntilMs;
  }

  /** For a table whose compaction has been turned off. */
  public void rest() {
    throttle.surveyed(0);
    backlog = Backlog.NONE;
    unsurveyed = 1;
  }

  /**
   * Compacts if it is time to. Answers with about how many more files must come before it is.
   *
   * @param changedMs when this version was first seen
   */
  public CompletableFuture<Long> step(Version version, long changedMs, UpkeepRules rules) {
    int compactAt = rules.compactAt();
    survey.lookFor(rules);
    if (running.release()) {
      unsurveyed = 1;
    }
    long lacking = lacking(compactAt) - (liveFiles(version) - liveFiles);
    long startMs = context.loop().nowMs();
    long settleMs = context.pace().settleMs();
    // Once a survey has found every partition settled, only a new version can give it more to do.
    boolean current = startMs - surveyedMs < settleMs || surveyedMs - changedMs > settleMs;
    if (unsurveyed <= 0 && lacking > 0 && current) {
      return completedFuture(running.isEmpty() ? lacking : 0);
    }
    unsurveyed = unsurveyed <= 0 ? 1 : unsurveyed;
    return merger
        .holding(
            survey.mostFiles(version),
            () ->
                survey
                    .next(version)
                    .thenCompose(
                        slice ->
                            plan(version, slice, rules)
                                .thenCompose(
                                    merges ->
                                        handOut(
                                            Batch.split(version.table(), merges), rules, startMs))
                                .thenCompose(_ -> applyDeletes(version, slice))))
        .thenApply(_ -> unsurveyed > 0 || !running.isEmpty() ? 0 : lacking(compactAt));
  }

  /** The copies are merged in a later round. A streaming table cannot roll a delete back. */
  private CompletableFuture<Void> applyDeletes(Version version, Slice slice) {
    DeleteFiles deletes = survey.deletes();
    List<LiveFile> files =
        survey.mergeable(slice).stream()
            .filter(this::hasDeletes)
            .map(SmallFile::live)
            .filter(live -> !deletes.mayApplyByEquality(live.sequence()))
            .limit(APPLIED_AT_ONCE)
            .toList();
    if (files.isEmpty() || version.committed().isEmpty() || !context.owners().hasRoomForUpkeep()) {
      return Futures.done();
    }
    unsurveyed = 1;
    return positionDeletes.apply(version, files, deletes).thenAccept(survey::giveUpOn);
  }

  /** A merge of such a file would bring its deleted rows back. */
  private boolean hasDeletes(SmallFile file) {
    return survey.deletes().mayApplyTo(file.uri(), file.live().sequence());
  }

  private long lacking(int compactAt) {
    return Math.min(due(compactAt) - waiting, filesToLarge);
  }

  private long due(int compactAt) {
    return Math.max(compactAt, smallFiles / WORTHWHILE_ONE_IN);
  }

  private CompletableFuture<List<Merge>> plan(Version version, Slice slice, UpkeepRules rules) {
    long settledBeforeMs = context.loop().wallMs() - context.pace().settleMs();
    AgeWindows windows = AgeWindows.of(rules, context.pace(), context.loop().wallMs());
    Tiers tiers =
        new Tiers(
            version.table().schema().idToName().size(),
            rules,
            settledBeforeMs,
            context.loop().scale());
    Set<String> taken = running.uris();
    Map<Boolean, List<SmallFile>> byDeletes =
        survey.mergeable(slice).stream().collect(Collectors.partitioningBy(this::hasDeletes));
    Map<Boolean, List<SmallFile>> byTaken =
        byDeletes.getOrDefault(false, List.of()).stream()
            .filter(windows::mayMerge)
            .collect(Collectors.partitioningBy(file -> taken.contains(file.uri())));
    List<SmallFile> files = byTaken.getOrDefault(false, List.of());
    return context
        .loop()
        .background(() -> tiers.choose(files, windows))
        .thenApply(
            merges -> {
              long inSlice = merges.stream().mapToLong(merge -> merge.files().size()).sum();
              long chosen = (long) (inSlice / slice.share());
              surveyedMs = context.loop().nowMs();
              unsurveyed -= slice.share();
              liveFiles = liveFiles(version);
              smallFiles = Math.min(liveFiles, (long) (files.size() / slice.share()));
              throttle.surveyed(chosen);
              boolean enough = chosen >= due(rules.compactAt());
              filesToLarge = tiers.filesToLarge(files);
              waiting = enough ? 0 : chosen;
              List<SmallFile> pending = new ArrayList<>(byTaken.getOrDefault(true, List.of()));
              merges.forEach(merge -> pending.addAll(merge.files()));
              backlog =
                  backlogOf(
                      Stream.concat(
                              pending.stream(), byDeletes.getOrDefault(true, List.of()).stream())
                          .toList(),
                      slice);
              List<Merge> due =
                  merges.stream()
                      .filter(merge -> enough || merge.due() || survey.isPassing(merge.files()))
                      .toList();
              if (survey.advance(slice, pending)) {
                unsurveyed = 1;
              }
              return due;
            });
  }

  private Backlog backlogOf(List<SmallFile> pending, Slice slice) {
    long files = Math.min(survey.filesInView(), (long) (pending.size() / slice.share()));
    double meanBytes = pending.stream().mapToLong(SmallFile::bytes).average().orElse(0);
    return new Backlog(files, Math.round(files * meanBytes), survey.unseenManifests());
  }

  /**
   * Large batches run side by side, on any node, while planning goes on. Other batches are waited
   * for, one at a time: a small one is soon done, and one of very many files rewrites most of the
   * manifests that any other would need.
   */
  private CompletableFuture<Void> handOut(List<Batch> batches, UpkeepRules rules, long startMs) {
    if (batches.isEmpty()) {
      return Futures.done();
    }
    Batch first = batches.getFirst();
    boolean large =
        first.bytes() * context.loop().scale() >= LARGE_BATCH_FILES * rules.smallBytes();
    if (large) {
      busyUntilMs = context.loop().nowMs() + context.pace().idleVisitMs();
    }
    if (!large || hasManyFiles(first)) {
      return (large ? dispatcher.assign(List.of(first)) : dispatcher.assignSmall(first))
          .thenCompose(assigned -> Futures.map(assigned, one -> follow(one, startMs)))
          .whenComplete(
              (results, error) -> {
                if (error != null || results.stream().noneMatch(Result::fruitless)) {
                  unsurveyed = 1;
                }
              })
          .thenAccept(_ -> {});
    }
    return dispatcher
        .assign(batches.stream().takeWhile(b -> !hasManyFiles(b)).limit(running.places()).toList())
        .thenAccept(
            assigned -> {
              unsurveyed = assigned.size() < batches.size() ? 1 : unsurveyed;
              for (Assignment one : assigned) {
                running.add(one);
                Futures.logFailure(
                    follow(one, startMs),
                    "Compacting %s on %s".formatted(first.table().ref().name(), one.node().name()));
              }
            });
  }

  private static boolean hasManyFiles(Batch batch) {
    return batch.files().count() > Survey.REMEMBERED_FILES;
  }

  private CompletableFuture<Result> follow(Assignment assignment, long startMs) {
    return assignment
        .result()
        .thenApply(
            result -> {
              if (result.fruitless()) {
                survey.letPass(assignment.batch().files());
              }
              survey.giveUpOn(result.unreadable());
              if (result.fewerFiles() > 0) {
                throttle.compacted(result.fewerFiles(), context.loop().nowMs() - startMs);
              }
              return result;
            });
  }
}
