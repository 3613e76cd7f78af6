package dev.firth.bench.workload;

/**
 * Clients that write into a stream's tables beside its robots. Each write has one row for each of
 * several robots.
 *
 * @param count how many clients. Streams share them, as they share the robots.
 * @param share the part of the stream's bytes that they send
 */
public record Gateways(int count, double share, Range robotsPerWrite) {
  /** Those of a stream that names none. */
  static final Gateways NONE = new Gateways(0, 0, new Range(1, 1));

  public Gateways {
    Rules.fraction(share, "share");
    Rules.require(count > 0 == share > 0, "gateways need both a count and a share");
    Rules.require(
        Rules.given(robotsPerWrite, "robots_per_write").min() >= 1,
        "robots_per_write must be at least 1");
  }
}
