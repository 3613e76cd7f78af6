package dev.firth.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.ingest.Tickets;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.wire.Place;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TicketsTest {
  private static final int KEPT = 750_000;

  @Test
  void keepsTheLatestForgetsTheOldestAndInventsNone() {
    ManualLoop loop = new ManualLoop(1);
    Tickets tickets = new Tickets(Fixtures.context(loop, new MemoryStore(loop::wallMs), "a"));
    long[] added = new Random(1).longs(4 * KEPT).toArray();

    for (int i = 0; i < added.length; i++) {
      tickets.add(added[i]);
      tickets.add(Place.NO_TICKET);
      if (!tickets.contains(added[i]) || !tickets.contains(added[Math.max(0, i - KEPT)])) {
        throw new AssertionError("A ticket was forgotten too soon, at " + i);
      }
    }

    assertThat(Arrays.stream(added, 0, KEPT).filter(tickets::contains)).isEmpty();
    assertThat(new Random(2).longs(KEPT).filter(tickets::contains)).isEmpty();
    assertThat(tickets.contains(Place.NO_TICKET)).isFalse();
  }
}
