package dev.firth.bench.workload;

/** A time during which the rate of every stream is multiplied. */
public record Burst(double atS, double forS, double factor) {
  public Burst {
    Rules.notNegative(atS, "at_s");
    Rules.positive(forS, "for_s");
    Rules.notNegative(factor, "factor");
  }
}
