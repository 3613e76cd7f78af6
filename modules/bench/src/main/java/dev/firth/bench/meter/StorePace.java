package dev.firth.bench.meter;

import dev.firth.bench.Mailbox;
import dev.firth.bench.RunClock;
import dev.firth.bench.check.Outages;
import dev.firth.bench.check.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;

/** Times small puts of its own throughout a run, to tell a slow store from slow nodes. */
public final class StorePace {
  private static final long PAUSE_MICROS = 100_000;
  private static final int OBJECT_BYTES = 1024;
  private static final int KEYS = 64;

  private final List<Outages.Span> puts = new ArrayList<>();

  private StorePace() {}

  /** Puts from a little before time 0 until the end. */
  public static StorePace measure(Mailbox place, RunClock clock, long end)
      throws InterruptedException {
    StorePace pace = new StorePace();
    clock.sleepUntil(RunClock.micros(-3));
    for (int n = 0; clock.now() < end; n++) {
      long start = clock.now();
      try {
        place.put("pace-" + n % KEYS, new byte[OBJECT_BYTES]);
      } catch (IOException | UncheckedIOException | SdkException _) {
        // A fault has killed the store, and the outage will excuse this put.
      }
      if (start >= 0) {
        pace.puts.add(new Outages.Span(start, clock.now()));
      }
      clock.sleepUntil(clock.now() + PAUSE_MICROS);
    }
    return pace;
  }

  /** How much longer than the most that is injected the puts took, but for those in an outage. */
  public Waits lateness(long injectedMicros, Outages outages) {
    Waits late = new Waits();
    for (Outages.Span put : puts) {
      long took = put.to() - put.from();
      if (outages.outside(put.from(), put.to()) == took) {
        late.add(took - injectedMicros);
      }
    }
    return late;
  }
}
