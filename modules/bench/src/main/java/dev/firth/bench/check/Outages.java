package dev.firth.bench.check;

import java.util.Comparator;
import java.util.List;

/**
 * The times during which the store, or every node, was down. The promises' time limits assume that
 * some of each is up, so their clocks stop during these. Reported latencies do not.
 */
public record Outages(List<Span> spans) {
  public static final Outages NONE = new Outages(List.of());

  /** Microseconds on the run's clock. */
  public record Span(long from, long to) {}

  public Outages {
    spans = spans.stream().sorted(Comparator.comparingLong(Span::from)).toList();
  }

  /** How much of a wait lay outside every outage. */
  public long outside(long from, long to) {
    long excused = 0;
    long counted = from;
    for (Span span : spans) {
      long end = Math.min(span.to, to);
      excused += Math.max(0, end - Math.max(span.from, counted));
      counted = Math.max(counted, end);
    }
    return to - from - excused;
  }
}
