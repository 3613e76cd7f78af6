package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.store.Hedges;
import dev.firth.store.Storage;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Uploads the files of a commit. They name each other, so a slow one cannot simply be put under
 * another key. Instead the whole commit is drafted again, and the first draft to be stored is used.
 * The files of the others are garbage, like those of a swap that loses.
 *
 * @param <D> a draft
 */
final class DraftUpload<D> {
  private static final int MOST_DRAFTS = 4;

  private final Context context;
  private final Function<D, Map<String, byte[]>> files;
  private final Supplier<CompletableFuture<D>> redraft;
  private final CompletableFuture<D> stored = new CompletableFuture<>();
  private int drafts;

  DraftUpload(
      Context context,
      Function<D, Map<String, byte[]>> files,
      Supplier<CompletableFuture<D>> redraft) {
    this.context = context;
    this.files = files;
    this.redraft = redraft;
  }

  /** Answers with a draft whose files are all stored. Fails if the first draft's upload does. */
  CompletableFuture<D> start(D first) {
    Futures.on(upload(first), _ -> {}, stored::completeExceptionally);
    return stored;
  }

  private CompletableFuture<Void> upload(D draft) {
    Storage storage = context.storage();
    Loop loop = context.loop();
    Map<String, byte[]> objects = files.apply(draft);
    long bytes = objects.values().stream().mapToLong(file -> file.length).sum();
    long startMs = loop.nowMs();
    boolean first = drafts++ == 0;
    // Each put's own hedge, to the same key, gets its trip first. Where it is keys that are slow,
    // that cannot help, and a put that has taken longer than any sound one has met such a key.
    long waitMs = Hedges.slowAfterMs(bytes) + (storage.hasSlowParts() ? -1 : 1) * Timing.TRIP_MS;
    Loop.Timer overdue = loop.schedule(waitMs, () -> maybeRedraft(bytes));
    return storage
        .putAll(objects)
        .whenComplete((_, _) -> overdue.cancel())
        .thenRun(
            () -> {
              if (stored.complete(draft) && !first) {
                storage.renamedHedges().overtook(loop.nowMs() - startMs, bytes);
              }
            });
  }

  private void maybeRedraft(long bytes) {
    if (!stored.isDone()
        && drafts < MOST_DRAFTS
        && !context.cpuIsFull()
        && !context.storage().lossy()
        && context.owners().reachesStore()
        && context.storage().renamedHedges().trySpend(bytes)) {
      Futures.on(redraft.get().thenCompose(this::upload), _ -> {}, _ -> {});
    }
  }
}
