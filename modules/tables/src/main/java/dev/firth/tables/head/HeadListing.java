package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.Membership;
import dev.firth.tables.StreamTables;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Progress;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Lists tables and their offsets. A damaged head fails no list of the others. */
public final class HeadListing {
  /** A head this small waits for no other. Only those of views and of many imports are larger. */
  private static final long SMALL_BYTES = 64 << 10;

  private final Storage storage;
  private final Heads heads;
  private final HeadChecks checks;
  private final NameList nameList;
  private final Gate largeReads;

  /** The sizes of the large heads that have been listed. */
  private final Map<TableName, Long> large = new HashMap<>();

  /** {@code largeReads} bounds the bytes of heads that all of a node's lists are reading. */
  HeadListing(Storage storage, Heads heads, HeadChecks checks, NameList nameList, Gate largeReads) {
    this.largeReads = largeReads;
    this.storage = storage;
    this.heads = heads;
    this.checks = checks;
    this.nameList = nameList;
  }

  /** Every name that has had a head, for background work. The newest may be missing. */
  public CompletableFuture<List<TableName>> names(Membership owners) {
    return nameList.tend(owners);
  }

  /** The names that have a head under a prefix of {@link Keys}, whether or not a table is in it. */
  public CompletableFuture<List<TableName>> names(String prefix) {
    return storage.list(prefix).thenApply(listed -> listed.stream().map(this::noteSize).toList());
  }

  private TableName noteSize(Listed head) {
    TableName name = Keys.tableOf(head.key());
    if (head.size() > SMALL_BYTES) {
      large.put(name, head.size());
    }
    return name;
  }

  private CompletableFuture<StoredHead> read(TableName name) {
    return large.get(name) instanceof Long bytes
        ? largeReads.run(bytes, () -> heads.read(name))
        : heads.read(name);
  }

  /** The same with the names whose heads are missing. It reads no head. */
  public CompletableFuture<List<TableName>> known(String prefix) {
    return names(prefix)
        .thenCombine(nameList.refresh(), (listed, _) -> checks.withKnown(prefix, listed));
  }

  /** The names under a prefix whose heads pass a test, or are damaged or missing and so might. */
  public CompletableFuture<List<TableName>> names(String prefix, Predicate<Head> test) {
    return select(prefix, this::readUnlessDamaged, test);
  }

  /** The tables under a prefix that readers see, and the names whose heads cannot be read. */
  public CompletableFuture<List<TableName>> listed(String prefix) {
    return select(prefix, this::readForList, head -> head.listed().isPresent());
  }

  /**
   * The names under a prefix whose heads pass a test or cannot be read. It costs a second list, and
   * shows a table or a view that is renamed meanwhile under one name.
   */
  public CompletableFuture<List<TableName>> stable(String prefix, Predicate<Head> test) {
    return known(prefix)
        .thenCompose(new StableListing(storage, prefix, this::storedForList, test)::of);
  }

  /**
   * Gives nothing if the head is damaged, or if the store refuses it and then answers another read.
   * Without that proof, an outage would make a whole list wrong.
   */
  public CompletableFuture<Optional<Head>> readForList(TableName name) {
    return storedForList(name).thenApply(found -> found.map(StoredHead::head));
  }

  private CompletableFuture<Optional<StoredHead>> storedForList(TableName name) {
    return storedUnlessDamaged(name)
        .exceptionallyCompose(_ -> requireStoreWorks().thenApply(_ -> Optional.empty()));
  }

  /** See {@link StreamTables#offsets}. */
  public CompletableFuture<StreamTables.Offsets> offsets(StreamTables.Offsets earlier) {
    StreamTables.Offsets all = new StreamTables.Offsets(new LinkedHashMap<>(), new ArrayList<>());
    Function<TableName, CompletableFuture<Void>> note =
        name ->
            read(name)
                .thenApply(stored -> offsets(name, stored.head()))
                .exceptionallyCompose(
                    error -> {
                      Map<TableRef, List<Long>> last = new LinkedHashMap<>(earlier.byTable());
                      last.keySet().removeIf(table -> !table.name().equals(name));
                      last.putAll(offsets(name, heads.cached(name).head()));
                      if (!(Futures.cause(error) instanceof DamagedException)) {
                        return CompletableFuture.failedFuture(error);
                      }
                      all.damaged().add(name);
                      return completedFuture(last);
                    })
                .thenAccept(all.byTable()::putAll);
    return names(Keys.HEADS)
        .thenCompose(names -> Batched.each(names, Batched.RECORDS, note))
        .thenApply(_ -> all);
  }

  private static Map<TableRef, List<Long>> offsets(TableName name, Head head) {
    return head.visible()
        .map(table -> Map.of(new TableRef(table.uuid(), name), ends(table.progress())))
        .orElse(Map.of());
  }

  private static List<Long> ends(Progress progress) {
    return progress.offsets().stream().map(end -> end == progress.origin() ? 0 : end).toList();
  }

  private CompletableFuture<List<TableName>> select(
      String prefix,
      Function<TableName, CompletableFuture<Optional<Head>>> reader,
      Predicate<Head> test) {
    return known(prefix)
        .thenCompose(
            names ->
                Batched.filter(
                    names,
                    Batched.RECORDS,
                    name -> reader.apply(name).thenApply(head -> head.stream().allMatch(test))));
  }

  private CompletableFuture<Optional<Head>> readUnlessDamaged(TableName name) {
    return storedUnlessDamaged(name).thenApply(found -> found.map(StoredHead::head));
  }

  private CompletableFuture<Optional<StoredHead>> storedUnlessDamaged(TableName name) {
    return read(name)
        .thenApply(head -> Optional.of(head))
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, _ -> completedFuture(Optional.empty())));
  }

  private CompletableFuture<?> requireStoreWorks() {
    storage.damage().requireStoreSound();
    return nameList.refresh();
  }
}
