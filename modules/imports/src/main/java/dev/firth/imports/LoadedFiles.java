package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.loaded.FileRecord;
import dev.firth.imports.loaded.FileRecords;
import dev.firth.imports.loaded.HashedFiles;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.RecordSwap;
import dev.firth.tables.ImportTables.Target;
import dev.firth.tables.commit.ImportRules;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.StreamRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a table from loading a file twice. A commit checks its plan's files against the record that
 * the head names, stores the record that follows, and swaps the head only if it still names the
 * first. So of two imports that race, the second is checked again with the files of the first.
 */
final class LoadedFiles {

  private static final int FILES_NAMED = 3;

  private final Loop loop;
  private final Storage storage;

  private final InputPages pages;
  private final ImportTables tables;
  private final EarlierLoads earlier;
  private final Claims claims;

  LoadedFiles(Loop loop, Storage storage, Records records, InputPages pages, ImportTables tables) {
    this.loop = loop;
    this.storage = storage;

    this.pages = pages;
    this.tables = tables;
    this.earlier = new EarlierLoads(loop, records, pages, new Amendments(storage, pages));
    this.claims = new Claims(loop, storage, records, pages, tables, this::hadAliases);
  }

  Claims claims() {
    return claims;
  }

  /** Those of the aliases that a write or an import has left with the table. */
  CompletableFuture<List<String>> hadAliases(Target head, List<String> aliases) {
    // No file has this path, so only the aliases count.
    List<SourceFile> asked =
        aliases.stream().map(one -> new SourceFile("/", "", List.of(one), List.of())).toList();
    return find(requireTable(head), asked)
        .thenApply(had -> had.keySet().stream().map(aliases::get).toList());
  }

  CompletableFuture<PlannedFiles> of(Plan plan, Amendment amendment) {
    return PlannedFiles.read(loop, pages, amendment.inputsOf(plan));
  }

  /**
   * For each of the files that the table has had, by its index, whether its version differs. One
   * that it may have had under another path counts as changed, so that the user decides.
   */
  CompletableFuture<NavigableMap<Integer, Boolean>> find(Target head, List<SourceFile> files) {
    if (head.table() == null || files.isEmpty()) {
      return completedFuture(new TreeMap<>());
    }
    return loop.serve(() -> HashedFiles.of(files))
        .thenCompose(
            hashed ->
                withRecord(
                    head,
                    (_, stored, record) ->
                        stored
                            .find(record, hashed)
                            .thenCompose(had -> addDoubtful(had, files, stored, record))))
        .thenCompose(had -> addSent(had, files, requireNonNull(head.table())));
  }

  static Target requireTable(Target head) {
    if (head.table() == null || head.reserved()) {
      throw new FirthException(ErrorCode.NOT_FOUND, "There is no table " + head.name());
    }
    return head;
  }

  SentFiles sentTo(Target head) {
    return SentFiles.of(storage, head);
  }

  private CompletableFuture<NavigableMap<Integer, Boolean>> addSent(
      NavigableMap<Integer, Boolean> had, List<SourceFile> files, Definition table) {
    List<String> aliases = files.stream().flatMap(file -> file.aliases().stream()).toList();
    if (aliases.isEmpty() || StreamRules.buckets(table.properties()) == 0) {
      return completedFuture(had);
    }
    return new SentFiles(storage, table.ref().uuid())
        .find(aliases)
        .thenApply(Set::copyOf)
        .thenApply(
            sent -> {
              for (int i = 0; i < files.size(); i++) {
                if (files.get(i).aliases().stream().anyMatch(sent::contains)) {
                  had.putIfAbsent(i, true);
                }
              }
              return had;
            });
  }

  private CompletableFuture<NavigableMap<Integer, Boolean>> addDoubtful(
      NavigableMap<Integer, Boolean> had,
      List<SourceFile> files,
      FileRecords stored,
      FileRecord record) {
    List<Integer> indexes = new ArrayList<>();
    return loop.serve(
            () -> {
              // A file that was loaded by its own name accounts for its size and time.
              Set<String> accounted =
                  had.keySet().stream()
                      .map(i -> files.get(i).version())
                      .collect(Collectors.toSet());
              List<SourceFile> sought = new ArrayList<>();
              for (int i = 0; i < files.size(); i++) {
                SourceFile file = files.get(i);
                if (!had.containsKey(i)) {
                  file.aliases().forEach(alias -> sought.add(SourceFile.alias(alias)));
                  // Aliases come in a second question, which lacks the loaded files.
                  if (file.aliases().isEmpty() && !accounted.contains(file.version())) {
                    EarlierLoads.underAnyPath(file).ifPresent(sought::add);
                  }
                  indexes.addAll(Collections.nCopies(sought.size() - indexes.size(), i));
                }
              }
              return HashedFiles.of(sought);
            })
        .thenCompose(sought -> stored.find(record, sought))
        .thenApply(
            found -> {
              found.keySet().forEach(at -> had.put(indexes.get(at), true));
              return had;
            });
  }

