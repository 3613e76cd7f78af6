package dev.firth.cluster.ingest;

import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import java.util.function.Consumer;

/**
 * The callback of a sender that keeps no copy of its share. A bucket that stops accepting while the
 * share waits in it hands the share back, so that it can follow the bucket.
 */
public interface Reroutable extends Consumer<Answer> {
  /** Called in place of {@link #accept}, for a share that has not been taken. */
  void reroute(Share share, Answer refusal);

  /** {@code after} runs when the bucket is done with the share, in either way. */
  @Override
  default Reroutable andThen(Consumer<? super Answer> after) {
    Reroutable first = this;
    return new Reroutable() {
      @Override
      public void accept(Answer answer) {
        first.accept(answer);
        after.accept(answer);
      }

      @Override
      public void reroute(Share share, Answer refusal) {
        after.accept(refusal);
        first.reroute(share, refusal);
      }
    };
  }
}
