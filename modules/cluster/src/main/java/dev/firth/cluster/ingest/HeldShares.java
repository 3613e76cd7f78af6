package dev.firth.cluster.ingest;

import dev.firth.runtime.Futures;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's shares that cannot be judged yet, as when an ID is being looked up or is undecided.
 * Their retries and successors wait behind them.
 */
final class HeldShares {
  private static final int MAX_HELD = 10_000;

  private final OwnedBucket bucket;

  /** For each ID, what completes once its last share here has been judged. */
  private final Map<String, CompletableFuture<Void>> held = new HashMap<>();

  private int count;

  HeldShares(OwnedBucket bucket) {
    this.bucket = bucket;
  }

  /** Whether senders should wait with their shares, as more might have to be turned away. */
  boolean isCrowded() {
    return count > MAX_HELD / 4;
  }

  /** What the share must wait behind, if anything. */
  @Nullable CompletableFuture<Void> ahead(Share share) {
    if (held.isEmpty()) {
      return null;
    }
    CompletableFuture<Void> sameId = held.get(share.id());
    String after = share.place().after();
    CompletableFuture<Void> previous = after == null ? null : held.get(after);
    if (sameId != null && previous != null) {
      return CompletableFuture.allOf(sameId, previous);
    }
    return sameId != null ? sameId : previous;
  }

  /** Has the bucket judge the share again after the wait, until it is answered. */
  void add(Share share, Consumer<Answer> callback, CompletableFuture<Void> wait) {
    if (count >= MAX_HELD) {
      callback.accept(bucket.overloaded("too many writes wait for their IDs to be looked up"));
      return;
    }
    CompletableFuture<Void> answered = new CompletableFuture<>();
    held.put(share.id(), answered);
    count++;
    int length = share.rows().remaining();
    bucket.table().account().hold(length);
    // Its table's commit is owed from now on, or any number of tables could be let in meanwhile.
    bucket.table().account().reserve(1);
    Runnable forget = bucket.ids().keep(share.id());
    Runnable release =
        () -> {
          forget.run();
          held.remove(share.id(), answered);
          count--;
          bucket.table().account().hold(-length);
          bucket.table().account().reserve(-1);
          // Through the loop, as a long chain of successors would otherwise overflow the stack.
          bucket.table().context().loop().execute(() -> answered.complete(null));
        };
    Futures.on(
        decideAfter(wait, share, callback),
        _ -> release.run(),
        error -> {
          bucket.ids().lookupFailed(share.id(), error);
          callback.accept(
              new Answer.Refusal(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage())));
          release.run();
        });
  }

  private CompletableFuture<Void> decideAfter(
      CompletableFuture<Void> wait, Share share, Consumer<Answer> callback) {
    return wait.thenCompose(
        _ -> {
          CompletableFuture<Void> again = bucket.decide(share, callback);
          return again == null ? Futures.done() : decideAfter(again, share, callback);
        });
  }
}
