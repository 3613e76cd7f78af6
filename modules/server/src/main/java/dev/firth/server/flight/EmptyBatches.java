package dev.firth.server.flight;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.server.ingest.Receipt;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.IdQuestions;
import java.util.concurrent.CompletableFuture;

/** Answers one stream's batches without rows, as of their place in the stream. */
final class EmptyBatches {
  private final IdQuestions questions = new IdQuestions();

  /** The owner's verdict, unless it may have met the rows of a later batch. */
  CompletableFuture<Receipt> answer(String id, CompletableFuture<Receipt> verdict) {
    IdQuestions.Question question = questions.open(id);
    return verdict.thenCompose(
        receipt -> {
          CompletableFuture<Boolean> overtaken = question.close();
          return receipt.isRefused(ErrorCode.ID_REUSED)
              ? overtaken.thenApply(was -> was ? Receipt.empty(id) : receipt)
              : completedFuture(receipt);
        });
  }

  void followedBy(String id, CompletableFuture<Receipt> rows) {
    if (questions.isOpen(id)) {
      questions.followedBy(id, rows.thenApply(EmptyBatches::mayBeFirstUse));
    }
  }

  private static boolean mayBeFirstUse(Receipt receipt) {
    return receipt.parts() == null
        ? receipt.asksForRetry()
        : receipt.parts().stream().anyMatch(part -> !part.duplicate());
  }
}
