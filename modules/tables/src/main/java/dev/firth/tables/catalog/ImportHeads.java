package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Lifecycle;
import dev.firth.tables.commit.Overwrite;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.ManifestBuilder;
import dev.firth.tables.manifest.ManifestLayout;
import dev.firth.tables.rules.NewTable;
import dev.firth.wire.TableName;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.jspecify.annotations.Nullable;

/** Tables as imports see them. */
public final class ImportHeads implements ImportTables {
  private static final long MANIFEST_BYTES_AT_ONCE = 16 << 20;

  private final Gate manifestReads = new Gate(MANIFEST_BYTES_AT_ONCE);
  private final Context context;
  private final Commits commits;
  private final Lifecycle lifecycle;
  private final Namespaces namespaces;

  public ImportHeads(Context context, Commits commits) {
    this.context = context;
    this.commits = commits;
    this.lifecycle = new Lifecycle(context, commits);
    this.namespaces = new Namespaces(context);
  }

  @Override
  public CompletableFuture<Target> read(TableName name) {
    return context.heads().head(name).thenCompose(head -> target(name, head));
  }

  @Override
  public CompletableFuture<Optional<Map<String, Mark>>> marks(TableName name) {
    return context.heads().listing().readForList(name).thenApply(head -> head.map(Head::imports));
  }

  @Override
  public CompletableFuture<Boolean> hasNamespace(TableName name) {
    return namespaces
        .require(name.namespace())
        .thenApply(_ -> true)
        .exceptionallyCompose(
            Futures.catching(NoSuchNamespaceException.class, _ -> completedFuture(false)));
  }

  @Override
  public CompletableFuture<Void> checkNew(TableName name, NewTable table) {
    return lifecycle.check(name, table);
  }

  @Override
  public CompletableFuture<Target> open(Target seen, String id, @Nullable NewTable create) {
    TableName name = seen.name();
    if (create == null) {
      return submit(name, new Change.OpenImport(id, seen.cleared(), null));
    }
    return creation(name, create)
        .thenCompose(change -> submit(name, new Change.OpenImport(id, seen.cleared(), change)))
        .exceptionallyCompose(
            // The name may have been taken by this very import.
            error ->
                read(name)
                    .thenCompose(
                        now ->
                            now.marks().containsKey(id) || now.cleared() != seen.cleared()
                                ? completedFuture(now)
                                : failedFuture(error)))
        .thenCompose(target -> namespaces.ensure(name.namespace()).thenApply(_ -> target));
  }

  @Override
  public CompletableFuture<Target> commit(
      TableName name, String id, List<Part> parts, Terms terms) {
    if (terms.replace() != null) {
      return layouts(parts)
          .thenCompose(
              found -> new Overwrite(context, commits, name, id, parts, found, terms).run())
          .thenCompose(head -> target(name, head));
    }
    return Futures.both(
        context
            .heads()
            .read(name)
            .thenApply(stored -> Change.Once.after(stored.head(), context.loop())),
        layouts(parts),
        (once, found) ->
            submit(name, new Change.CommitImport(once, id, parts, found, terms, null)));
  }

  @Override
  public CompletableFuture<Target> abort(TableName name, String id) {
    return submit(name, new Change.AbortImport(id));
  }

  @Override
  public CompletableFuture<Target> clear(TableName name, String id) {
    return submit(name, new Change.ClearImport(id));
  }

  @Override
  public CompletableFuture<Part> writeManifest(
      Definition table, String key, long snapshotId, List<DataFile> files, boolean byName) {
    PartitionSpec spec = files.isEmpty() ? table.spec() : table.spec(files.getFirst().specId());
    String uri = context.storage().uri(key);
    long bytes = files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
    return context
        .loop()
        .compute(
            () -> new ManifestBuilder(spec, snapshotId).add(Entries.of(spec, files)).build(uri))
        .thenCompose(
            built ->
                putManifest(key, built)
                    .thenApply(layout -> new Part(built.manifest(), bytes, byName, layout)));
  }

