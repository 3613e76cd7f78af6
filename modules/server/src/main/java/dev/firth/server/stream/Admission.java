package dev.firth.server.stream;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's requests, and submits those that pass. While a table's schema is being
 * loaded, that table's shares wait in order, and those of other tables go on.
 */
final class Admission {
  private static final int SHARE_OVERHEAD_BYTES = 1024;

  private record Held(
      Share share, int tag, BodyBudget.Claim memory, CompletableFuture<RowSchema> schema) {}

  private final StreamServer server;
  private final Caller caller;
  private final Answers answers;
  private final boolean forwarded;
  private @Nullable Map<TableName, Queue<Held>> held;

  Admission(StreamServer server, Caller caller, Answers answers, boolean forwarded) {
    this.server = server;
    this.caller = caller;
    this.answers = answers;
    this.forwarded = forwarded;
  }

  /**
   * Sees that the share is answered, or throws. Its rows are in a buffer that the relay will get.
   */
  void admit(Share share, int tag) {
    caller.requireWrite(share.table().name(), share.id());
    RowSchema schema = server.schemas.of(share);
    if (schema == null || (held != null && held.containsKey(share.table().name()))) {
      hold(share, tag);
    } else {
      checkAndSubmit(share, schema, tag);
    }
  }

  /** Sees that the ask is answered, or throws. Asks have no order to keep. */
  void admit(Ask ask, int tag) {
    caller.require(Access.Scope.WRITE, ask.table().name());
    int buckets = server.schemas.buckets(ask.table());
    if (ask.bucket() < buckets) {
      checkAndSubmit(ask, buckets, tag);
      return;
    }
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES);
    Futures.on(
        server
            .schemas
            .loadBuckets(ask)
            .whenComplete((_, _) -> memory.release())
            .thenAccept(loaded -> checkAndSubmit(ask, loaded, tag)),
        _ -> {},
        error -> answers.send(tag, Refusals.answer(error)));
  }

  private void checkAndSubmit(Ask ask, int buckets, int tag) {
    if (ask.bucket() >= buckets) {
      throw new FirthException(ErrorCode.INVALID, ask.table() + " has no bucket " + ask.bucket());
    }
    server.relay.submit(ask, forwarded, answers, tag);
  }

  private void checkAndSubmit(Share share, RowSchema schema, int tag) {
    schema.check(share.rows(), share.rowCount(), server.schemas.firstBucket(share));
    caller.requireOwnRows(schema, share.rows(), share.rowCount());
    server.relay.submit(share, forwarded, answers, tag);
  }

  private void hold(Share share, int tag) {
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES + (long) share.rows().remaining());
    if (held == null) {
      held = new HashMap<>();
    }
    Share kept = share.detached();
    TableName name = share.table().name();
    Held waiting = new Held(kept, tag, memory, server.schemas.load(kept));
    held.computeIfAbsent(name, _ -> new ArrayDeque<>()).add(waiting);
    Futures.on(waiting.schema(), _ -> release(name), _ -> release(name));
  }

  private void release(TableName name) {
    Queue<Held> queue = held == null ? null : held.get(name);
    if (held == null || queue == null) {
      return;
    }
    while (!queue.isEmpty() && queue.element().schema().isDone()) {
      Held next = queue.remove();
      next.memory().release();
      try {
        checkAndSubmit(next.share(), next.schema().join(), next.tag());
      } catch (RuntimeException e) {
        answers.send(next.tag(), Refusals.answer(e));
      }
    }
    if (queue.isEmpty()) {
      held.remove(name);
      held = held.isEmpty() ? null : held;
    }
  }
}
