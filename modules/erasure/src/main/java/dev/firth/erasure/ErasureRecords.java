package dev.firth.erasure;

import dev.firth.compaction.Context;
import dev.firth.compaction.Orphans;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.Listed;
import dev.firth.store.Stored;
import dev.firth.store.StoredRecord;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One table's {@link Erasure} records on the store. */
final class ErasureRecords {
  /** Ends the key of the marker that is put once the last of an erasure's objects is deleted. */
  private static final String CLEARED = "~cleared";

  private final Context context;
  private final String prefix;
  private final String witnesses;

  ErasureRecords(Context context, TableRef table) {
    this.context = context;
    this.prefix = Keys.records(table.uuid()) + "_erasures/";
    this.witnesses = Keys.records(table.uuid()) + "_expiries/";
  }

  CompletableFuture<Erasure> read(String id) {
    return find(id).thenApply(found -> parse(id, found));
  }

  /** For an erasure that the head marks, whose record was therefore stored. */
  CompletableFuture<Erasure> readMarked(String id) {
    return find(id).thenApply(found -> Stored.require(prefix + id, found, Erasure.class).value());
  }

  /** Puts a closed record in the place of one that is damaged. */
  CompletableFuture<Erasure> overwrite(Erasure closed) {
    return context
        .storage()
        .touch(prefix + closed.id(), Checksums.add(Json.write(closed)))
        .thenApply(_ -> closed);
  }

  /** An object whose time shows whether the store has been restored since. */
  CompletableFuture<Void> putWitness(String id) {
    return context.storage().touch(witnesses + id, new byte[0]);
  }

  CompletableFuture<Boolean> hasWitnessFrom(String id, long storeMs) {
    return timeOf(witnesses + id).thenApply(ms -> ms.filter(at -> at <= storeMs).isPresent());
  }

  /**
   * Whether a versioned bucket keeps an object that had gone when this was first asked. A marker
   * keeps that time, since a busy cluster makes newer old versions without end.
   */
  CompletableFuture<Boolean> hasOldVersions(String id, Definition table, long clockErrorMs) {
    String key = witnesses + id + CLEARED;
    return timeOf(key)
        .thenCompose(
            known ->
                known.isPresent()
                    ? CompletableFuture.completedFuture(known)
                    : context.storage().touch(key, new byte[0]).thenCompose(_ -> timeOf(key)))
        .thenCompose(
            ms ->
                context
                    .storage()
                    .keepsVersionsFrom(
                        ms.orElseThrow() + clockErrorMs, key, old -> mayHoldValues(table, old)));
  }

  /**
   * The others include records that are overwritten without end. While versioning is suspended,
   * that keeps a lifecycle rule from ever expiring their old versions.
   */
  private boolean mayHoldValues(Definition table, String key) {
    String records = Keys.records(table.ref().uuid());
    return Stream.of(table.prefix(), records, "imports/").anyMatch(key::startsWith)
        && Stream.of(
                prefix,
                witnesses,
                records + "_consumers/",
                Orphans.key(table),
                Keys.announcedRevision(table.ref().uuid()))
            .noneMatch(key::startsWith);
  }

  /** In such a bucket, a needless delete would likewise put off the expiry of an old version. */
  CompletableFuture<Void> deleteIfThere(String key) {
    return timeOf(key)
        .thenCompose(
            known -> known.isEmpty() ? Futures.done() : context.storage().delete(List.of(key)));
  }

  private CompletableFuture<Optional<Long>> timeOf(String key) {
    return context
        .storage()
        .listPage(key, "")
        .thenApply(
            page ->
                page.stream()
                    .filter(one -> one.key().equals(key))
                    .map(Listed::modifiedMs)
                    .findAny());
  }

  /** An object that is deleted later must be waited for too. */
  CompletableFuture<Void> forgetCleared(String id) {
    return deleteIfThere(witnesses + id + CLEARED);
  }

  /** The objects of one kind that an erasure waits for in a stage. */
  AwaitedKeys awaited(String id, String kind, Erasure.Stage stage) {
    long expiredMs = stage.expired() == null ? 0 : stage.expired().storeMs();
    return new AwaitedKeys(context.storage(), witnesses + id + "~" + kind + "-" + expiredMs);
  }

  CompletableFuture<Void> deleteLeftovers(String id) {
    return context
        .storage()
        .list(witnesses + id + "~")
        .thenApply(
            found -> Stream.concat(Stream.of(witnesses + id), found.stream().map(Listed::key)))
        .thenCompose(keys -> context.storage().delete(keys.toList()));
  }

  /** The records that changed last, the latest first. */
  CompletableFuture<List<Erasure>> latest(int limit) {
    return context
        .storage()
        .list(prefix)
        .thenApply(
            all ->
                all.stream()
                    .sorted(Comparator.comparingLong(Listed::modifiedMs).reversed())
                    .limit(limit)
                    .map(object -> object.key().substring(prefix.length()))
                    .toList())
        .thenCompose(ids -> Futures.map(ids, this::read));
  }

  /** Answers with the record that has the ID, which may be an earlier one. */
  CompletableFuture<Erasure> create(Erasure erasure) {
    return context
        .storage()
        .put(prefix + erasure.id(), Json.write(erasure))
        .thenCompose(_ -> read(erasure.id()));
  }

  /** Changes a record unless it is closed, and answers with what it then is. */
  CompletableFuture<Erasure> update(String id, UnaryOperator<Erasure> change) {
    StoredRecord<Erasure> record =
        new StoredRecord<>(context.storage(), prefix + id, found -> Optional.of(parse(id, found)));
    UnaryOperator<Erasure> ifOpen =
        stored -> {
          Erasure next = stored.closed() ? stored : change.apply(stored);
          return next.equals(stored) ? stored : next.withNonce(context.loop().nonce());
        };
    return find(id)
        .thenCompose(found -> record.update(found, stored -> stored.map(ifOpen)))
        .thenApply(Optional::orElseThrow);
  }

  private CompletableFuture<Optional<Blob>> find(String id) {
    return context.storage().find(prefix + id);
  }

  private Erasure parse(String id, Optional<Blob> found) {
    if (found.isEmpty()) {
      throw new FirthException(ErrorCode.NOT_FOUND, "The table has no erasure '" + id + "'");
    }
    return Stored.require(prefix + id, found, Erasure.class).value();
  }
}
