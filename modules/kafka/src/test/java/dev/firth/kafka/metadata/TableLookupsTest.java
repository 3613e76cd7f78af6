package dev.firth.kafka.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableLookupsTest {
  private static final long READ_MS = 100;

  private final ManualLoop loop = new ManualLoop(1);
  private final TableLookups lookups = new TableLookups(loop);
  private int begun;

  @Test
  void aClientDoesNotWaitBehindTheQueuesOfOthers() {
    IntStream.range(0, 20).forEach(client -> ask(client, 2_000));
    assertThat(begun).isEqualTo(TableLookups.TABLES_AT_ONCE);

    var few = ask(20, 3);
    loop.advance(2 * READ_MS);

    assertThat(few).allSatisfy(lookup -> assertThat(lookup).isCompleted());
  }

  @Test
  void lookupsThatWaitTooLongFailAndAreNeverBegun() {
    var many = ask(0, 2_000);
    loop.advance(100 * READ_MS);

    assertThat(begun).isEqualTo(10 * TableLookups.AT_ONCE_FOR_EACH);
    assertThat(many).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(2_000 - begun);
  }

  @Test
  void oneTableThatHangsHoldsUpNoOther() {
    for (int client = 0; client < 1_000; client++) {
      var _ = lookups.run(client, "hung", 1, CompletableFuture::new);
    }
    assertThat(lookups.run(0, "other", 1, () -> completedFuture(1))).isCompleted();
  }

  @Test
  void lookupsThatThrowOrAreCancelledGiveTheirTurnsBack() {
    ask(0, 500).forEach(lookup -> lookup.cancel(false));
    for (int i = 0; i < 20_000; i++) {
      var _ =
          lookups.run(
              0,
              "bad" + i,
              TableLookups.WAIT_MS,
              () -> {
                throw new IllegalStateException();
              });
    }
    loop.advance(10 * READ_MS);

    assertThat(lookups.run(0, "good", 1, () -> completedFuture(1))).isCompleted();
  }

  private List<CompletableFuture<Void>> ask(int client, int tables) {
    return IntStream.range(0, tables)
        .mapToObj(table -> lookups.run(client, client + "." + table, 10 * READ_MS - 1, this::read))
        .toList();
  }

  private CompletableFuture<Void> read() {
    begun++;
    return loop.sleep(READ_MS);
  }
}
