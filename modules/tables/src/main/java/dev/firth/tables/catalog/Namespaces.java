package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.StoredRecord;
import dev.firth.tables.RequestIds;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.jspecify.annotations.Nullable;

/** Namespaces, each one swapped record. A nested namespace's levels are joined by dots. */
final class Namespaces {
  private static final int FORMAT = 1;
  private static final long RECHECK_MS = 2_000;
  private static final long LISTED_AT_ONCE_BYTES = 8 << 20;

  /**
   * A namespace's record.
   *
   * @param properties null once it has been dropped
   * @param requests see {@link RequestIds}
   */
  private record Stored(
      int format,
      long counter,
      String nonce,
      @Nullable Map<String, String> properties,
      @Nullable Map<String, Long> requests) {}

  /**
   * The properties that should follow some others. Empty stands for no namespace. It may also
   * change the IDs of requests that the record remembers.
   */
  private interface Edit {
    Optional<Map<String, String>> apply(
        Optional<Map<String, String>> properties, Map<String, Long> requests);
  }

  private final Context context;
  private final Set<String> watched = new HashSet<>();

  /** Only a record's contents tell whether it has been dropped, so lists read them all. */
  private final Gate listed = new Gate(LISTED_AT_ONCE_BYTES);

  Namespaces(Context context) {
    this.context = context;
  }

  CompletableFuture<Map<String, String>> load(String name) {
    return find(name).thenApply(found -> found.orElseThrow(() -> missing(name)));
  }

  /** Fails if there is no such namespace. One whose record is damaged is still there. */
  CompletableFuture<Void> require(String name) {
    return orIfDamaged(load(name), Map.of()).thenAccept(_ -> {});
  }

  CompletableFuture<Void> create(String name, Map<String, String> properties, Sender sender) {
    if (!Keys.isNamespace(name)) {
      throw Refusals.badName(name);
    }
    Edit create =
        once(
            sender,
            found -> {
              if (found.isPresent()) {
                throw taken(name);
              }
              return Optional.of(properties);
            });
    return exists(name)
        .thenCompose(exists -> exists ? failedFuture(taken(name)) : edit(name, create))
        .exceptionallyCompose(error -> unlessMade(name, sender, error));
  }

  /** A damaged record is left as it is, as an empty one would hide the loss of its properties. */
  CompletableFuture<Void> ensure(String name) {
    return exists(name)
        .thenCompose(
            exists ->
                exists
                    ? Futures.done()
                    : edit(name, (found, _) -> found.or(() -> Optional.of(Map.of()))));
  }

  /** Answers with the earlier properties. This is also how a damaged record is written anew. */
  CompletableFuture<Map<String, String>> update(
      String name, Map<String, String> updates, Set<String> removals, Sender sender) {
    return orIfDamaged(load(name).thenApply(Optional::of), Optional.<Map<String, String>>empty())
        .thenCompose(
            before ->
                edit(
                        name,
                        once(
                            sender,
                            found -> {
                              Map<String, String> properties =
                                  new TreeMap<>(
                                      before.isEmpty()
                                          ? found.orElse(Map.of())
                                          : found.orElseThrow(() -> missing(name)));
                              properties.putAll(updates);
                              properties.keySet().removeAll(removals);
                              return Optional.of(properties);
                            }))
                    .thenApply(_ -> before.orElse(Map.of())));
  }

  /**
   * Drops an empty namespace. A table may be created meanwhile, so both sides look again after
   * their swap, and whichever sees the other brings the namespace back.
   */
  CompletableFuture<Void> drop(String name, Sender sender) {
    return orIfDamaged(load(name), Map.of())
        .thenCompose(
            properties ->
                requireEmpty(name)
                    .thenCompose(_ -> edit(name, once(sender, _ -> Optional.empty())))
                    .thenCompose(
                        _ ->
                            requireEmpty(name)
                                .exceptionallyCompose(
                                    error ->
                                        edit(name, undoDrop(sender, properties))
                                            .thenCompose(_ -> failedFuture(error)))))
        .exceptionallyCompose(error -> unlessMade(name, sender, error));
  }

