package dev.firth.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Compaction;
import dev.firth.compaction.Context;
import dev.firth.compaction.Merger;
import dev.firth.compaction.ObstacleException;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.TableFiles;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One pass of an erasure over one version: it replaces every file that has some of the rows.
 *
 * <p>Flushes never conflict with it. A compaction may take a small file first, and the next pass
 * then finds the rows in its output. Rows are compacted only a few times, so the erasure wins in
 * the end. Once a pass finds nothing, no compaction can bring rows back, as its inputs are gone.
 */
final class ErasurePass {
  private static final int FILES_AT_ONCE = 32;
  private static final int FILES_PER_COMMIT = 4_096;

  /** What one pass leaves to the next. A node that takes over starts without it. */
  static final class Memory {
    private static final long MAX_URIS = Runtime.getRuntime().maxMemory() / 8_192;

    /** URIs of data files and manifests that have none of the rows. */
    private final Set<String> clean = new HashSet<>();

    /** How often a batch of large files has lost, as to an engine. Each loss halves the next. */
    private int losses;

    private void addFile(String uri) {
      if (clean.size() < MAX_URIS) {
        clean.add(uri);
      }
    }
  }

  private final Context context;
  private final ErasureTools tools;
  private final String id;
  private final Version version;
  private final ErasedRows rows;
  private final Memory memory;
  private final String incarnation;
  private final long smallBytes;

  /** Files that compaction may take are committed apart and soon, so that a loss costs little. */
  private final PendingCommit small = new PendingCommit();

  private final PendingCommit large = new PendingCommit();
  private final List<String> obstacles = new ArrayList<>();
  private final Queue<Manifest> manifests;
  private final Queue<LiveFile> candidates = new ArrayDeque<>();
  private final Set<String> dirtyManifests = new HashSet<>();
  private List<DeleteEntry> deletes = List.of();
  private long filesListed;
  private boolean lost;

  ErasurePass(ErasureTools tools, String id, Version version, ErasedRows rows, Memory memory) {
    this.context = tools.context();
    this.tools = tools;
    this.id = id;
    this.version = version;
    this.rows = rows;
    this.memory = memory;
    this.incarnation = context.owners().incarnation();
    this.smallBytes =
        UpkeepRules.of(version.table().properties(), version.table().schema()).smallBytes()
            / context.loop().scale();
    this.manifests = new ArrayDeque<>(version.manifests());
  }

  /**
   * Answers whether the version has none of the rows.
   *
   * @param goOn is told the progress between files, and answers whether to go on
   */
  CompletableFuture<Boolean> run(Function<String, CompletableFuture<Boolean>> goOn) {
    return context
        .files()
        .deletes(version)
        .thenCompose(
            found -> {
              deletes = found;
              return Batched.each(found, FILES_AT_ONCE, this::requireNoValues)
                  .thenCompose(_ -> next(goOn));
            })
        .thenCompose(
            ended ->
                small.commit().thenCompose(_ -> large.commit()).thenApply(_ -> ended && finish()))
        .whenComplete(
            (_, _) -> {
              small.abandon();
              large.abandon();
            });
  }

  private CompletableFuture<Void> requireNoValues(DeleteEntry delete) {
    if (!delete.live()
        || delete.isSpentEquality(version.manifests())
        || (delete.listsColumns() && !delete.holdsValues())
        || memory.clean.contains(delete.uri())) {
      return Futures.done();
    }
    return (delete.holdsValues() ? completedFuture(true) : tools.eraser().holdsValues(delete))
        .thenAccept(
            holds -> {
              if (holds) {
                throw new ObstacleException(
                    "The table has equality deletes, or position deletes with rows, which hold values. Have an engine rewrite its data files without them");
              }
              memory.addFile(delete.uri());
            });
  }

  /** The files that could not be read or replaced. */
  List<String> obstacles() {
    return obstacles;
  }

  private boolean finish() {
    if (!obstacles.isEmpty()) {
      return false;
    }
    version.manifests().stream()
        .map(Manifest::uri)
        .filter(uri -> !dirtyManifests.contains(uri))
        .forEach(memory.clean::add);
    return dirtyManifests.isEmpty();
  }

