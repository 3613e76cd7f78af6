package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.Checksums;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a listing found at an erasure's first look, and whose deletion it waits for. A
 * busy cluster always has newer ones. So their keys are stored, or each node that took the erasure
 * over would start the wait again. Any later look would do as well, so they may be overwritten or
 * lost.
 */
final class AwaitedKeys {
  private static final int FORMAT = 1;

  private record Contents(int format, List<String> keys) {}

  private final Storage storage;
  private final String key;
  private @Nullable Set<String> left;

  AwaitedKeys(Storage storage, String key) {
    this.storage = storage;
    this.key = key;
  }

  /** Those that the listing still finds. The caller may remove any that it need not wait for. */
  CompletableFuture<Set<String>> stillThere(Supplier<CompletableFuture<List<String>>> listing) {
    if (left == null) {
      return read()
          .thenCompose(
              stored -> stored.isPresent() ? completedFuture(stored.get()) : first(listing))
          .thenCompose(
              keys -> {
                left = new TreeSet<>(keys);
                return stillThere(listing);
              });
    }
    Set<String> awaited = left;
    return awaited.isEmpty()
        ? completedFuture(awaited)
        : listing
            .get()
            .thenApply(
                present -> {
                  awaited.retainAll(Set.copyOf(present));
                  return awaited;
                });
  }

  private CompletableFuture<List<String>> first(Supplier<CompletableFuture<List<String>>> listing) {
    return listing
        .get()
        .thenCompose(
            keys ->
                storage
                    .touch(key, Checksums.add(Json.write(new Contents(FORMAT, keys))))
                    .thenApply(_ -> keys));
  }

  private CompletableFuture<Optional<List<String>>> read() {
    return storage
        .get(key)
        .exceptionallyCompose(
            Futures.catching(DamagedException.class, _ -> completedFuture(Optional.empty())))
        .thenApply(
            found ->
                found
                    .map(Blob::bytes)
                    .filter(Checksums::has)
                    .map(bytes -> Json.read(bytes, Contents.class).keys()));
  }
}
