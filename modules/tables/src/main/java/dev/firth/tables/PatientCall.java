package dev.firth.tables;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A call that waits for as long as its node's link is alive, however slow the node is. A brief cut
 * may have lost the request or its answer, so it is sent again at growing intervals.
 *
 * @param dueMs how long an idle node takes to answer
 * @param queued whether the request is known to be waiting behind others, and so is not lost
 * @param ifSilent gives the call's end once the link is silent, unless its answer still comes first
 */
public record PatientCall(
    Loop loop,
    Membership members,
    Peer to,
    long dueMs,
    Supplier<CompletableFuture<byte[]>> send,
    BooleanSupplier queued,
    Supplier<CompletableFuture<byte[]>> ifSilent) {
  public CompletableFuture<byte[]> start() {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    long sentMs = loop.nowMs();
    Loop.Timer late = loop.schedule(dueMs, () -> review(answer, sentMs, dueMs + Timing.CALL_MS));
    send(answer);
    return answer.whenComplete((_, _) -> late.cancel());
  }

  private void send(CompletableFuture<byte[]> answer) {
    Futures.on(
        send.get(),
        reply -> {
          members.heard(to.id());
          answer.complete(reply);
        },
        error -> {
          if (!answer.isDone()) {
            members.doubt(to.id());
            answer.completeExceptionally(error);
          }
        });
  }

  private void review(CompletableFuture<byte[]> answer, long sentMs, long resendAfterMs) {
    long waitedMs = loop.nowMs() - sentMs;
    if (answer.isDone()) {
      return;
    } else if (members.silent(to.id(), sentMs + dueMs)) {
      members.doubt(to.id());
      Futures.pipe(ifSilent.get(), answer);
      return;
    }
    boolean lost = waitedMs >= resendAfterMs && members.answers(to.id()) && !queued.getAsBoolean();
    if (lost) {
      send(answer);
    }
    loop.schedule(
        Timing.TRIP_MS / 4, () -> review(answer, sentMs, lost ? 2 * waitedMs : resendAfterMs));
  }
}
