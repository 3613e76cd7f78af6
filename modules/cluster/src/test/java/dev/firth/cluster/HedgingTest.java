package dev.firth.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgingTest {
  private static final byte[] SEGMENT = new byte[8 << 20];

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Storage storage = new Storage(loop, store);

  @Test
  void oneSlowUploadIsOvertakenByItsCopy() {
    store.hold("slow");
    CompletableFuture<Void> put = storage.put("slow", new byte[1 << 20]);
    store.hold("nothing");

    loop.advance(1_000);

    assertThat(put).isCompleted();
    assertThat(store.requests()).isEqualTo(2);
  }

  @Test
  void aStragglerGetsItsCopyThoughLatePutsHaveSpentTheBudgetAndOthersOvertakeIt() {
    store.hold("late");
    IntStream.range(0, 3).forEach(i -> assertThat(storage.put("late" + i, SEGMENT)).isNotDone());
    loop.advance(1_400);
    assertThat(store.requests()).as("each late put has had a copy").isEqualTo(6);
    store.hold("slow");
    CompletableFuture<Void> put = storage.put("slow", SEGMENT);
    store.hold("nothing");
    loop.advance(60);
    loop.await(storage.put("quick", new byte[1 << 20]));

    loop.advance(3_000);

    assertThat(put).isCompleted();
  }

  @Test
  void aFullLinkIsNotFilledFurtherWithCopies() {
    store.hold("slow");
    List<CompletableFuture<Void>> puts =
        IntStream.range(0, 200).mapToObj(i -> storage.put("slow" + i, new byte[1 << 20])).toList();

    loop.advance(3_000);
    assertThat(store.requests())
        .as("with the copies saved up, and as many borrowed")
        .isEqualTo(200 + 48);

    store.release();
    loop.advance(100);
    assertThat(puts).allMatch(CompletableFuture::isDone);
  }
}
