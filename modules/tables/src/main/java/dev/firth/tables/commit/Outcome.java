package dev.firth.tables.commit;

import dev.firth.tables.head.Head;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import org.jspecify.annotations.Nullable;

/**
 * How a change ended.
 *
 * @param head one that was on the store while the change waited, and that holds it unless it was
 *     refused or had nothing to do
 */
public record Outcome(Head head, Answer.@Nullable Refusal refusal) {
  /** The head, or the refusal as an exception. */
  public Head orThrow() {
    if (refusal != null) {
      throw new FirthException(refusal.code(), refusal.message());
    }
    return head;
  }
}
