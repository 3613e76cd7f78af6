package dev.firth.tables.catalog;

import dev.firth.runtime.Loop;
import dev.firth.tables.Head;
import dev.firth.tables.RequestIds;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Lifecycle;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client of a call that changes something. It is asked about after the read that the change is
 * conditional on. If it was still waiting then, the change cannot undo any that it sends later.
 *
 * @param nonce names this copy of the request
 * @param unfenced see {@link Lifecycle#watchForFence}
 */
record Sender(
    Lifecycle lifecycle,
    BooleanSupplier abandoned,
    long receivedMs,
    Optional<IdempotencyKey> key,
    String nonce,
    Supplier<CompletableFuture<Void>> unfenced) {
  @Nullable String requestId() {
    return key.map(IdempotencyKey::requestId).orElse(null);
  }

  /** Even without a key, a change is applied again after a swap whose outcome is unknown. */
  String changeId() {
    return key.map(IdempotencyKey::requestId).orElse(nonce + RequestIds.SUFFIX);
  }

  Change.Once once(Head head, Loop loop) {
    return Change.Once.after(head, loop, requestId());
  }

  /** Whether a head has the change that this request, or an earlier copy of it, asked for. */
  boolean isAnsweredBy(Head head) {
    return key.filter(found -> head.applied().has(found.requestId())).isPresent();
  }

  boolean hasCreated(Head head, UUID table) {
    return head.applied().has(RequestIds.ofCreation(table, changeId()));
  }

  boolean mayHaveGivenUp() {
    return lifecycle.mayBeGivenUp(abandoned, receivedMs);
  }

  void requireWaiting() {
    if (mayHaveGivenUp()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The call was held up. Send it again");
    }
  }
}
