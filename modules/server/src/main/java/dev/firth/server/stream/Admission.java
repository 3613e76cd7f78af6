package dev.firth.server.stream;

import dev.firth.runtime.BufferLease;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.WriteId;
import dev.firth.server.net.BlockPool;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Lease;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import dev.firth.wire.TypedJson;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's requests, and submits those that pass. While a table's schema is being
 * loaded, or a share of typed JSON converted, that table's shares wait in order, and those of other
 * tables go on.
 */
final class Admission {
  private static final int SHARE_OVERHEAD_BYTES = 1024;

  /**
   * A peer's share of more rows is checked on a pool. Millions take seconds, and peers replace a
   * node whose thread leaves their pings unanswered for that long.
   */
  private static final int INLINE_ROWS = 100_000;

  /** {@code checked} is null for typed JSON, which is converted only once it is first in line. */
  private record Held(
      Share share,
      int tag,
      BodyBudget.Claim memory,
      @Nullable CompletableFuture<CheckedShare> checked) {}

  private final StreamServer server;
  private final Caller caller;
  private final Answers answers;
  private final boolean forwarded;
  private @Nullable Map<TableName, Deque<Held>> held;

  Admission(StreamServer server, Caller caller, Answers answers, boolean forwarded) {
    this.server = server;
    this.caller = caller;
    this.answers = answers;
    this.forwarded = forwarded;
  }

  /** Sees that the request is answered. A share's rows are in a buffer that the relay will get. */
  void admit(Request request, int tag) {
    try {
      switch (request) {
        case Share share -> admitShare(share, tag);
        case Ask ask -> admitAsk(ask, tag);
      }
    } catch (RuntimeException e) {
      refuse(request, tag, e);
    }
  }

  private void refuse(Request request, int tag, Throwable error) {
    refuseCounted(
        request,
        tag,
        caller.countRefused(
            request.table().name(), request.rows().remaining(), Refusals.of(error)));
  }

  private void refuseCounted(Request request, int tag, Throwable error) {
    Answer.Refusal refusal = Refusals.answer(error);
    server.stats.refused(
        caller,
        idOf(request),
        request.table().name().toString(),
        refusal.code(),
        refusal.message());
    answers.send(tag, refusal);
  }

  static @Nullable String idOf(@Nullable Request request) {
    return request instanceof Share share ? share.id() : null;
  }

  private void admitShare(Share share, int tag) {
    if (!forwarded) {
      server.stats.senders().sent(caller, share.id(), share.rows().remaining());
    }
    caller.requireWrite(share.table().name(), share.id());
    caller.spend(share.table().name(), 0);
    server.budget.requireHeapRoom();
    if (caller.key() != null
        && share.place().after() instanceof String after
        && !caller.mayUse(after)) {
      // The owner's answer would tell whether another robot has written that ID.
      throw new FirthException(
          ErrorCode.OUT_OF_ORDER,
          "'%s' follows '%s', which this token cannot write".formatted(share.id(), after));
    }
    if (share.schemaId() == TypedJson.SCHEMA_ID && share.basis().claim() == Basis.Claim.REPEAT) {
      answerQuestion(share.table(), share.id(), tag);
      return;
    }
    Target target = latest(share.table());
    if (target == null
        || !CheckedShare.canCheck(share, target)
        || takesLongToCheck(share)
        || (held != null && held.containsKey(share.table().name()))) {
      hold(share, tag, false);
      return;
    }
    CheckedShare checked;
    try {
      checked = check(share, target);
    } catch (FirthException misfit) {
      if (!target.table().layout().spec().isPartitioned()) {
        throw misfit;
      }
      checked = null;
    }
    if (checked == null || checked.ifNew() != null) {
      // The table may have changed again, and would then take it.
      hold(share, tag, true);
    } else {
      submit(checked, tag);
    }
  }

