package dev.firth.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.store.Stored;
import dev.firth.store.Swap;
import dev.firth.tables.head.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** One table's {@link Erasure} records on the store. */
final class ErasureRecords {
  private final Context context;
  private final String prefix;

  ErasureRecords(Context context, TableRef table) {
    this.context = context;
    this.prefix = Keys.table(table.uuid()) + "_erasures/";
  }

  CompletableFuture<Erasure> read(String id) {
    return stored(id).thenApply(Stored::value);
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
    return stored(id)
        .thenCompose(
            stored -> {
              Erasure next =
                  stored.value().closed() ? stored.value() : change.apply(stored.value());
              if (next.equals(stored.value())) {
                return completedFuture(next);
              }
              return context
                  .storage()
                  .swap(
                      prefix + id,
                      stored.etag(),
                      Json.write(next.withNonce(context.loop().nonce())))
                  .thenCompose(
                      swap ->
                          swap instanceof Swap.Won ? completedFuture(next) : update(id, change));
            });
  }

  private CompletableFuture<Stored<Erasure>> stored(String id) {
    return context
        .storage()
        .find(prefix + id)
        .thenApply(
            found ->
                Stored.parse(found, Erasure.class)
                    .orElseThrow(
                        () ->
                            new FirthException(
                                ErrorCode.NOT_FOUND, "The table has no erasure '" + id + "'")));
  }
}
