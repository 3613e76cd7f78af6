package dev.firth.sim.load;

import dev.firth.runtime.Futures;
import dev.firth.sim.check.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.Siblings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A write of several keys: one share on each of some streams, tied as the Java client ties them.
 */
public final class WholeWrite {
  private static final long RETRY_AFTER_MS = 1_000;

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
    WholeWrite whole = begin(streams, id);
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).enqueue(whole.shares.get(i));
      afterEach.run();
    }
    return whole.shares;
  }

  /** As over HTTP: it follows no other write, and after a refusal all of it is sent again. */
  public static List<Write> post(List<Stream> streams, String id) {
    WholeWrite whole = begin(streams, id);
    whole.post(streams);
    return whole.shares;
  }

  private void post(List<Stream> streams) {
    Siblings siblings = new Siblings(streams.getFirst().newTicket(), shares.size());
    List<Integer> all = IntStream.range(0, shares.size()).boxed().toList();
    Futures.logFailure(
        Futures.map(all, i -> streams.get(i).post(shares.get(i), siblings))
            .thenAccept(
                answers -> {
                  if (answers.stream().anyMatch(Answer.Refusal.class::isInstance)) {
                    streams.getFirst().world().after(RETRY_AFTER_MS, () -> post(streams));
                  }
                }),
        "A client's write");
  }

  private static WholeWrite begin(List<Stream> streams, String id) {
    Stream first = streams.getFirst();
    WholeWrite whole = new WholeWrite(first.newTicket(), first.buckets());
    streams.forEach(stream -> whole.shares.add(stream.begin(id, whole)));
    whole.shares.forEach(share -> share.goesWith(whole.shares));
    return whole;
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