  private static Edit undoDrop(Sender sender, Map<String, String> properties) {
    return (found, requests) -> {
      requests.remove(sender.changeId());
      return found.or(() -> Optional.of(properties));
    };
  }

  /** Makes a change while its client waits, unless an earlier copy of the request has made it. */
  private Edit once(Sender sender, UnaryOperator<Optional<Map<String, String>>> change) {
    return (found, requests) -> {
      if (requests.putIfAbsent(sender.changeId(), context.loop().wallMs()) != null) {
        return found;
      }
      Optional<Map<String, String>> changed = change.apply(found);
      sender.requireWaiting();
      return changed;
    };
  }

  /** A request may fail only because an earlier copy of it has succeeded. */
  private CompletableFuture<Void> unlessMade(String name, Sender sender, Throwable error) {
    String id = sender.requestId();
    if (id == null || !Keys.isNamespace(name)) {
      return failedFuture(error);
    }
    return context
        .storage()
        .get(Keys.namespace(name))
        .thenCompose(
            blob ->
                requests(parse(name, blob)).containsKey(id) ? Futures.done() : failedFuture(error));
  }

  private Map<String, Long> requests(Optional<Stored> stored) {
    return RequestIds.recent(
        stored.map(Stored::requests).orElse(Map.of()), context.loop().wallMs());
  }

  /** The namespaces one level below a parent, or below the root if that is empty. */
  CompletableFuture<List<String>> children(String parent) {
    String prefix = parent.isEmpty() ? "" : parent + ".";
    return context
        .storage()
        .list(Keys.namespace(prefix))
        .thenCombine(
            context.heads().listing().names(Keys.headsBelow(prefix)),
            (records, tables) -> {
              Map<String, Long> sizes = new LinkedHashMap<>();
              records.forEach(record -> sizes.put(Keys.namespaceOf(record.key()), record.size()));
              tables.forEach(table -> sizes.putIfAbsent(table.namespace(), 0L));
              return sizes;
            })
        .thenCompose(
            sizes ->
                Batched.filter(
                    sizes.keySet(),
                    Batched.RECORDS,
                    name -> listed.run(sizes.getOrDefault(name, 0L), () -> exists(name))))
        .thenApply(names -> names.stream().map(name -> childOf(prefix, name)).distinct().toList());
  }

  static NoSuchNamespaceException missing(String name) {
    return new NoSuchNamespaceException("Namespace does not exist: %s", name);
  }

  private static AlreadyExistsException taken(String name) {
    return new AlreadyExistsException("Namespace already exists: %s", name);
  }

  private static String childOf(String prefix, String descendant) {
    int dot = descendant.indexOf('.', prefix.length());
    return dot < 0 ? descendant : descendant.substring(0, dot);
  }

  private CompletableFuture<Void> requireEmpty(String name) {
    return tablesIn(name)
        .thenAcceptBoth(
            children(name),
            (tables, children) -> {
              if (!tables.isEmpty() || !children.isEmpty()) {
                throw new NamespaceNotEmptyException(
                    "Namespace %s is not empty: it holds %s",
                    name, tables.isEmpty() ? children.getFirst() : tables.getFirst());
              }
            });
  }

  private CompletableFuture<List<TableName>> tablesIn(String name) {
    return context
        .heads()
        .listing()
        .names(Keys.heads(name), head -> head.table() != null || head.view() != null);
  }

  private CompletableFuture<Boolean> exists(String name) {
    return orIfDamaged(find(name).thenApply(Optional::isPresent), true);
  }

  private CompletableFuture<Optional<Map<String, String>>> find(String name) {
    return Keys.isNamespace(name)
        ? context
            .storage()
            .find(Keys.namespace(name))
            .thenCompose(blob -> blob.isPresent() ? completedFuture(blob) : requireUnused(name))
            .thenApply(blob -> parse(name, blob).map(Stored::properties))
            .whenComplete((_, error) -> watchDamage(name, error))
        : completedFuture(Optional.empty());
  }