  /** Tells whether an ID is used. A question keeps no order, and counts as no refused write. */
  private void answerQuestion(TableRef table, String id, int tag) {
    WriteId asked = WriteId.of(id);
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES);
    Futures.on(
        load(table, _ -> true)
            .thenCompose(
                target -> server.intake.firstTries().answerEmpty(asked, target, server.thread))
            .whenCompleteAsync((_, _) -> memory.release(), server.thread),
        receipt ->
            answers.send(
                tag,
                receipt.error() == null
                    ? new Answer.Refusal(ErrorCode.STALE_REVISION, "No write has the ID")
                    : Refusals.answer(receipt.error().toException())),
        error -> answers.send(tag, Refusals.answer(error)));
  }

  private @Nullable Target latest(TableRef table) {
    Target target = server.targets.latest(table);
    if (target != null && server.refs.find(table.uuid()) == null) {
      server.refs.remember(table);
    }
    return target;
  }

  private CompletableFuture<Target> load(TableRef table, Predicate<Target> willDo) {
    return server
        .targets
        .find(table, willDo)
        .whenCompleteAsync((_, _) -> latest(table), server.thread);
  }

  /** Asks have no order to keep. */
  private void admitAsk(Ask ask, int tag) {
    caller.require(Access.Scope.WRITE, ask.table().name());
    int buckets = latest(ask.table()) instanceof Target target ? bucketsOf(target) : 0;
    if (ask.bucket() < buckets) {
      checkAndSubmit(ask, buckets, tag);
      return;
    }
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES);
    Futures.on(
        load(ask.table(), found -> ask.bucket() < bucketsOf(found))
            .whenComplete((_, _) -> memory.release())
            .thenAccept(loaded -> checkAndSubmit(ask, bucketsOf(loaded), tag)),
        _ -> {},
        error -> refuse(ask, tag, error));
  }

  private static int bucketsOf(Target target) {
    return target.table().layout().buckets();
  }

  private void checkAndSubmit(Ask ask, int buckets, int tag) {
    if (ask.bucket() >= buckets) {
      throw new FirthException(
          ErrorCode.STALE_REVISION, ask.table() + " has no bucket " + ask.bucket());
    }
    caller.spend(ask.table().name(), 0);
    server.relay.submit(
        ask.within(caller.spendable(ask.table().name())), forwarded, answers, tag, null);
  }

  private CheckedShare check(Share share, Target target) {
    return forwarded && share.basis().checked()
        ? CheckedShare.fromPeer(share, target)
        : CheckedShare.fromClient(share, target);
  }

  private boolean takesLongToCheck(Share share) {
    return forwarded && share.basis().checked() && share.rowCount() > INLINE_ROWS;
  }

  private CompletableFuture<CheckedShare> checkHeld(Share share, Target target) {
    return takesLongToCheck(share)
        ? server.intake.check(share.table().name(), () -> check(share, target), server.thread)
        : CompletableFuture.completedFuture(check(share, target));
  }

  private void submit(CheckedShare checked, int tag) {
    Share share = checked.share();
    caller.requireOwnRows(checked.schema(), share.rows(), share.rowCount());
    caller.spend(share.table().name(), share.rows().remaining());
    relay(checked, tag);
  }

  private void relay(CheckedShare checked, int tag) {
    Share share = checked.share();
    Answer ifNew = checked.ifNew() == null ? null : Refusals.answer(checked.ifNew());
    if (share.spread() && share.rows().isDirect() && share.lease() == Lease.NONE) {
      // A coordinator keeps its rows. They are copied here, while they are in the cache.
      ByteBuf copy = BlockPool.SHARED.atLeast(share.rows().remaining());
      copy.writeBytes(share.rows().duplicate());
      Share kept = share.with(copy.nioBuffer()).leased(new BufferLease(copy));
      server.relay.submit(kept, forwarded, answers, tag, ifNew);
      server.relay.release(copy::release);
    } else {
      server.relay.submit(share, forwarded, answers, tag, ifNew);
    }
  }

  private void hold(Share share, int tag, boolean afresh) {
    BodyBudget.Claim memory = server.budget.open();
    memory.grow(SHARE_OVERHEAD_BYTES + (long) share.rows().remaining());
    if (held == null) {
      held = new HashMap<>();
    }
    Share kept = share.detached();
    TableName name = share.table().name();
    Deque<Held> queue = held.computeIfAbsent(name, _ -> new ArrayDeque<>());
    queue.add(
        new Held(
            kept,
            tag,
            memory,
            kept.schemaId() == TypedJson.SCHEMA_ID
                ? null
                : releasing(
                    name,
                    load(kept.table(), found -> !afresh && CheckedShare.canCheck(kept, found))
                        .thenCompose(target -> checkHeld(kept, target)))));
    release(name);
  }

  private CompletableFuture<CheckedShare> releasing(
      TableName name, CompletableFuture<CheckedShare> checked) {
    if (!checked.isDone()) {
      Futures.on(checked, _ -> release(name), _ -> release(name));
    }
    return checked;
  }

  private CompletableFuture<CheckedShare> convert(Share share) {
    return Futures.done()
        .thenCompose(_ -> new TypedShare(share, caller, server.intake, server.thread).convert())
        .thenApply(
            converted -> {
              server.relay.count(converted.share().rows().remaining());
              return converted;
            });
  }

  private void release(TableName name) {
    Deque<Held> queue = held == null ? null : held.get(name);
    if (held == null || queue == null) {
      return;
    }
    while (!queue.isEmpty()) {
      Held next = queue.remove();
      CompletableFuture<CheckedShare> checked =
          next.checked() == null ? releasing(name, convert(next.share())) : next.checked();
      if (!checked.isDone()) {
        queue.addFirst(new Held(next.share(), next.tag(), next.memory(), checked));
        return;
      }
      next.memory().release();
      settle(next.share(), next.tag(), checked);
    }
    if (queue.isEmpty()) {
      held.remove(name);
      held = held.isEmpty() ? null : held;
    }
  }

  /** Typed JSON has had its rows' keys checked, and has been counted, in its conversion. */
  private void settle(Share share, int tag, CompletableFuture<CheckedShare> checked) {
    if (share.schemaId() == TypedJson.SCHEMA_ID) {
      Futures.on(
          checked.thenAccept(rows -> relay(rows, tag)),
          _ -> {},
          error -> refuseCounted(share, tag, error));
    } else {
      Futures.on(
          checked.thenAccept(rows -> submit(rows, tag)),
          _ -> {},
          error -> refuse(share, tag, error));
    }
  }
}
