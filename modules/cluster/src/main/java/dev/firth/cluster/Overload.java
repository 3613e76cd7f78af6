package dev.firth.cluster;

import dev.firth.runtime.Loop;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the writes that are turned away for overload, and logs why, once a second. */
public final class Overload {
  private static final Logger LOG = LoggerFactory.getLogger(Overload.class);

  private static final long REPORT_MS = 1_000;

  private final Loop loop;
  private final Counters counters;
  private final Map<String, Integer> byReason = new TreeMap<>();

  public Overload(Loop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  /** The reason must be one of a fixed few. */
  public void note(String reason) {
    counters.add(Counters.Name.OVERLOAD_REFUSALS, 1);
    if (byReason.isEmpty()) {
      loop.schedule(REPORT_MS, this::report);
    }
    byReason.merge(reason, 1, Integer::sum);
  }

  private void report() {
    byReason.forEach((reason, count) -> LOG.info("Turned away {} writes: {}", count, reason));
    byReason.clear();
  }
}
