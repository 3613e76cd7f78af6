package dev.firth.cluster.log;

import dev.firth.cluster.Context;
import dev.firth.runtime.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps writes out of the log slots whose keys lie on a slow part of the store. Only an unbroken
 * prefix is acknowledged, so one slow slot in eight would delay every write.
 *
 * <p>It fills each such slot ahead with an empty segment, which has landed by the time the log gets
 * there, and costs that part of the store far less than rows would. To heirs and other readers it
 * is a segment like any other. The slots ahead are read to find the slow ones, for a while after
 * the log has met one.
 */
final class SlowSlots {
  /** Five seconds of a busy log. */
  static final int LEAD_SLOTS = 96;

  /** If most slots are slow, skipping some is of no use. */
  private static final int MAX_FILLERS = LEAD_SLOTS / 3;

  /** A node that is short of CPU would choke on a burst of reads that each open a connection. */
  private static final int MAX_PROBES = 12;

  /** A log that has had no write for so long needs no fillers. */
  private static final long IDLE_MS = 3_000;

  private final Context context;
  private final LongSupplier position;
  private final LongFunction<CompletableFuture<Boolean>> putFiller;
  private final Map<Long, CompletableFuture<Boolean>> fillers = new HashMap<>();
  private long openSlot;
  private long reachedMs;
  private boolean looking;
  private long probedSlot;
  private int probes;
  private long probeUntilMs = Long.MIN_VALUE;

  /** {@code putFiller} answers whether the slot then holds the filler, and not a seal. */
  SlowSlots(
      Context context, LongSupplier position, LongFunction<CompletableFuture<Boolean>> putFiller) {
    this.context = context;
    this.position = position;
    this.putFiller = putFiller;
  }

  /** The put of a slot's filler, if it has one. Otherwise the slot is now open for writes. */
  @Nullable CompletableFuture<Boolean> reach(long slot) {
    openSlot = slot;
    reachedMs = context.loop().nowMs();
    if (!looking) {
      looking = true;
      context.life().after(Timing.TRIP_MS, this::lookAhead);
    }
    return fillers.remove(slot);
  }

  /** Fills the slow slots ahead, over and over while the log is in use. */
  private void lookAhead() {
    long end = Math.min(openSlot + LEAD_SLOTS, position.getAsLong() + LogWriter.MOST_SLOTS_AHEAD);
    if (context.storage().hasSlowParts()) {
      for (long slot = position.getAsLong() - 1; slot < end; slot++) {
        if (context.storage().isSlow(key(slot))) {
          probeUntilMs = context.loop().nowMs() + Timing.MEMORY_MS;
          if (slot > openSlot && fillers.size() < MAX_FILLERS) {
            fillers.computeIfAbsent(slot, putFiller::apply);
          }
        }
      }
    }
    probeAhead();
    looking = context.loop().nowMs() - reachedMs < IDLE_MS;
    if (looking) {
      context.life().after(Timing.TRIP_MS, this::lookAhead);
    }
  }

  private void probeAhead() {
    probedSlot = Math.max(probedSlot, openSlot);
    while (context.loop().nowMs() < probeUntilMs
        && probedSlot < openSlot + LEAD_SLOTS
        && probes < MAX_PROBES) {
      String key = key(++probedSlot);
      if (!context.storage().isSlow(key)) {
        probes++;
        var _ =
            context
                .storage()
                .getRange(key, 0, 1)
                .whenComplete(
                    (_, _) -> {
                      probes--;
                      context.life().after(0, this::probeAhead);
                    });
      }
    }
  }

  private String key(long slot) {
    return Segment.key(context.self().id(), slot);
  }
}
