package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ManifestStats;
import dev.firth.tables.TableFiles;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.ManifestIndex;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Released;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.tables.manifest.DeleteFiles;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** Tables as compaction and retention see them. */
public final class Rewrites implements TableFiles {
  /**
   * A rewrite starts again when a merge of manifests, or one of the table's other rewrites, takes
   * one of its manifests first.
   */
  private static final int ATTEMPTS = 32;

  /** A rewrite that is ready waits so long for an engine, and is then thrown away. */
  private static final long MOST_HELD_MS = 120_000;

  private static final long HELD_POLL_MS = 2_000;

  /** So many manifests can be copied well within a lease. */
  private static final int COPIES_PER_COMMIT = 64;

  private final Context context;
  private final Heads heads;
  private final Commits commits;

  public Rewrites(Context context, Commits commits) {
    this.context = context;
    this.heads = context.heads();
    this.commits = commits;
  }

  @Override
  public CompletableFuture<Optional<Version>> current(TableName name) {
    return heads
        .head(name)
        .thenCompose(
            head ->
                head.visible()
                    .map(_ -> version(name, head).thenApply(Optional::of))
                    .orElseGet(() -> completedFuture(Optional.empty())));
  }

  @Override
  public <A, T> CompletableFuture<T> read(
      Version version, Manifest manifest, Collector<LiveFile, A, T> collector) {
    return heads
        .bytes(manifest.uri())
        .thenCompose(
            bytes -> context.loop().background(() -> collect(version, manifest, bytes, collector)));
  }

  @Override
  public CompletableFuture<Map<String, ManifestStats>> stats(
      Version version, List<Manifest> manifests) {
    ManifestIndex index = context.index(version.table());
    Map<String, ManifestStats> found = new HashMap<>();
    Gate reading = new Gate(Batched.FILES);
    CompletableFuture<Void> read =
        Futures.each(
            manifests.stream().filter(index::isLarge).toList(),
            m -> reading.run(1, () -> index.get(m)).thenAccept(stats -> found.put(m.uri(), stats)));
    // What was read is saved even if one manifest could not be.
    return read.exceptionally(_ -> null)
        .thenCompose(_ -> index.save(_ -> true))
        .thenCompose(_ -> read)
        .thenApply(_ -> found);
  }

  @Override
  public CompletableFuture<Boolean> rewrite(
      TableRef table, List<LiveFile> removed, List<NewFile> added, String writer) {
    return commitOrDiscard(new Rewrite(table, removed, added, writer, null, null, Set.of()));
  }

  @Override
  public CompletableFuture<Boolean> applyDeletes(
      TableRef table,
      List<LiveFile> removed,
      List<NewFile> added,
      String writer,
      Set<String> deleteUris) {
    return commitOrDiscard(new Rewrite(table, removed, added, writer, null, null, deleteUris));
  }

  @Override
  public CompletableFuture<Boolean> erase(
      TableRef table, List<LiveFile> removed, List<NewFile> added, String writer, Erased erased) {
    return commitOrDiscard(new Rewrite(table, removed, added, writer, null, erased, Set.of()));
  }

  @Override
  public CompletableFuture<List<DeleteEntry>> deletes(Version version) {
    return Batched.flatMap(
        version.deleteManifests().stream().filter(m -> m.liveFiles() > 0).toList(),
        Batched.FILES,
        m -> DeadDeletes.read(context, version, m));
  }

  @Override
  public CompletableFuture<Boolean> dropDeadEntries(Version version, Erased erased) {
    List<Manifest> stale =
        version.manifests().stream()
            .filter(m -> m.sequence() <= erased.sequence() && m.deleted().files() > 0)
            .toList();
    return new DeadDeletes(context, version)
        .find(erased.sequence())
        .thenCompose(
            dead ->
                stale.isEmpty() && dead.isEmpty()
                    ? completedFuture(false)
                    : heads
                        .head(version.table().ref().name())
                        .thenCompose(
                            head ->
                                copyLiveEntries(version, copier(version, head), stale, dead)
                                    .thenCompose(
                                        copies -> replace(version, head, copies, erased))));
  }

  private CompletableFuture<Replacement> copyLiveEntries(
      Version version, ManifestCopier copier, List<Manifest> stale, Map<String, Set<String>> dead) {
    // Any new version leaves out the manifests that have no live file.
    List<List<Manifest>> runs =
        stale.stream()
            .filter(m -> m.liveFiles() > 0)
            .limit(COPIES_PER_COMMIT)
            .map(List::of)
            .toList();
    List<Manifest> deletes =
        version.deleteManifests().stream()
            .filter(m -> dead.containsKey(m.uri()))
            .limit(COPIES_PER_COMMIT)
            .toList();
    return copier
        .merge(runs)
        .thenCombine(
            Batched.flatMap(
                deletes, 1, m -> copier.copyDeletes(m, requireNonNull(dead.get(m.uri())))),
            (data, copies) ->
                new Replacement(
                        deletes.stream().map(Manifest::uri).toList(), copies, data.deadline())
                    .plus(data));
  }

