package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Part;
import dev.firth.tables.ImportTables.Terms;
import dev.firth.tables.commit.ReplacedFiles.Chosen;
import dev.firth.tables.commit.ReplacedFiles.Partitions;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestLayout;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * The commit of an import that replaces rows. The manifests that mark the old files deleted are
 * written here, so that its turn at the committer is short.
 *
 * <p>On a busy table, a merge or a compaction may take one of the old manifests first. The commit
 * is then prepared again, from what it has already read and written, so later tries are quick.
 */
public final class Overwrite {
  private static final int ATTEMPTS = 16;
  private static final int RUNS_AT_ONCE = 2;

  /** A manifest that takes the place of some others. */
  private record Copy(List<String> sources, Manifest manifest, long bytes, long deadline) {}

  private final Context context;
  private final Commits commits;
  private final TableName name;
  private final String id;
  private final List<Part> parts;
  private final List<ManifestLayout> layouts;
  private final Terms terms;
  private final ImportTables.Replace replace;
  private final long snapshotId;
  private final List<Copy> copies = new ArrayList<>();

  /** The URIs of the manifests that were read and have nothing to replace. */
  private final Set<String> unaffected = new HashSet<>();

  private @Nullable Partitions partitions;

  public Overwrite(
      Context context,
      Commits commits,
      TableName name,
      String id,
      List<Part> parts,
      List<ManifestLayout> layouts,
      Terms terms) {
    this.context = context;
    this.commits = commits;
    this.name = name;
    this.id = id;
    this.parts = parts;
    this.layouts = layouts;
    this.terms = terms;
    this.replace = requireNonNull(terms.replace());
    this.snapshotId =
        parts.isEmpty()
            ? context.loop().random().nextLong(1, Long.MAX_VALUE)
            : parts.getFirst().manifest().snapshotId();
  }

  /** Answers with a head in which the import is no longer open. */
  public CompletableFuture<Head> run() {
    return attempt(ATTEMPTS);
  }

  private CompletableFuture<Head> attempt(int left) {
    return context.heads().head(name).thenCompose(head -> attempt(head, left));
  }

  private CompletableFuture<Head> attempt(Head head, int left) {
    Head.Table table = head.table();
    ImportTables.Mark mark = head.imports().get(id);
    if (table == null || mark == null || mark.state() != ImportTables.State.OPEN) {
      return completedFuture(head);
    }
    ImportTables.RecordSwap record = terms.loadedFiles();
    if (left == 0) {
      throw ImportRules.overtakenTooOften(id);
    } else if (record != null && !table.imported().hasRecordOf(record.from())) {
      throw ImportRules.overtaken(id);
    }
    return context
        .heads()
        .contents(name, table, context.heads().forReaders())
        .thenCompose(contents -> prepare(head.counter(), table, contents))
        .thenCompose(
            removal ->
                commits
                    .submit(
                        name,
                        new Change.CommitImport(
                            Change.Once.after(head, context.loop()),
                            id,
                            parts,
                            layouts,
                            terms,
                            removal))
                    // Preparing again meets any conflict that lasts.
                    .exceptionallyCompose(
                        error ->
                            ImportRules.isConflict(error)
                                ? attempt(left - 1)
                                : failedFuture(error)));
  }

  private CompletableFuture<Removal> prepare(long counter, Head.Table table, Contents contents) {
    Definition definition = contents.definition();
    layouts.forEach(layout -> ImportRules.requireFit(id, layout.spec(), definition));
    List<Manifest> current = contents.manifests();
    Set<String> present = current.stream().map(Manifest::uri).collect(Collectors.toSet());
    copies.removeIf(copy -> copy.deadline() <= counter || !present.containsAll(copy.sources()));
    Set<String> done = new HashSet<>(unaffected);
    copies.forEach(copy -> done.addAll(copy.sources()));
    long deadline = counter + Keys.leaseFor(current.stream().mapToLong(Manifest::liveFiles).sum());
    ManifestCopier copier = new ManifestCopier(context, definition, deadline, snapshotId);
    boolean protectsStreamed =
        !replace.discardsStreamed()
            && table.progress().offsets().stream().anyMatch(n -> n > table.progress().origin());
    return readPartitions(definition)
        .thenCompose(
            _ -> {
              ReplacedFiles files = new ReplacedFiles(id, definition, partitions, protectsStreamed);
              List<Manifest> unread =
                  current.reversed().stream()
                      .filter(m -> !done.contains(m.uri()) && !replacesNothing())
                      .sorted(Comparator.comparingInt(Manifest::specId))
                      .toList();
              return context
                  .loop()
                  .background(
                      () -> ManifestCopier.split(unread.stream().filter(files::mayBeIn).toList()))
                  .thenCompose(
                      runs -> Batched.each(runs, RUNS_AT_ONCE, run -> copy(run, files, copier)));
            })
        .thenApply(_ -> removal(table, current, deadline));
  }

