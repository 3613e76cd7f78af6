package dev.firth.server.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a write whole, and its repeat a duplicate, when its table changes. An owner that turns a
 * share back has not seen its ID. If all do, nothing of the write is in the table. If another has
 * taken its share, the write began before the change, and the rest must follow.
 */
public final class AcrossChanges {
  private AcrossChanges() {}

  /**
   * Converts a write that the table no longer takes as it once would have, so that its owners can
   * be asked whether it is a repeat. Throws the misfit if the table never took such a write.
   */
  public static Write asRepeat(
      Target target, FirthException misfit, Function<Target, Write> conversion) {
    for (Target earlier : target.earlier().toList()) {
      try {
        Write write = conversion.apply(earlier);
        if (!write.parts().isEmpty()) {
          return write.as(Basis.Claim.REPEAT);
        }
      } catch (FirthException _) {
        // It may fit one that is earlier still.
      }
    }
    throw misfit;
  }

  public static boolean allTurnedBack(List<Answer> answers) {
    return !answers.isEmpty() && answers.stream().allMatch(AcrossChanges::turnedBack);
  }

  /**
   * Has the shares that were turned back taken after all, if all others of their write were. Any
   * other refusal may mean that the ID is that of other rows.
   *
   * @param shares gives again the shares that these are the answers to
   */
  public static CompletableFuture<List<Answer>> finish(
      Intake intake,
      List<Answer> answers,
      Supplier<CompletableFuture<List<Share>>> shares,
      Executor io) {
    if (answers.stream().noneMatch(AcrossChanges::turnedBack)
        || allTurnedBack(answers)
        || !answers.stream().allMatch(one -> one instanceof Answer.Ack || turnedBack(one))) {
      return completedFuture(answers);
    }
    List<Integer> back =
        IntStream.range(0, answers.size()).filter(i -> turnedBack(answers.get(i))).boxed().toList();
    return shares
        .get()
        .thenCompose(
            all ->
                intake.submit(
                    back.stream()
                        .map(all::get)
                        .map(share -> share.on(share.basis().as(Basis.Claim.BEGUN)))
                        .toList(),
                    io))
        .thenApply(
            results -> {
              List<Answer> next = new ArrayList<>(answers);
              IntStream.range(0, back.size()).forEach(i -> next.set(back.get(i), results.get(i)));
              return next;
            });
  }

  private static boolean turnedBack(Answer answer) {
    return answer instanceof Answer.Refusal refusal && refusal.code() == ErrorCode.STALE_REVISION;
  }
}