  /**
   * A record is written before its first table and never deleted, so a table without one shows a
   * loss. Both may have been made since the record was read, so it is read again.
   */
  private CompletableFuture<Optional<Blob>> requireUnused(String name) {
    String key = Keys.namespace(name);
    return tablesIn(name)
        .thenCompose(
            tables ->
                tables.isEmpty()
                    ? completedFuture(Optional.empty())
                    : context
                        .storage()
                        .get(key)
                        .thenApply(
                            blob ->
                                Optional.of(
                                    blob.orElseThrow(() -> DamagedException.missing(key)))));
  }

  /** Shows damage to the operator, and looks again while it lasts. */
  private void watchDamage(String name, @Nullable Throwable error) {
    if (error == null || !(Futures.cause(error) instanceof DamagedException)) {
      return;
    }
    context.storage().damage().report(null, error);
    if (watched.add(name)) {
      context
          .loop()
          .schedule(
              RECHECK_MS,
              () -> {
                watched.remove(name);
                var _ = find(name);
              });
    }
  }

  private static <T> CompletableFuture<T> orIfDamaged(CompletableFuture<T> read, T instead) {
    return read.exceptionallyCompose(
        Futures.catching(DamagedException.class, _ -> completedFuture(instead)));
  }

  private CompletableFuture<Void> edit(String name, Edit edit) {
    return Keys.isNamespace(name)
        ? context
            .storage()
            .get(Keys.namespace(name))
            .thenCompose(blob -> edit(name, blob, Optional.empty(), edit))
            .exceptionallyCompose(
                Futures.catching(DamagedException.class, _ -> replaceCorrupt(name, edit)))
        : failedFuture(missing(name));
  }

  /** The ETag is read first, so that a record which another request has just mended stays. */
  private CompletableFuture<Void> replaceCorrupt(String name, Edit edit) {
    return context
        .storage()
        .getRange(Keys.namespace(name), 0, 1)
        .thenCompose(
            blob ->
                orIfDamaged(find(name).thenApply(_ -> false), true)
                    .thenCompose(
                        corrupt -> corrupt ? edit(name, blob, blob, edit) : edit(name, edit)));
  }

  /** The corrupt object, if one is given, counts as absent and is replaced in any case. */
  private CompletableFuture<Void> edit(
      String name, Optional<Blob> blob, Optional<Blob> corrupt, Edit edit) {
    Stored blank = new Stored(FORMAT, 0, "", null, null);
    return new StoredRecord<Stored>(
            context.storage(),
            Keys.namespace(name),
            found ->
                found.isPresent() && found.equals(corrupt)
                    ? Optional.of(blank)
                    : parse(name, found))
        .update(blob, stored -> edited(stored, edit))
        .thenAccept(_ -> {});
  }

  private Optional<Stored> edited(Optional<Stored> stored, Edit edit) {
    Optional<Map<String, String>> before = stored.map(Stored::properties);
    Map<String, Long> requests = requests(stored);
    Optional<Map<String, String>> after = edit.apply(before, requests);
    long counter = stored.map(Stored::counter).orElse(0L);
    boolean corrupt = stored.isPresent() && counter == 0;
    return after.equals(before) && !corrupt && requests.equals(requests(stored))
        ? stored
        : Optional.of(
            new Stored(FORMAT, counter + 1, context.loop().nonce(), after.orElse(null), requests));
  }

  private static Optional<Stored> parse(String name, Optional<Blob> blob) {
    try {
      Optional<Stored> stored = blob.map(found -> Json.read(found.bytes(), Stored.class));
      if (stored.filter(record -> record.counter() < 1).isPresent()) {
        throw DamagedException.corrupt(Keys.namespace(name), "it is not a namespace's record");
      }
      return stored;
    } catch (FirthException e) {
      throw DamagedException.from(Keys.namespace(name), e);
    }
  }
}