  private CompletableFuture<Boolean> commitOrDiscard(Rewrite rewrite) {
    List<NewFile> added = rewrite.added;
    return rewrite
        .attempt(ATTEMPTS)
        .thenCompose(
            done ->
                done || added.isEmpty()
                    ? completedFuture(done)
                    : release(rewrite.table, added.stream().map(NewFile::uri).toList())
                        .thenApply(_ -> false));
  }

  @Override
  public CompletableFuture<Boolean> ageOut(
      TableRef table, List<LiveFile> files, UpkeepRules.Limit limit) {
    return new Rewrite(
            table, files, List.of(), context.owners().incarnation(), limit, null, Set.of())
        .attempt(ATTEMPTS);
  }

  @Override
  public CompletableFuture<Boolean> mergeManifests(TableName name) {
    return heads
        .head(name)
        .thenCompose(
            head ->
                head.visible()
                    .filter(
                        table ->
                            table.history().manifestList() instanceof String list
                                && Keys.isOwnList(list))
                    .map(_ -> version(name, head).thenCompose(v -> merge(v, head)))
                    .orElseGet(() -> completedFuture(false)));
  }

  @Override
  public CompletableFuture<Void> discard(TableRef table, List<String> keys) {
    return release(table, keys.stream().map(context.storage()::uri).toList());
  }

  private CompletableFuture<Boolean> merge(Version version, Head head) {
    List<List<Manifest>> runs = Merger.choose(version.manifests());
    return runs.isEmpty()
        ? completedFuture(false)
        : copier(version, head)
            .merge(runs)
            .thenCompose(merged -> replace(version, head, merged, null));
  }

  /** Commits manifests that change no row. */
  private CompletableFuture<Boolean> replace(
      Version version, Head head, Replacement copies, @Nullable Erased erased) {
    TableRef table = version.table().ref();
    Change.Once once = Change.Once.after(head, context.loop());
    return commits
        .submit(
            table.name(),
            new Change.Rewrite(once, table.uuid(), copies, 0, 0, Long.MAX_VALUE, null, erased))
        .thenApply(_ -> true);
  }

  /** Writes manifests for a version that follows this head within the lease. */
  private ManifestCopier copier(Version version, Head head) {
    long snapshotId = context.loop().random().nextLong(1, Long.MAX_VALUE);
    return new ManifestCopier(context, version.table(), head.counter() + Keys.LEASE, snapshotId);
  }

  /** The note's deadline is past that of every rewrite under way, and the fence brings it on. */
  private CompletableFuture<Void> release(TableRef table, List<String> uris) {
    return heads
        .head(table.name())
        .thenCompose(
            head -> {
              if (head.visible(table.uuid()).isEmpty()) {
                return Futures.done();
              }
              long deadline = head.counter() + Keys.LEASE;
              String key = Keys.meta(table.uuid(), deadline, context.loop().nonce(), Keys.RELEASED);
              return context
                  .storage()
                  .put(key, Json.write(Released.files(uris)))
                  .thenCompose(_ -> commits.submit(table.name(), new Change.Fence(table.uuid())))
                  .thenAccept(_ -> {});
            });
  }

  private CompletableFuture<Version> version(TableName name, Head head) {
    Head.Table table = head.visible().orElseThrow();
    List<String> openImports =
        head.imports().entrySet().stream()
            .filter(mark -> mark.getValue().state() == ImportTables.State.OPEN)
            .map(Map.Entry::getKey)
            .toList();
    return heads
        .contents(name, table, heads.forReaders())
        .thenApply(
            contents -> {
              Metadata metadata = contents.checkpoint().append(table.history().tail());
              return new Version(
                  contents.definition(),
                  metadata.sequence(),
                  metadata.mainSequence(),
                  table.progress().offsets(),
                  contents.manifests().stream().filter(m -> !m.deletes()).toList(),
                  Manifest.lastDeleteSequence(contents.manifests()),
                  table.hold().leftMs(context.loop().wallMs()) > 0,
                  contents.manifests().stream().filter(Manifest::deletes).toList(),
                  table.erasures(),
                  openImports);
            });
  }

  private static <A, T> T collect(
      Version version, Manifest manifest, byte[] bytes, Collector<LiveFile, A, T> collector) {
    A files = collector.supplier().get();
    EntryFormat.read(
        bytes,
        manifest,
        version.table().specWithItsColumns(manifest.specId()),
        entry ->
            collector
                .accumulator()
                .accept(files, new LiveFile(entry.file(), entry.sequence(), manifest)));
    return collector.finisher().apply(files);
  }

