package dev.firth.client.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;

/**
 * Lets only a few seconds' worth of one table's writes that have several parts onto the link,
 * oldest first.
 *
 * <p>An owner keeps a part only for a few seconds without its siblings. Those may lie behind all
 * else that is out, in the buffers of another connection or behind an ask. Grants do not bound
 * that, as an owner knows nothing of the sender's link.
 *
 * <p>A write counts until nodes have read all its parts. How long they then take to acknowledge it
 * says nothing of the link.
 */
final class TiedWindow {
  /** So much may be out before anything is known of the link. It takes two seconds at 32 kB/s. */
  private static final long LEAST_BYTES = 64 << 10;

  /** On top of that, as much may be out as has arrived within this time. */
  private static final long RECENT_MS = 1_000;

  private record Arrived(long atMs, long bytes) {}

  /** Each of these is older than all that wait, so none of them waits for the window. */
  private final NavigableSet<Write> out = new TreeSet<>(Write.OLDEST_FIRST);

  private final NavigableSet<Write> waiting = new TreeSet<>(Write.OLDEST_FIRST);
  private final Queue<Arrived> recent = new ArrayDeque<>(2);
  private int unended;
  private long outBytes;
  private long recentBytes;
  private long undatedBytes;

  void add(Write write) {
    write.window = this;
    unended++;
    holdBack(write);
  }

  /** Takes note that a node has read one of the write's parts. */
  void arrived(Write write) {
    if (write.parts.stream().noneMatch(Part::mustCross) && takeOut(write)) {
      undatedBytes += write.partBytes;
    }
  }

  /** Takes note that it has a part to send. If it had arrived, it waits for its turn again. */
  void mustCross(Write write) {
    if (!write.heldBack && !out.contains(write)) {
      holdBack(write);
      for (Write later : List.copyOf(out.tailSet(write))) {
        takeOut(later);
        holdBack(later);
      }
    }
  }

  void ended(Write write) {
    unended--;
    waiting.remove(write);
    takeOut(write);
  }

  /** Returns the writes that may be sent from now on. */
  List<Write> open(long nowMs) {
    if (undatedBytes > 0) {
      recent.add(new Arrived(nowMs, undatedBytes));
      recentBytes += undatedBytes;
      undatedBytes = 0;
    }
    while (!recent.isEmpty() && nowMs - recent.element().atMs() > RECENT_MS) {
      recentBytes -= recent.remove().bytes();
    }
    List<Write> opened = new ArrayList<>();
    while (!waiting.isEmpty() && outBytes < limit()) {
      Write write = waiting.first();
      waiting.remove(write);
      write.heldBack = false;
      write.partBytes = write.parts.stream().filter(Part::mustCross).mapToLong(Part::bytes).sum();
      if (write.partBytes > 0) {
        out.add(write);
        outBytes += write.partBytes;
      }
      opened.add(write);
    }
    return opened;
  }

  /** Whether it could fill before acknowledgements show what has arrived. */
  boolean isHalfFull() {
    return 2 * outBytes >= limit();
  }

  boolean isIdle() {
    return unended == 0 && recentBytes == 0;
  }

  private void holdBack(Write write) {
    write.heldBack = true;
    waiting.add(write);
  }

  private long limit() {
    return LEAST_BYTES + recentBytes;
  }

  private boolean takeOut(Write write) {
    boolean was = out.remove(write);
    outBytes -= was ? write.partBytes : 0;
    return was;
  }
}
