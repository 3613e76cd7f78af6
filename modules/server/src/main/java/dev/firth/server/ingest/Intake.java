package dev.firth.server.ingest;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** What HTTP and Flight share: finding the table, converting a body, and handing in the shares. */
public final class Intake {
  /** Converting more would delay the other connections of an I/O thread. */
  private static final int INLINE_BYTES = 256 << 10;

  private final Loop loop;
  private final Writes writes;
  private final Executor parsers;
  private final Targets targets;

  public Intake(Loop loop, Writes writes, Executor parsers) {
    this.loop = loop;
    this.writes = writes;
    this.parsers = parsers;
    targets = new Targets(loop, writes);
  }

  public Targets targets() {
    return targets;
  }

  /** Converts a small body on the calling thread, which must not be the loop, or else on a pool. */
  public CompletableFuture<Write> convert(int bodyBytes, Callable<Write> conversion) {
    return Futures.callOn(bodyBytes <= INLINE_BYTES ? Runnable::run : parsers, conversion);
  }

  /**
   * Submits shares, in the order of one thread's calls. The future never fails, and completes with
   * every share's answer, in order.
   */
  public CompletableFuture<List<Answer>> submit(List<Share> shares) {
    if (shares.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Answers answers = new Answers(shares.size());
    loop.execute(
        () -> {
          for (int i = 0; i < shares.size(); i++) {
            submit(shares.get(i), answers.slot(i));
          }
        });
    return answers.all;
  }

  private void submit(Share share, Consumer<Answer> callback) {
    try {
      writes.submit(share, callback);
    } catch (RuntimeException e) {
      FirthException refusal = Refusals.of(e);
      callback.accept(new Answer.Refusal(refusal.code(), refusal.getMessage()));
    }
  }

  private static final class Answers {
    final CompletableFuture<List<Answer>> all = new CompletableFuture<>();
    private final Answer[] slots;
    private int missing;

    Answers(int count) {
      slots = new Answer[count];
      missing = count;
    }

    Consumer<Answer> slot(int index) {
      return answer -> {
        slots[index] = answer;
        if (--missing == 0) {
          all.complete(List.of(slots));
        }
      };
    }
  }
}
