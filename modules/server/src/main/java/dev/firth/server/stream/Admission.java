package dev.firth.server.stream;

import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's shares, and submits those that pass. While a table's schema is being
 * loaded, that table's shares wait in order, and those of other tables go on.
 */
final class Admission {
  private static final int SHARE_OVERHEAD_BYTES = 1024;

  private record Held(
      Share share,
      Consumer<Answer> callback,
      BodyBudget.Claim memory,
      CompletableFuture<RowSchema> schema) {}

  private final StreamServer server;
  private final Caller caller;
  private final BiConsumer<Share, Consumer<Answer>> submit;
  private @Nullable Map<TableName, Queue<Held>> held;

  Admission(StreamServer server, Caller caller, BiConsumer<Share, Consumer<Answer>> submit) {
    this.server = server;
    this.caller = caller;
    this.submit = submit;
  }

  static Answer.Refusal refusal(Throwable error) {
    FirthException shown = Refusals.of(error);
    return new Answer.Refusal(shown.code(), shown.getMessage());
  }

  /** Sees that the share is answered, or throws. Its rows need be valid only during the call. */
  void admit(Share share, Consumer<Answer> callback) {
    caller.requireWrite(share.table().name(), share.id());
    RowSchema schema = server.schemas.of(share);
    if (schema == null || (held != null && held.containsKey(share.table().name()))) {
      hold(share, callback);
    } else {
      checkAndSubmit(share, schema, callback);
    }
  }

  private void checkAndSubmit(Share share, RowSchema schema, Consumer<Answer> callback) {
    schema.check(share.rows(), share.rowCount(), share.bucket());
    caller.requireOwnRows(schema, share.rows(), share.rowCount());
    submit.accept(share, callback);
  }

  private void hold(Share share, Consumer<Answer> callback) {
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES + (long) share.rows().remaining());
    if (held == null) {
      held = new HashMap<>();
    }
    Share kept = share.detached();
    TableName name = share.table().name();
    Held waiting = new Held(kept, callback, memory, server.schemas.load(kept));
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
        checkAndSubmit(next.share(), next.schema().join(), next.callback());
      } catch (RuntimeException e) {
        next.callback().accept(refusal(e));
      }
    }
    if (queue.isEmpty()) {
      held.remove(name);
      held = held.isEmpty() ? null : held;
    }
  }
}