  /** Answers whether it reached the last file. */
  private CompletableFuture<Boolean> next(Function<String, CompletableFuture<Boolean>> goOn) {
    if (lost || (manifests.isEmpty() && candidates.isEmpty())) {
      return completedFuture(!lost);
    }
    return (candidates.size() < FILES_AT_ONCE && !manifests.isEmpty()
            ? list(manifests.remove())
            : eraseSome())
        .thenCompose(
            _ ->
                goOn.apply(
                    "Checked %d of %d files"
                        .formatted(filesListed - candidates.size(), Compaction.liveFiles(version))))
        .thenComposeAsync(wanted -> wanted ? next(goOn) : completedFuture(false), context.loop());
  }

  private CompletableFuture<Void> list(Manifest manifest) {
    filesListed += manifest.liveFiles();
    if (manifest.liveFiles() == 0 || memory.clean.contains(manifest.uri())) {
      return Futures.done();
    }
    return context
        .files()
        .read(
            version,
            manifest,
            Collectors.filtering(
                live ->
                    rows.mayBeIn(live, context.storage())
                        || tools.eraser().mayHideLoggedRows(version.table(), live, deletes),
                Collectors.mapping(LiveFile::withoutMetrics, Collectors.toList())))
        .thenAccept(
            found ->
                found.stream()
                    .filter(live -> !memory.clean.contains(live.file().location()))
                    .forEach(candidates::add));
  }

  private CompletableFuture<Void> eraseSome() {
    List<LiveFile> some =
        Stream.generate(candidates::remove)
            .limit(Math.min(FILES_AT_ONCE, candidates.size()))
            .toList();
    return Futures.each(some, live -> ObstacleException.collect(erase(live), obstacles))
        .thenCompose(_ -> small.commitAfter(context.pace().glanceMs()))
        .thenCompose(
            _ -> large.commitAfter(context.pace().settleMs() >> Math.min(1 + memory.losses, 16)));
  }

  private CompletableFuture<Void> erase(LiveFile live) {
    Merger.Job job = new Merger.Job(version.table(), incarnation);
    return tools
        .eraser()
        .erase(job, live, rows, deletes)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                tools.leftovers().add(version.table().ref(), job.keys());
              }
            })
        .thenAccept(
            found ->
                found.ifPresentOrElse(
                    replaced -> {
                      dirtyManifests.add(live.manifest().uri());
                      replaced.copies().forEach(copy -> memory.addFile(copy.uri()));
                      (live.file().fileSizeInBytes() < smallBytes ? small : large)
                          .add(replaced, job.keys());
                    },
                    () -> memory.addFile(live.file().location())));
  }

  /** Files whose copies have been uploaded, and will be committed as one version. */
  private final class PendingCommit {
    private final List<FileEraser.Replaced> files = new ArrayList<>();
    private final List<String> keys = new ArrayList<>();
    private long firstMs;

    void add(FileEraser.Replaced replaced, List<String> uploaded) {
      firstMs = files.isEmpty() ? context.loop().nowMs() : firstMs;
      files.add(replaced);
      keys.addAll(uploaded);
    }

    CompletableFuture<Void> commitAfter(long waitMs) {
      return files.size() >= FILES_PER_COMMIT || context.loop().nowMs() - firstMs >= waitMs
          ? commit()
          : Futures.done();
    }

    CompletableFuture<Void> commit() {
      if (files.isEmpty()) {
        return Futures.done();
      }
      long erasedRows = files.stream().mapToLong(FileEraser.Replaced::rows).sum();
      long fences = requireNonNull(version.erasures().get(id)).fences();
      return context
          .files()
          .erase(
              version.table().ref(),
              files.stream().map(FileEraser.Replaced::original).toList(),
              files.stream().flatMap(file -> file.copies().stream()).toList(),
              incarnation,
              new TableFiles.Erased(id, erasedRows, version.mainSequence(), fences))
          .thenAccept(
              committed -> {
                lost |= !committed;
                memory.losses += !committed && this == large ? 1 : 0;
                context.count("erased_rows", committed ? erasedRows : 0);
                files.clear();
                keys.clear();
              });
    }

    void abandon() {
      tools.leftovers().add(version.table().ref(), List.copyOf(keys));
    }
  }
}
