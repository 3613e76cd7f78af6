package dev.firth.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutcomesTest {
  @Test
  void aBusyTablesOutcomesComeBackWholeFromAFewBytesEach() {
    Random random = new Random(1);
    List<Outcome> sent = new ArrayList<>();
    long[] offsets = new long[16];
    for (long write = 0; write < 10_000; write++) {
      int bucket = random.nextInt(offsets.length);
      int rows = 1 + random.nextInt(3);
      long at = 40 * write - 200_000;
      long answered = at + 200_000 + random.nextInt(2_000);
      int owner = ("node-" + bucket % 4).hashCode();
      sent.add(
          new Outcome(
              Outcome.Result.ACKED,
              write,
              false,
              at,
              answered,
              rows * 100 + random.nextInt(100),
              bucket,
              rows,
              offsets[bucket],
              1,
              owner));
      offsets[bucket] += rows;
    }
    sent.add(Outcome.unacked(Outcome.Result.FAILED, 7, true, -5, 90_000_000));
    Outcomes.Log log = new Outcomes.Log(0);
    sent.forEach(log::add);

    List<Outcomes> chunks = log.drain();
    List<Outcome> kept = new ArrayList<>();
    chunks.forEach(chunk -> chunk.forEach(kept::add));
    assertThat(kept).isEqualTo(sent);
    assertThat(chunks.stream().mapToInt(chunk -> chunk.records().bytes().length).sum())
        .isLessThan(14 * sent.size());
  }
}
