package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps owners that cannot reach each other from starving. Each leaves its flushes on the store and
 * picks up the others', so whoever wins the head wins for all. Mail is only a copy, and anyone may
 * delete it. One instance serves one batch.
 */
final class Mailbox {
  private static final int FORMAT = 1;

  private record Letter(int format, Change.Flushes flushes) {}

  private final Context context;
  private final Change.@Nullable Flushes own;
  private final Map<String, Change.Flushes> collected = new LinkedHashMap<>();
  private @Nullable String posted;

  Mailbox(Context context, List<Change> batch) {
    this.context = context;
    List<Change.Flushes> offers =
        batch.stream()
            .filter(Change.Flushes.class::isInstance)
            .map(Change.Flushes.class::cast)
            .toList();
    if (offers.isEmpty()) {
      own = null;
    } else {
      UUID table = offers.getLast().table();
      own =
          new Change.Flushes(
              table,
              offers.stream()
                  .filter(offer -> offer.table().equals(table))
                  .flatMap(offer -> offer.flushes().stream())
                  .toList());
    }
  }

  boolean hasFlushes() {
    return own != null;
  }

  /** Whether the head could take one of the batch's own flushes. */
  boolean pending(Head head) {
    return own != null
        && head.visible(own.table())
            .map(table -> table.progress().offsets())
            .filter(offsets -> own.flushes().stream().anyMatch(flush -> flush.continues(offsets)))
            .isPresent();
  }

  CompletableFuture<Void> post() {
    if (posted != null) {
      return Futures.done();
    }
    Change.Flushes flushes = requireNonNull(own);
    posted = Keys.mail(flushes.table()) + context.loop().nonce();
    return context.storage().put(posted, Json.write(new Letter(FORMAT, flushes)));
  }

  CompletableFuture<Void> collect() {
    return context
        .storage()
        .list(Keys.mail(requireNonNull(own).table()))
        .thenCompose(
            listed ->
                Futures.each(
                    listed.stream()
                        .map(Listed::key)
                        .filter(key -> !key.equals(posted) && !collected.containsKey(key))
                        .toList(),
                    this::read));
  }

  List<Change.Flushes> collected() {
    return List.copyOf(collected.values());
  }

  void withdraw() {
    if (posted != null) {
      Futures.logFailure(context.storage().delete(List.of(posted)), "Deleting " + posted);
    }
  }

  private CompletableFuture<Void> read(String key) {
    return context
        .storage()
        .get(key)
        .thenAccept(
            blob ->
                blob.map(found -> Json.read(found.bytes(), Letter.class))
                    .filter(letter -> letter.format() == FORMAT)
                    .ifPresent(letter -> collected.put(key, letter.flushes())));
  }
}
