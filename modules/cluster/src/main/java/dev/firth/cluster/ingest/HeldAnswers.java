package dev.firth.cluster.ingest;

import dev.firth.runtime.Futures;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Holds a table's acknowledgements, in order, until all its owners know the revision that they
 * show. This node may have found that revision by itself, before the others.
 *
 * <p>The answer waits, and not the share, which the next change would outdate meanwhile.
 *
 * <p>They are also held while the adoption of a bucket that accepts already is being checked.
 */
final class HeldAnswers {
  private record Held(int revision, Answer answer, Consumer<Answer> sender) {}

  private final OwnedTable table;
  private final OwnedTable.Announced announcements;
  private final Queue<Held> held = new ArrayDeque<>(0);
  private CompletableFuture<Void> checks = Futures.done();
  private int awaited;
  private int announced;

  HeldAnswers(OwnedTable table, OwnedTable.Announced announcements) {
    this.table = table;
    this.announcements = announcements;
  }

  /** The callback to use in the place of the sender's. */
  Consumer<Answer> forShare(Share share, Consumer<Answer> sender) {
    int revision = share.basis().revision();
    await(revision);
    return new Reroutable() {
      @Override
      public void accept(Answer answer) {
        give(answer instanceof Answer.Ack ? revision : 0, answer, sender);
      }

      @Override
      public void reroute(Share again, Answer refusal) {
        table.handBack(again, sender);
      }
    };
  }

  /** The check may fail only once the table is closed. */
  void holdUntil(CompletableFuture<Void> check) {
    checks = CompletableFuture.allOf(checks, check);
    var _ = checks.thenRun(this::release);
  }

  /** For an answer that goes to another node than the sender's. */
  <T> CompletableFuture<T> onceChecked(CompletableFuture<T> answer) {
    return isChecked() ? answer : checks.thenCompose(_ -> answer);
  }

  /** Completes once all that are held now have been given. */
  CompletableFuture<Void> given() {
    CompletableFuture<Void> given = new CompletableFuture<>();
    give(0, Answer.PONG, _ -> given.complete(null));
    return given;
  }

  /** A table that has been dropped acknowledges nothing. */
  void close() {
    table.context().loop().execute(this::release);
  }

  private void await(int revision) {
    if (revision > awaited) {
      awaited = revision;
      Futures.logFailure(
          announcements
              .await(table.known().ref(), revision)
              .thenRun(
                  () -> {
                    announced = Math.max(announced, revision);
                    release();
                  }),
          "Answering writes");
    }
  }

  private void give(int revision, Answer answer, Consumer<Answer> sender) {
    if (held.isEmpty() && isDue(revision)) {
      sender.accept(answer);
    } else {
      held.add(new Held(revision, answer, sender));
      if (table.closed()) {
        close();
      }
    }
  }

  private boolean isDue(int revision) {
    return revision <= announced && isChecked();
  }

  private boolean isChecked() {
    return checks.state() == CompletableFuture.State.SUCCESS;
  }

  private void release() {
    while (held.peek() instanceof Held next && (isDue(next.revision()) || table.closed())) {
      held.remove();
      next.sender().accept(table.closed() ? Settlement.STOPPED : next.answer());
    }
  }
}