  @Override
  public CompletableFuture<Optional<Part>> copyManifest(
      Part part, String key, Map<String, String> moved) {
    String from = context.storage().key(part.manifest().uri()).orElseThrow();
    return manifestReads.run(
        2 * part.manifest().length(),
        () ->
            context
                .storage()
                .get(from)
                .thenCompose(
                    found ->
                        found.isEmpty()
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : context
                                .loop()
                                .background(
                                    () -> withFilesMoved(part, found.get().bytes(), key, moved))
                                .thenCompose(
                                    built ->
                                        putManifest(key, built)
                                            .thenApply(
                                                layout ->
                                                    Optional.of(
                                                        new Part(
                                                            built.manifest(),
                                                            part.bytes(),
                                                            part.byName(),
                                                            part.ofEarlierRelease()
                                                                ? null
                                                                : layout))))));
  }

  /** The copy has the schema and spec that the files were checked against. */
  private ManifestBuilder.Built withFilesMoved(
      Part part, byte[] manifest, String key, Map<String, String> moved) {
    Storage storage = context.storage();
    PartitionSpec spec = ManifestLayout.of(manifest).spec();
    ManifestBuilder copy = new ManifestBuilder(spec, part.manifest().snapshotId());
    DataFiles.Builder files = DataFiles.builder(spec);
    EntryFormat.read(
        manifest,
        part.manifest(),
        spec,
        entry -> {
          String from = storage.key(entry.file().location()).orElseThrow();
          String to = storage.uri(moved.getOrDefault(from, from));
          copy.add(Entries.of(spec, List.of(files.copy(entry.file()).withPath(to).build())));
        });
    return copy.build(storage.uri(key));
  }

  private CompletableFuture<ManifestLayout.Ref> putManifest(
      String key, ManifestBuilder.Built built) {
    return context
        .storage()
        .put(key, built.file())
        .thenCompose(_ -> context.loop().compute(() -> ManifestLayout.Ref.of(built.file())));
  }

  /** Each schema and spec that any of the parts was checked against. Mostly there is one. */
  private CompletableFuture<List<ManifestLayout>> layouts(List<Part> parts) {
    Set<String> digests = new HashSet<>();
    Set<ManifestLayout> found = new LinkedHashSet<>();
    return Futures.each(
            parts.stream()
                .filter(p -> p.layout() == null || digests.add(p.layout().digest()))
                .toList(),
            part -> layout(part).thenAccept(found::add))
        .thenApply(_ -> List.copyOf(found));
  }

  private CompletableFuture<ManifestLayout> layout(Part part) {
    String key = context.storage().key(part.manifest().uri()).orElseThrow();
    ManifestLayout.Ref known = part.layout();
    int length = known == null ? Math.toIntExact(part.manifest().length()) : known.headerBytes();
    return manifestReads
        .run(
            length,
            () ->
                context
                    .storage()
                    .getRange(key, 0, length)
                    .thenApply(blob -> blob.orElseThrow(() -> DamagedException.missing(key)))
                    .thenCompose(
                        blob -> context.loop().compute(() -> ManifestLayout.of(blob.bytes()))))
        .thenApply(
            layout -> {
              if (known != null && !known.digest().equals(layout.digest())) {
                throw DamagedException.corrupt(key, "its header has changed");
              }
              return layout;
            });
  }

  private CompletableFuture<Change.Create> creation(TableName name, NewTable table) {
    return lifecycle
        .vacancy(name)
        .thenCompose(
            vacancy ->
                lifecycle
                    .stage(name, vacancy, table, SortOrder.unsorted())
                    .thenCompose(staged -> lifecycle.creation(name, vacancy, staged)))
        .thenCompose(change -> namespaces.ensure(name.namespace()).thenApply(_ -> change));
  }

  private CompletableFuture<Target> submit(TableName name, Change change) {
    return commits.submit(name, change).thenCompose(head -> target(name, head));
  }

  private CompletableFuture<Target> target(TableName name, Head head) {
    Head.Table table = head.table();
    if (table == null) {
      return completedFuture(
          new Target(name, null, false, head.imports(), head.cleared(), Imported.NONE));
    }
    return context
        .heads()
        .definition(name, table)
        .thenApply(
            found ->
                new Target(
                    name,
                    found,
                    table.reserved(),
                    head.imports(),
                    head.cleared(),
                    table.imported()));
  }
}
