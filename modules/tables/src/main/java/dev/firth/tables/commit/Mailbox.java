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
  private CompletableFuture<Void> posting = Futures.done();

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
    return own != null && pending(own, head);
  }

  static boolean pending(Change.Flushes offer, Head head) {
    return head.visible(offer.table())
        .map(table -> table.progress().offsets())
        .filter(offsets -> offer.flushes().stream().anyMatch(flush -> flush.continues(offsets)))
        .isPresent();
  }

  /** Posts the batch's flushes, and completes when the others' are read, or cannot be. */
  CompletableFuture<Void> exchange() {
    if (posted == null) {
      post();
    }
    return collect().handle((_, _) -> null);
  }

  private void post() {
    Change.Flushes flushes = requireNonNull(own);
    posted = Keys.mail(flushes.table()) + context.loop().nonce();
    posting = context.storage().put(posted, Json.write(new Letter(FORMAT, flushes)));
  }

  private CompletableFuture<Void> collect() {
    String expected = posting.isDone() ? posted : null;
    return context
        .storage()
        .list(Keys.mail(requireNonNull(own).table()))
        .thenCompose(
            listed -> {
              List<String> keys = listed.stream().map(Listed::key).toList();
              // Without its letter, a batch that keeps losing would starve.
              if (expected != null && expected.equals(posted) && !keys.contains(expected)) {
                post();
              }
              return Futures.each(
                  keys.stream()
                      .filter(key -> !key.equals(posted) && !collected.containsKey(key))
                      .toList(),
                  this::read);
            });
  }

  List<Change.Flushes> collected() {
    return List.copyOf(collected.values());
  }

  void withdraw() {
    if (posted != null) {
      List<String> keys = List.of(posted);
      Futures.logFailure(
          posting.thenCompose(_ -> context.storage().delete(keys)), "Withdrawing " + posted);
      posted = null;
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