  /**
   * Stores the record that a commit is to leave, if that differs from the table's.
   *
   * @param once whether to fail with CONFLICT if the table has had any of the files
   */
  CompletableFuture<Optional<RecordSwap>> prepare(
      Standing open, PlannedFiles planned, boolean once) {
    Plan plan = open.plan();
    HashedFiles files = planned.all(plan.request());
    boolean clears = plan.request().replace() == PlanRequest.Replace.TABLE;
    if (files.isEmpty() && !clears) {
      return completedFuture(Optional.empty());
    }
    Use<Optional<RecordSwap>> use =
        (from, stored, record) ->
            (once
                    ? stored.find(record, files).thenCompose(had -> refuse(plan, planned, had))
                    : Futures.done())
                .thenCompose(_ -> stored.add(record.next(), planned.recorded(plan.request())))
                .thenCompose(
                    next ->
                        stored.put(next).thenApply(to -> Optional.of(new RecordSwap(from, to))));
    return tables
        .read(plan.request().tableName())
        .thenCompose(
            head -> {
              // The commit of an import that has been closed meanwhile changes nothing.
              if (!open.mark().equals(head.marks().get(plan.id()))) {
                return completedFuture(Optional.empty());
              }
              return clears
                  ? use.apply(
                      head.imported(),
                      new FileRecords(loop, storage, open.mark().table()),
                      FileRecords.emptyAt(head.imported()))
                  : (once ? refuseSent(plan, planned, head) : Futures.done())
                      .thenCompose(_ -> withRecord(head, use));
            });
  }

  /** A file may have been sent as writes since the plan. After the reservation, none can be. */
  private CompletableFuture<Void> refuseSent(Plan plan, PlannedFiles planned, Target head) {
    if (!(head.table() instanceof Definition table)
        || head.reserved()
        || StreamRules.buckets(table.properties()) == 0
        || !planned.hasAliases()) {
      return Futures.done();
    }
    SentFiles files = sentTo(head);
    return claims
        .reserve(plan, files)
        .thenCompose(_ -> planned.anyIn(files))
        .thenCompose(
            sent -> sent ? failedFuture(alreadyHad(plan, 0, List.of(), true)) : Futures.done());
  }

  /** Deletes the table's earlier records, and those of commits that lost. */
  CompletableFuture<Void> collect(TableName name) {
    return tables
        .read(name)
        .thenCompose(
            head ->
                head.imported().loadedFiles() == null || head.imported().rolledBack()
                    ? Futures.done()
                    : withRecord(
                        head,
                        (from, stored, record) ->
                            from.rolledBack()
                                ? Futures.done()
                                : stored.collect(requireNonNull(from.loadedFiles()), record)));
  }

  /** Something that is done with a table's record, as its head has it. */
  private interface Use<T> {
    CompletableFuture<T> apply(ImportTables.Imported from, FileRecords stored, FileRecord record);
  }

  /** A record is deleted once it is replaced, so it is damaged only if the head still names it. */
  private <T> CompletableFuture<T> withRecord(Target head, Use<T> use) {
    TableRef table = requireNonNull(head.table()).ref();
    String key = head.imported().loadedFiles();
    FileRecords stored = new FileRecords(loop, storage, table.uuid());
    return (key == null || head.imported().rolledBack()
            ? earlier.record(head, table.uuid(), stored)
            : stored.read(key))
        .thenCompose(record -> use.apply(head.imported(), stored, record))
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException
                    ? tables
                        .read(head.name())
                        .thenCompose(
                            now -> {
                              if (now.table() == null || !now.table().ref().equals(table)) {
                                throw new FirthException(
                                    ErrorCode.UNAVAILABLE, head.name() + " has just been dropped");
                              }
                              if (!Objects.equals(key, now.imported().loadedFiles())) {
                                return withRecord(now, use);
                              }
                              storage.damage().report(null, error);
                              return failedFuture(error);
                            })
                    : failedFuture(error));
  }

  private static CompletableFuture<Void> refuse(
      Plan plan, PlannedFiles planned, NavigableMap<Integer, Boolean> had) {
    if (had.isEmpty()) {
      return Futures.done();
    }
    NavigableSet<Integer> files = planned.realFiles(had.navigableKeySet());
    return planned
        .firstNames(files)
        .thenCompose(
            names ->
                failedFuture(
                    alreadyHad(plan, files.size(), names, planned.isAlias(had.firstKey()))));
  }

  private static FirthException alreadyHad(
      Plan plan, int files, List<String> names, boolean byAlias) {
    String what =
        files == 0
            ? byAlias
                ? "one of its files, by another path, or a text that begins as one does (a new plan with --new-files tells which)"
                : "an import with the same inputs or fingerprint"
            : "%d of its files: %s"
                .formatted(files, String.join(", ", names.stream().limit(FILES_NAMED).toList()));
    return ImportRules.conflict(
        plan.id(),
        "table %s has already had %s. To add them once more, commit with append (firth import --append). Otherwise abort the import"
            .formatted(plan.request().table(), what));
  }
}
