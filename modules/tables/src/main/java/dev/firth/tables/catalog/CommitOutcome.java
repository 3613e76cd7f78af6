package dev.firth.tables.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.Head;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether an engine is told that its commit was made, was refused, or may be either. It
 * deletes the files of a commit that is refused. An earlier copy of the request may have been made,
 * or be under way on another node, so a refusal stands only once no copy can be made.
 */
record CommitOutcome(Context context, Commits commits, TableName name, Sender sender) {
  /** One copy of a commit. */
  interface Attempt {
    /** Answers with a head that holds the commit. */
    CompletableFuture<Head> make();

    /** Whether this head shows that no copy which it does not hold can ever be made. */
    boolean isRuledOutBy(Head head);

    /** Whether this is the table that the commit was made on. */
    boolean wasMadeOn(Head head, Head.Table table);

    CompletableFuture<ApiResponse> respond(Head head);
  }

  CompletableFuture<ApiResponse> of(Attempt attempt) {
    return Futures.done()
        .thenCompose(_ -> attempt.make())
        .exceptionallyCompose(error -> refuseEveryCopy(attempt, error))
        .thenCompose(made -> respond(attempt, made));
  }

  private CompletableFuture<Head> refuseEveryCopy(Attempt attempt, Throwable error) {
    IdempotencyKey key = sender.key().orElse(null);
    if (key == null || isPassing(error)) {
      return failedFuture(error);
    }
    // A client that has given this copy up may be waiting for the next, which must not be refused.
    sender.requireWaiting();
    Head latest = commits.latest(name);
    CompletableFuture<Head> settled =
        !Keys.isTable(name) || attempt.isRuledOutBy(latest)
            ? completedFuture(latest)
            : commits.submit(name, new Change.Withdraw(sender.once(latest, context.loop())));
    return settled.thenCompose(
        head -> {
          if (sender.isAnsweredBy(head)) {
            return context.heads().marked(name, head);
          }
          throw key.hasExpired(context.loop().wallMs())
              ? unknown(
                  "The Idempotency-Key is too old to tell whether an earlier copy of this commit was made",
                  error)
              : new SettledRefusal(error);
        });
  }

  /** Iceberg's API has no answer for a commit that was made, other than its table. */
  private CompletableFuture<ApiResponse> respond(Attempt attempt, Head made) {
    if (made.listed().filter(table -> attempt.wasMadeOn(made, table)).isEmpty()) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE,
          "The commit was made, and %s has been renamed or dropped since".formatted(name));
    }
    return Futures.done()
        .thenCompose(_ -> attempt.respond(made))
        .exceptionallyCompose(
            error ->
                failedFuture(isPassing(error) ? error : unknown("The commit was made", error)));
  }

  private static boolean isPassing(Throwable error) {
    return Futures.cause(error) instanceof FirthException e && e.code().retry();
  }

  private static FirthException unknown(String message, Throwable error) {
    return new FirthException(
        ErrorCode.UNAVAILABLE, message + ". " + Futures.cause(error).getMessage(), error);
  }
}