  /** One rewrite. Its manifests are written here, so that its turn at the committer is short. */
  private final class Rewrite {
    private final TableRef table;
    private final List<LiveFile> removed;
    private final Set<String> removedUris;
    private final List<NewFile> added;
    private final String writer;
    private final UpkeepRules.@Nullable Limit agedOutBy;
    private final @Nullable Erased erased;

    /**
     * The URIs of the delete files whose rows the added files lack, unless an erasure wrote them.
     */
    private final Set<String> applied;

    /** A delete file of this sequence number or a later one may apply to the copied rows. */
    private long oldestCopied;

    private final long startMs = context.loop().nowMs();

    Rewrite(
        TableRef table,
        List<LiveFile> removed,
        List<NewFile> added,
        String writer,
        UpkeepRules.@Nullable Limit agedOutBy,
        @Nullable Erased erased,
        Set<String> applied) {
      this.erased = erased;
      this.applied = applied;
      this.table = table;
      this.agedOutBy = agedOutBy;
      this.removed = removed;
      this.removedUris = removed.stream().map(f -> f.file().location()).collect(Collectors.toSet());
      this.added = added;
      this.writer = writer;
    }

    /**
     * The writer is checked after the head is read. So if it is frozen later, whoever then discards
     * its files sets a deadline past this attempt's.
     */
    CompletableFuture<Boolean> attempt(int left) {
      if (left == 0) {
        return completedFuture(false);
      }
      return heads
          .head(table.name())
          .thenCompose(
              head -> {
                Head.Table found = head.visible(table.uuid()).orElse(null);
                if (found == null || (erased != null && !erased.isAllowedBy(found.erasures()))) {
                  return completedFuture(false);
                }
                if (erased == null && found.hold().leftMs(context.loop().wallMs()) > 0) {
                  return context.loop().nowMs() - startMs > MOST_HELD_MS
                      ? completedFuture(false)
                      : context.loop().sleep(HELD_POLL_MS).thenCompose(_ -> attempt(left));
                }
                return context
                    .owners()
                    .frozen(writer)
                    .thenCompose(
                        frozen ->
                            frozen
                                ? completedFuture(Optional.<Replacement>empty())
                                : version(table.name(), head).thenCompose(v -> prepare(v, head)))
                    .thenCompose(
                        prepared ->
                            prepared.isEmpty()
                                ? completedFuture(false)
                                : commit(head, prepared.get(), left));
              });
    }

    private CompletableFuture<Boolean> commit(Head head, Replacement replacement, int left) {
      Change change =
          new Change.Rewrite(
              Change.Once.after(head, context.loop()),
              table.uuid(),
              replacement,
              added.stream().mapToLong(NewFile::bytes).sum(),
              removed.stream().mapToLong(live -> live.file().fileSizeInBytes()).sum(),
              oldestCopied,
              agedOutBy,
              erased);
      return commits
          .submit(table.name(), change)
          .thenApply(_ -> true)
          .exceptionallyCompose(
              error ->
                  Futures.cause(error) instanceof FirthException e && !e.code().retry()
                      ? attempt(left - 1)
                      : failedFuture(error));
    }

    private CompletableFuture<Optional<Replacement>> prepare(Version version, Head head) {
      oldestCopied =
          added.isEmpty() && applied.isEmpty()
              ? Long.MAX_VALUE
              : erased != null
                  ? erased.sequence() + 1
                  : removed.stream().mapToLong(LiveFile::sequence).min().orElseThrow();
      if (agedOutBy != null && !agedOutBy.holdsIn(version.table())) {
        return completedFuture(Optional.empty());
      }
      ManifestCopier copier = copier(version, head);
      if (version.lastDeleteSequence() < oldestCopied && applied.isEmpty()) {
        return replaceFiles(version, copier);
      }
      return erased != null
          ? completedFuture(Optional.empty())
          : prepareBesideDeletes(version, copier);
    }

    /** The committer then need only refuse the delete files that come after this version. */
    private CompletableFuture<Optional<Replacement>> prepareBesideDeletes(
        Version version, ManifestCopier copier) {
      List<Manifest> recent =
          version.deleteManifests().stream()
              .filter(m -> m.liveFiles() > 0 && m.sequence() >= oldestCopied)
              .toList();
      oldestCopied = version.lastDeleteSequence() + 1;
      return Batched.map(recent, Batched.FILES, m -> DeadDeletes.read(context, version, m))
          .thenCompose(
              entries ->
                  context
                      .loop()
                      .background(() -> applying(entries).equals(applied))
                      .thenCompose(
                          same ->
                              same
                                  ? replaceFiles(version, copier)
                                      .thenCombine(
                                          dropSpent(recent, entries, copier),
                                          (files, deletes) -> files.map(deletes::plus))
                                  : completedFuture(Optional.empty())));
    }

