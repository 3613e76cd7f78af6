package dev.firth.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each batch has ten records. */
class EarlierBatchesTest {
  private static final CompletableFuture<Boolean> ANSWERED = completedFuture(true);
  private static final CompletableFuture<Boolean> TOLD_TO_RETRY = completedFuture(false);

  private final EarlierBatches earlier = new EarlierBatches();

  @Test
  void aSlowSuccessDoesNotHideTheRetryBehindIt() {
    CompletableFuture<Boolean> slow = new CompletableFuture<>();
    assertThat(arrive(0, 0, slow)).isCompletedWithValue(true);
    CompletableFuture<Boolean> second = arrive(0, 10, TOLD_TO_RETRY);
    assertThat(second).isNotDone();
    slow.complete(true);

    assertThat(second).isCompletedWithValue(true);
    assertThat(arrive(0, 20, ANSWERED)).isCompletedWithValue(false);
    assertThat(arrive(0, 30, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(0, 10, ANSWERED)).isCompletedWithValue(true);
    assertThat(arrive(0, 20, ANSWERED)).isCompletedWithValue(true);
  }

  @Test
  void batchesThatWentElsewhereAreInDoubtUntilARetryOrANewEpoch() {
    assertThat(arrive(0, 50, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(0, 50, ANSWERED)).isCompletedWithValue(true);
    assertThat(arrive(0, 70, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(1, 10, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(2, 0, ANSWERED)).isCompletedWithValue(true);
  }

  @Test
  void aWrapOfTheSequenceIsNoRetry() {
    int last = Integer.MAX_VALUE - 9;
    assertThat(arrive(0, last, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(0, 0, TOLD_TO_RETRY)).isCompletedWithValue(false);
    assertThat(arrive(0, last, ANSWERED)).isCompletedWithValue(true);
  }

  private CompletableFuture<Boolean> arrive(
      int epoch, int sequence, CompletableFuture<Boolean> answer) {
    return earlier.areKnownBefore(new Batch.Start(42, (short) epoch, sequence), 10, answer);
  }
}
