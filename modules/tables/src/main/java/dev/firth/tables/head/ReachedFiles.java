package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Sidecars;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the metadata files, manifest lists and manifests that a head led to. One that cannot be
 * read stops its table for as long as the current version needs it.
 */
final class ReachedFiles {
  /** Gets a file from the store, for work that uses it. */
  interface Source {
    <T> CompletableFuture<T> read(String key, Function<Optional<Blob>, CompletableFuture<T>> use);
  }

  private final Storage storage;
  private final Heads heads;

  ReachedFiles(Storage storage, Heads heads) {
    this.storage = storage;
    this.heads = heads;
  }

  <T> CompletableFuture<T> read(
      @Nullable TableName table, String key, Function<byte[], CompletableFuture<T>> parser) {
    return read(table, this::whole, key, parser);
  }

  <T> CompletableFuture<T> read(
      @Nullable TableName table,
      Source source,
      String key,
      Function<byte[], CompletableFuture<T>> parser) {
    return parse(source, key, parser)
        .exceptionallyCompose(
            error -> {
              if (!(Futures.cause(error) instanceof DamagedException damage) || table == null) {
                return CompletableFuture.failedFuture(error);
              }
              return failIfNeeded(table, damage)
                  .whenComplete(
                      (_, e) ->
                          storage
                              .damage()
                              .found(table, e, () -> recheck(table, source, key, parser)))
                  .thenApply(
                      _ -> {
                        throw damage.isMissing() ? collected(key) : damage;
                      });
            });
  }

  private <T> CompletableFuture<Void> recheck(
      TableName table, Source source, String key, Function<byte[], CompletableFuture<T>> parser) {
    return parse(source, key, parser)
        .thenAccept(_ -> {})
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, damage -> failIfNeeded(table, damage)));
  }

  private <T> CompletableFuture<T> whole(
      String key, Function<Optional<Blob>, CompletableFuture<T>> use) {
    return storage.get(key).thenCompose(use);
  }

  private <T> CompletableFuture<T> parse(
      Source source, String key, Function<byte[], CompletableFuture<T>> parser) {
    return source.read(
        key,
        found -> {
          byte[] bytes = found.map(Blob::bytes).orElseThrow(() -> DamagedException.missing(key));
          return Sidecars.verified(
              storage,
              key,
              bytes,
              () ->
                  parser
                      .apply(bytes)
                      .exceptionally(
                          error -> {
                            // Running out of memory, say, is no fault of the file.
                            if (Futures.cause(error) instanceof Error fatal) {
                              throw fatal;
                            }
                            // Nor is a refusal of a change for what the file holds.
                            if (Futures.cause(error) instanceof FirthException refusal
                                && refusal.code() == ErrorCode.CONFLICT) {
                              throw refusal;
                            }
                            throw DamagedException.from(key, Futures.cause(error));
                          }));
        });
  }

  /** The head is read after the file, so one that it still needs cannot have been collected. */
  private CompletableFuture<Void> failIfNeeded(TableName name, DamagedException damage) {
    return heads
        .head(name)
        .thenCompose(head -> needs(name, head.table(), damage.key()))
        .thenAccept(
            needed -> {
              if (needed) {
                throw damage;
              }
            });
  }

  private CompletableFuture<Boolean> needs(TableName name, Head.@Nullable Table table, String key) {
    if (table == null) {
      return completedFuture(false);
    }
    String uri = storage.uri(key);
    if (key.equals(table.history().checkpoint()) || uri.equals(table.history().manifestList())) {
      return completedFuture(true);
    }
    // The current list is not asked about these: its own read could be waiting for this answer.
    return key.endsWith(Keys.METADATA) || key.endsWith(Keys.MANIFEST_LIST)
        ? completedFuture(false)
        : heads
            .manifests(name, table)
            .thenApply(all -> all.stream().anyMatch(manifest -> manifest.uri().equals(uri)));
  }

  /** Whoever was paused for longer than the grace period meets this, and starts again. */
  private static FirthException collected(String key) {
    return new FirthException(ErrorCode.UNAVAILABLE, key + " is no longer on the store");
  }
}
