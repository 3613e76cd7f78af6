package dev.firth.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.WriteStats;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongChecksTest extends StreamFixture {
  /** They take over half of the budget, so they fit only if they are counted once. */
  private static final int ROWS = 200_000;

  @Test
  void aPeersShareOfManyRowsKeepsItsPlaceAndLeavesTheThreadFree() {
    List<Runnable> pool = new ArrayList<>();
    EmbeddedChannel peer = new EmbeddedChannel();
    new StreamServer(loop, loop, writes, newIntake(pool::add), budget, new WriteStats(loop::wallMs))
        .accept(peer, Caller.UNRESTRICTED, Sender.PEER);
    send(peer, frame(1, share("w:1")));

    ByteBuf large = frame(2, manyRows("w:2"));
    send(peer, large.readRetainedSlice(1_000));
    send(peer, large);
    send(peer, frame(3, share("w:3")));
    send(peer, frame(4, share(OTHER, "w:4", 0, "k")));
    assertThat(answers(peer)).containsOnlyKeys(1, 4);

    pool.removeFirst().run();
    loop.advance(0);
    List<String> order = new ArrayList<>();
    answers(peer, refusal -> order.add(refusal.message()));
    assertThat(order).containsExactly("w:2", "w:3");
    assertThat(budget.used()).isZero();
  }

  private static Share manyRows(String id) {
    ByteBuffer row = share(id).rows();
    ByteBuffer rows = ByteBuffer.allocate(ROWS * row.remaining());
    while (rows.hasRemaining()) {
      rows.put(row.duplicate());
    }
    return new Share(TABLE, 0, id, Place.ALONE, 0, ROWS, rows.flip())
        .on(new Basis(1, 0, Basis.Claim.NEW));
  }
}
