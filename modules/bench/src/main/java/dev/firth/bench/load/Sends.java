package dev.firth.bench.load;

import dev.firth.bench.RunClock;
import dev.firth.bench.check.Outcome;
import dev.firth.bench.check.Outcomes;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.client.WriteResult;
import dev.firth.runtime.Futures;
import dev.firth.wire.Answer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times one process's sends, keeps their outcomes, and bounds the memory of those in flight. */
final class Sends {
  private static final Logger LOG = LoggerFactory.getLogger(Sends.class);

  /** About what the client keeps for a write besides its rows. */
  private static final int OVERHEAD_BYTES = 600;

  private static final int FAILURES_LOGGED = 20;

  private final RunClock clock;
  private final List<Outcomes.Log> logs;
  private final long budgetBytes = Runtime.getRuntime().maxMemory() / 4;

  /** Flooding groups have a budget of their own, so that they shed only their own writes. */
  private final AtomicLongArray heldBytes = new AtomicLongArray(2);

  private final AtomicLong ackedBytes = new AtomicLong();
  private final AtomicReference<Answered> slowest = new AtomicReference<>();
  private final Set<String> failures = ConcurrentHashMap.newKeySet();

  Sends(Scenario scenario, RunClock clock) {
    this.clock = clock;
    logs = scenario.tables().stream().map(table -> new Outcomes.Log(table.index())).toList();
  }

  /** Whether a write may be sent. If not, it is recorded as shed. */
  boolean admit(TableModel table, long write, boolean resend) {
    if (heldBytes.get(pool(table)) < (table.group().flood() ? budgetBytes : 2 * budgetBytes)) {
      return true;
    }
    long now = clock.now();
    logs.get(table.index()).add(Outcome.unacked(Outcome.Result.SHED, write, resend, now, now));
    return false;
  }

  void send(
      TableModel table,
      long write,
      boolean resend,
      int userBytes,
      Supplier<CompletableFuture<WriteResult>> call) {
    heldBytes.addAndGet(pool(table), userBytes + OVERHEAD_BYTES);
    Send send = new Send(table, write, resend, userBytes, clock.now());
    var _ = call.get().whenComplete((result, failure) -> end(send, result, failure));
  }

  private record Send(TableModel table, long write, boolean resend, int userBytes, long at) {}

  private record Answered(Send send, long micros, List<Answer.Ack> parts) {}

  private void end(Send send, @Nullable WriteResult result, @Nullable Throwable failure) {
    long now = clock.now();
    Outcomes.Log log = logs.get(send.table.index());
    if (result == null || result.parts().isEmpty()) {
      log.add(Outcome.unacked(Outcome.Result.FAILED, send.write, send.resend, send.at, now));
      String cause = failure == null ? "an empty answer" : Futures.cause(failure).toString();
      if (failures.size() < FAILURES_LOGGED && failures.add(cause)) {
        LOG.warn("Write {} to {} failed: {}", send.write, send.table.name(), cause);
      }
    } else {
      int userBytes = send.userBytes;
      for (Answer.Ack ack : result.parts()) {
        log.add(outcome(send, now, userBytes, ack));
        userBytes = 0;
      }
      ackedBytes.addAndGet(send.resend ? 0 : send.userBytes);
      Answered known = slowest.get();
      if (known == null || now - send.at > known.micros) {
        slowest.compareAndSet(known, new Answered(send, now - send.at, result.parts()));
      }
    }
    heldBytes.addAndGet(pool(send.table), -send.userBytes - OVERHEAD_BYTES);
  }

  private static Outcome outcome(Send send, long now, int userBytes, Answer.Ack ack) {
    return new Outcome(
        ack.duplicate() ? Outcome.Result.DUPLICATE : Outcome.Result.ACKED,
        send.write,
        send.resend,
        send.at,
        now,
        userBytes,
        ack.bucket(),
        ack.rows(),
        ack.offset(),
        ack.epoch(),
        ack.owner().hashCode());
  }

  private static int pool(TableModel table) {
    return table.group().flood() ? 1 : 0;
  }

  /** About the memory of the writes that await an answer; 0 once all have one. */
  long heldBytes() {
    return heldBytes.get(0) + heldBytes.get(1);
  }

  /** Logs the slowest write since the last call, which shows when and where a run fell behind. */
  void logSlowest() {
    Answered write = slowest.getAndSet(null);
    if (write != null) {
      LOG.debug(
          "At {} s the slowest write took {} ms: {} buckets of {}, the first at {}",
          clock.now() / 1_000_000,
          write.micros / 1000,
          write.parts.size(),
          write.send.table.name(),
          write.parts.getFirst().owner());
    }
  }

  long ackedBytes() {
    return ackedBytes.get();
  }

  List<Outcomes> drain() {
    return logs.stream().flatMap(log -> log.drain().stream()).toList();
  }
}
