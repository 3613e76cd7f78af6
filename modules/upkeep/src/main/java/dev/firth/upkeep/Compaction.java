package dev.firth.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.upkeep.Tiers.Merge;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps one table's small files few. Two nodes that do so at once only waste work. */
final class Compaction {
  /** Each merged file's manifest entry, of up to a few kilobytes, is held until the commit. */
  private static final int MERGES_PER_COMMIT = 4_096;

  private static final long BYTES_PER_COMMIT = 256 << 20;

  /**
   * A round reads and copies the entries of all the small files, so it waits until it can merge one
   * in so many of them.
   */
  private static final int WORTHWHILE_ONE_IN = 8;

  private final Context context;
  private final Merger merger;
  private final Survey survey;
  private final Leftovers leftovers;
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

  Compaction(Context context, Merger merger, Leftovers leftovers, Throttle throttle) {
    this.context = context;
    this.merger = merger;
    this.leftovers = leftovers;
    this.throttle = throttle;
    this.survey = new Survey(context);
  }

  static long liveFiles(Version version) {
    return version.manifests().stream().mapToLong(Manifest::liveFiles).sum();
  }

  /**
   * Compacts if it is time to. Answers with about how many more files must come before it is.
   *
   * @param changedMs when this version was first seen
   */
  CompletableFuture<Long> step(Version version, long changedMs, UpkeepRules rules) {
    int compactAt = rules.compactAt();
    survey.lookFor(rules.smallBytes());
    long lacking = lacking(compactAt) - (liveFiles(version) - liveFiles);
    long startMs = context.loop().nowMs();
    long settleMs = context.pace().settleMs();
    // Once a survey has found every partition settled, only a new version can give it more to do.
    boolean current = startMs - surveyedMs < settleMs || surveyedMs - changedMs > settleMs;
    if (unsurveyed <= 0 && lacking > 0 && current) {
      return completedFuture(lacking);
    }
    unsurveyed = unsurveyed <= 0 ? 1 : unsurveyed;
    return merger
        .holding(
            survey.mostFiles(version),
            () ->
                survey
                    .next(version)
                    .thenCompose(slice -> plan(version, slice, rules))
                    .thenCompose(merges -> compact(version, merges, startMs)))
        .thenApply(_ -> unsurveyed > 0 ? 0 : lacking(compactAt));
  }

  private long lacking(int compactAt) {
    return Math.min(due(compactAt) - waiting, filesToLarge);
  }

  private long due(int compactAt) {
    return Math.max(compactAt, smallFiles / WORTHWHILE_ONE_IN);
  }

  private CompletableFuture<List<Merge>> plan(Version version, Slice slice, UpkeepRules rules) {
    long settledBeforeMs = context.loop().wallMs() - context.pace().settleMs();
    Tiers tiers =
        new Tiers(
            version.table().schema().idToName().size(),
            rules.smallBytes(),
            settledBeforeMs,
            context.loop().scale());
    List<SmallFile> files =
        survey.mergeable(version, slice).stream()
            .filter(file -> !Tiers.wouldOutlive(file, rules, context.loop().wallMs()))
            .toList();
    return context
        .loop()
        .background(() -> tiers.choose(files))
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
              return oneCommit(enough ? merges : merges.stream().filter(Merge::due).toList());
            });
  }

  private static List<Merge> oneCommit(List<Merge> merges) {
    List<Merge> taken = new ArrayList<>();
    long bytes = 0;
    for (Merge merge : merges) {
      if (taken.size() < MERGES_PER_COMMIT && bytes < BYTES_PER_COMMIT) {
        taken.add(merge);
        bytes += merge.weight();
      }
    }
    return taken;
  }

  private CompletableFuture<Void> compact(Version version, List<Merge> merges, long startMs) {
    Merger.Job job = new Merger.Job(version.table(), context.owners().incarnation());
    return merger
        .run(job, merges)
        .thenCompose(_ -> commit(job, startMs))
        .whenComplete(
            (_, error) -> {
              survey.giveUpOn(job.unreadable());
              if (error != null) {
                unsurveyed = 1;
                leftovers.add(job.table().ref(), job.keys());
              }
            });
  }

  private CompletableFuture<Void> commit(Merger.Job job, long startMs) {
    if (job.merged().isEmpty()) {
      return Futures.done();
    }
    List<LiveFile> removed =
        job.merged().stream().flatMap(m -> m.inputs().stream()).map(SmallFile::live).toList();
    List<NewFile> added = job.merged().stream().map(Merger.Merged::output).toList();
    unsurveyed = 1;
    return context
        .files()
        .rewrite(job.table().ref(), removed, added, job.incarnation())
        .thenAccept(
            committed -> {
              if (committed) {
                throttle.compacted(removed.size() - added.size(), context.loop().nowMs() - startMs);
                context.count("compactions", 1);
                context.count("compacted_files", removed.size());
                context.count("compacted_bytes", added.stream().mapToLong(NewFile::bytes).sum());
              } else {
                context.count("compactions_lost", 1);
              }
            });
  }
}