  private boolean replacesNothing() {
    return replace.partitions() && parts.isEmpty();
  }

  /** Finds the partitions that the import has rows in, if only those are to be replaced. */
  private CompletableFuture<Void> readPartitions(Definition table) {
    if (!replace.partitions() || parts.isEmpty() || partitions != null) {
      return Futures.done();
    }
    PartitionSpec spec = table.specWithItsColumns(parts.getFirst().manifest().specId());
    if (spec.isUnpartitioned()
        || parts.stream().anyMatch(part -> part.manifest().specId() != spec.specId())) {
      throw ImportRules.conflict(
          id, "the table's partition spec has changed since the plan. Abort it and start again");
    }
    Partitions found = new Partitions(spec);
    return Batched.each(
            parts,
            Batched.RECORDS,
            part ->
                read(part.manifest(), file -> partitionsOf(part.manifest(), file, spec))
                    .thenAccept(some -> found.values().addAll(some.values())))
        .thenRun(() -> partitions = found);
  }

  private static Partitions partitionsOf(Manifest manifest, byte[] file, PartitionSpec spec) {
    Partitions found = new Partitions(spec);
    EntryFormat.read(file, manifest, spec, entry -> found.values().add(entry.file().partition()));
    return found;
  }

  private CompletableFuture<Void> copy(
      List<Manifest> run, ReplacedFiles files, ManifestCopier copier) {
    return Batched.flatMap(
            run, Batched.RECORDS, m -> read(m, file -> List.of(files.choose(m, file))))
        .thenCompose(
            chosen -> {
              List<Manifest> affected = new ArrayList<>();
              Set<String> uris = new HashSet<>();
              for (int i = 0; i < run.size(); i++) {
                if (chosen.get(i).uris().isEmpty()) {
                  unaffected.add(run.get(i).uri());
                } else {
                  affected.add(run.get(i));
                  uris.addAll(chosen.get(i).uris());
                }
              }
              List<String> sources = affected.stream().map(Manifest::uri).toList();
              long bytes = chosen.stream().mapToLong(Chosen::bytes).sum();
              return affected.isEmpty()
                  ? Futures.done()
                  : copier
                      .copy(affected, uris, List.of())
                      .thenAccept(
                          written ->
                              copies.add(new Copy(sources, written, bytes, copier.deadline())));
            });
  }

  /** Delete files apply only to older rows, so they go when all of those do. */
  private Removal removal(Head.Table table, List<Manifest> current, long deadline) {
    Stream<String> deletes =
        current.stream().filter(m -> m.deletes() && !replace.partitions()).map(Manifest::uri);
    Replacement manifests =
        new Replacement(
            Stream.concat(copies.stream().flatMap(c -> c.sources().stream()), deletes).toList(),
            copies.stream().map(Copy::manifest).toList(),
            copies.stream().mapToLong(Copy::deadline).min().orElse(deadline));
    long bytes = copies.stream().mapToLong(Copy::bytes).sum();
    return new Removal(manifests, bytes, table.imported().count(), table.definition());
  }

  private <T> CompletableFuture<T> read(Manifest manifest, Function<byte[], T> parser) {
    return context
        .heads()
        .parse(manifest.uri(), file -> context.loop().background(() -> parser.apply(file)));
  }
}
