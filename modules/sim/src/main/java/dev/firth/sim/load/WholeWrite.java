package dev.firth.sim.load;

import dev.firth.sim.check.Write;
import dev.firth.wire.Siblings;
import java.util.ArrayList;
import java.util.List;

/**
 * A write of several keys: one share on each of some streams, tied as the Java client ties them.
 */
public final class WholeWrite {
  private final long token;
  private final int buckets;
  private final List<Write> shares = new ArrayList<>();
  private boolean begun;

  private WholeWrite(long token, int buckets) {
    this.token = token;
    this.buckets = buckets;
  }

  /** The streams have tickets, and began under the same N. */
  public static List<Write> send(List<Stream> streams, String id) {
    return send(streams, id, () -> {});
  }

  /** As over a slow link, where time passes after each share. */
  public static List<Write> send(List<Stream> streams, String id, Runnable afterEach) {
    Stream first = streams.getFirst();
    WholeWrite whole = new WholeWrite(first.newTicket(), first.buckets());
    streams.forEach(stream -> whole.shares.add(stream.begin(id, whole)));
    whole.shares.forEach(share -> share.goesWith(whole.shares));
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).enqueue(whole.shares.get(i));
      afterEach.run();
    }
    return whole.shares;
  }

  /** Those of a share that is split under so many buckets. */
  Siblings siblings(int under) {
    int count = shares.stream().mapToInt(share -> pieces(share, buckets, under)).sum();
    return begun || count < 2 ? Siblings.NONE : new Siblings(token + under, count);
  }

  /** One share has been acknowledged, and will not be sent again. */
  void begun() {
    begun = true;
  }

  /** Whether a doubling has happened since it was made. */
  boolean isSplit() {
    return shares.stream().anyMatch(Write::isSplit);
  }

  private static int pieces(Write write, int from, int under) {
    if (write.rowCount() == 0 || from == under) {
      return Math.min(1, write.rowCount());
    }
    return pieces(write.half(0), 2 * from, under) + pieces(write.half(1), 2 * from, under);
  }
}
