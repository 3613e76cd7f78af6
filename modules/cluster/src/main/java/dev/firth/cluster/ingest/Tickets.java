package dev.firth.cluster.ingest;

import static dev.firth.wire.Place.NO_TICKET;

import dev.firth.cluster.Context;
import dev.firth.wire.Place;

/**
 * A bounded set of recent tickets; see {@link Place}. When full, it forgets the older half. Use it
 * only where a ticket's presence permits a share: then forgetting one can cause a retry, but never
 * a reordering.
 */
public final class Tickets {
  private static final int FEWEST_SLOTS = 64;

  /** Enough for five seconds of 150,000 writes a second. */
  private static final int MOST_SLOTS = 1 << 20;

  private static final int BUFFER_BYTES_PER_SLOT = 1024;

  private final int fullSlots;

  /** Senders choose the tickets, and must not be able to choose ones that collide. */
  private final long multiplier;

  private long[] newer = new long[FEWEST_SLOTS];
  private long[] older = new long[FEWEST_SLOTS];
  private int newerCount;

  /** Each slot is a miss in the processor's caches, so tickets go in together, to overlap those. */
  private final long[] latest = new long[16];

  private int latestCount;

  /** Keeps the compiler from dropping the reads that fetch slots. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  public Tickets(Context context) {
    long affordable = Long.highestOneBit(context.bufferBytes() / BUFFER_BYTES_PER_SLOT);
    fullSlots = Math.clamp(affordable, FEWEST_SLOTS, MOST_SLOTS);
    multiplier = context.loop().random().nextLong() | 1;
  }

  public void add(long ticket) {
    latest[latestCount++] = ticket;
    if (latestCount == latest.length) {
      latestCount = 0;
      for (long added : latest) {
        fetched += newer[home(added, newer)];
      }
      for (long added : latest) {
        insert(added);
      }
    }
  }

  private void insert(long ticket) {
    int slot = slotOf(ticket, newer);
    if (ticket != NO_TICKET && newer[slot] != ticket) {
      newer[slot] = ticket;
      if (++newerCount == newer.length / 4 * 3) {
        makeRoom();
      }
    }
  }

  public boolean contains(long ticket) {
    if (ticket == NO_TICKET) {
      return false;
    }
    for (long added : latest) {
      if (added == ticket) {
        return true;
      }
    }
    return newer[slotOf(ticket, newer)] == ticket || older[slotOf(ticket, older)] == ticket;
  }

  private void makeRoom() {
    long[] full = newer;
    newer = new long[Math.min(2 * full.length, fullSlots)];
    newerCount = 0;
    if (full.length == fullSlots) {
      older = full;
    } else {
      for (long ticket : full) {
        insert(ticket);
      }
    }
  }

  /** The slot that holds the ticket, or else the free one where it belongs. */
  private int slotOf(long ticket, long[] slots) {
    int mask = slots.length - 1;
    int slot = home(ticket, slots);
    while (slots[slot] != ticket && slots[slot] != NO_TICKET) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int home(long ticket, long[] slots) {
    return (int) ((ticket * multiplier) >>> Long.numberOfLeadingZeros(slots.length - 1));
  }
}
