package dev.firth.bench.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LotteryTest {
  @Test
  void eachItemIsPickedByItsWeight() {
    double[] weights = {0.5, 0, 0.05, 0.25, 0.2};
    Lottery lottery = new Lottery(weights);
    double[] shares = new double[weights.length];
    for (int n = 0; n < 1_000_000; n++) {
      shares[lottery.pick(Hashes.of(1, n))] += 1e-6;
    }
    assertThat(shares).containsExactly(weights, within(0.002));
  }
}
