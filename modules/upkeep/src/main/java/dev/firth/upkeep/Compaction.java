package dev.firth.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.manifest.Manifest;
import dev.firth.upkeep.Tiers.Merge;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;

/** Keeps one table's small files few. Two nodes that do so at once only waste work. */
final class Compaction {
  private static final int FILES_PER_COMMIT = 512;
  private static final long BYTES_PER_COMMIT = 256 << 20;

  private final Context context;
  private final Merger merger;
  private final Survey survey;
  private final Leftovers leftovers;

  /** At the last survey: when it was, the table's live files, and those worth merging. */
  private long surveyedMs;

  private long liveFiles;
  private long waiting;

  private boolean surveyDue = true;

  Compaction(Context context, Merger merger, Leftovers leftovers) {
    this.context = context;
    this.merger = merger;
    this.leftovers = leftovers;
    this.survey = new Survey(context);
  }

  static long liveFiles(Version version) {
    return version.manifests().stream().mapToLong(Manifest::liveFiles).sum();
  }

  /** Compacts if it is time to. Answers with about how many more files must come before it is. */
  CompletableFuture<Long> step(Version version, int compactAt) {
    long lacking = compactAt - waiting - (liveFiles(version) - liveFiles);
    boolean recent = context.loop().nowMs() - surveyedMs < context.pace().settleMs();
    if (lacking > 0 && recent && !surveyDue) {
      return completedFuture(lacking);
    }
    return survey
        .of(version)
        .thenCompose(files -> compact(version, plan(version, files, compactAt)))
        .thenApply(committed -> committed ? 0 : compactAt - waiting);
  }

  private List<Merge> plan(Version version, List<SmallFile> files, int compactAt) {
    long settledBeforeMs = context.loop().wallMs() - context.pace().settleMs();
    int columns = version.table().schema().idToName().size();
    List<Merge> merges = new Tiers(columns, settledBeforeMs).choose(files);
    long chosen = merges.stream().mapToLong(merge -> merge.files().size()).sum();
    surveyedMs = context.loop().nowMs();
    surveyDue = false;
    liveFiles = liveFiles(version);
    waiting = chosen < compactAt ? chosen : 0;
    return oneCommit(chosen < compactAt ? merges.stream().filter(Merge::settled).toList() : merges);
  }

  private static List<Merge> oneCommit(List<Merge> merges) {
    List<Merge> taken = new ArrayList<>();
    long files = 0;
    long bytes = 0;
    for (Merge merge : merges) {
      if (files < FILES_PER_COMMIT && bytes < BYTES_PER_COMMIT) {
        taken.add(merge);
        files += merge.files().size();
        bytes += merge.weight();
      }
    }
    return taken;
  }

  private CompletableFuture<Boolean> compact(Version version, List<Merge> merges) {
    Merger.Job job = new Merger.Job(version.table(), context.owners().incarnation());
    return Futures.each(merges, merge -> merger.run(job, merge))
        .thenCompose(_ -> commit(job))
        .whenComplete(
            (_, error) -> {
              survey.giveUpOn(job.unreadable());
              if (error != null) {
                surveyDue = true;
                leftovers.add(job.table().ref(), job.keys());
              }
            });
  }

  private CompletableFuture<Boolean> commit(Merger.Job job) {
    if (job.merged().isEmpty()) {
      return completedFuture(false);
    }
    List<LiveFile> removed =
        job.merged().stream().flatMap(m -> m.inputs().stream()).map(SmallFile::live).toList();
    List<DataFile> added = job.merged().stream().map(Merger.Merged::output).toList();
    surveyDue = true;
    return context
        .files()
        .rewrite(job.table().ref(), removed, added, job.incarnation())
        .thenApply(
            committed -> {
              if (committed) {
                context.count("compactions", 1);
                context.count("compacted_files", removed.size());
                context.count(
                    "compacted_bytes", added.stream().mapToLong(DataFile::fileSizeInBytes).sum());
              } else {
                context.count("compactions_lost", 1);
              }
              return committed;
            });
  }
}