    private Set<String> applying(List<List<DeleteEntry>> entries) {
      DeleteFiles deletes = new DeleteFiles(entries.stream().flatMap(List::stream).toList());
      return removed.stream()
          .flatMap(live -> deletes.of(live.file().location(), live.sequence()).stream())
          .map(DeleteEntry::uri)
          .collect(Collectors.toSet());
    }

    /** Copies delete manifests without the files that name only a removed file. */
    private CompletableFuture<Replacement> dropSpent(
        List<Manifest> manifests, List<List<DeleteEntry>> entries, ManifestCopier copier) {
      Map<Manifest, Set<String>> spent = new LinkedHashMap<>();
      for (int i = 0; i < manifests.size(); i++) {
        for (DeleteEntry entry : entries.get(i)) {
          if (entry.live() && removedUris.contains(entry.onlyPath())) {
            spent.computeIfAbsent(manifests.get(i), _ -> new HashSet<>()).add(entry.uri());
          }
        }
      }
      List<String> uris = spent.keySet().stream().map(Manifest::uri).toList();
      return Batched.flatMap(
              spent.entrySet(),
              Batched.FILES,
              one -> copier.copyDeletes(one.getKey(), one.getValue()))
          .thenApply(copies -> new Replacement(uris, copies, copier.deadline()));
    }

    private CompletableFuture<Optional<Replacement>> replaceFiles(
        Version version, ManifestCopier copier) {
      List<Manifest> suspects = suspects(version, removed);
      Map<Integer, List<Entries>> unplaced =
          added.stream()
              .map(NewFile::entry)
              .collect(Collectors.groupingBy(Entries::specId, TreeMap::new, Collectors.toList()));
      Predicate<DataFile> settled = added.isEmpty() ? _ -> false : settledIn(version.table());
      Function<List<Manifest>, CompletableFuture<List<Manifest>>> copy =
          run -> {
            List<Entries> files = unplaced.remove(run.getFirst().specId());
            return copier.copy(run, removedUris, files == null ? List.of() : files, settled);
          };
      return Batched.flatMap(ManifestCopier.split(suspects), 1, copy)
          .thenCompose(
              copies ->
                  Futures.map(unplaced.values(), files -> copier.copy(List.of(), Set.of(), files))
                      .thenApply(rest -> Stream.concat(copies.stream(), rest.stream()).toList()))
          .thenApply(
              manifests -> {
                int found = manifests.stream().mapToInt(m -> m.deleted().files()).sum();
                List<String> uris = suspects.stream().map(Manifest::uri).toList();
                return found == removed.size()
                    ? Optional.of(new Replacement(uris, manifests, copier.deadline()))
                    : Optional.empty();
              });
    }
  }

  /** The files that no compaction will take. */
  private Predicate<DataFile> settledIn(Definition table) {
    long smallBytes =
        UpkeepRules.of(table.properties(), table.schema()).smallBytes() / context.loop().scale();
    String prefix = context.storage().uri(table.dataPrefix());
    return file ->
        file.fileSizeInBytes() >= smallBytes
            || DataKey.parse(prefix, file.location()).map(DataKey::full).orElse(true);
  }

  /**
   * The manifests that may hold the files: those that they were read from or, where one of these
   * has since been merged, the later ones that span its files' sequence numbers.
   */
  private static List<Manifest> suspects(Version version, List<LiveFile> files) {
    Set<String> present =
        version.manifests().stream().map(Manifest::uri).collect(Collectors.toSet());
    Set<String> sources = files.stream().map(f -> f.manifest().uri()).collect(Collectors.toSet());
    List<LiveFile> moved =
        files.stream().filter(f -> !present.contains(f.manifest().uri())).toList();
    NavigableSet<Long> sequences =
        moved.stream().map(LiveFile::sequence).collect(Collectors.toCollection(TreeSet::new));
    long movedAfter = moved.stream().mapToLong(f -> f.manifest().sequence()).min().orElse(0);
    return version.manifests().reversed().stream()
        .filter(m -> m.liveFiles() > 0)
        .filter(
            m -> sources.contains(m.uri()) || (m.sequence() > movedAfter && spans(m, sequences)))
        .sorted(Comparator.comparingInt(Manifest::specId))
        .toList();
  }

  private static boolean spans(Manifest manifest, NavigableSet<Long> sequences) {
    Long next = sequences.ceiling(manifest.minSequence());
    return next != null && next <= manifest.sequence();
  }
}
