package dev.firth.client.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Lets out only a few seconds' worth of one table's writes that have several parts, oldest first.
 *
 * <p>An owner keeps a part only for a few seconds without its siblings. Those may lie behind all
 * else that is out, in the buffers of another connection or behind an ask. Grants do not bound
 * that, as an owner knows nothing of the sender's link.
 */
final class TiedWindow {
  /** So much may be out before anything is known of the link. It takes four seconds at 32 kB/s. */
  private static final long LEAST_BYTES = 128 << 10;

  /** On top of that, as much may be out as has been acknowledged within this time. */
  private static final long RECENT_MS = 3_000;

  private record Acknowledged(long atMs, long bytes) {}

  private final Queue<Write> waiting = new ArrayDeque<>(2);
  private final Queue<Acknowledged> recent = new ArrayDeque<>(2);
  private long outBytes;
  private long recentBytes;
  private long undatedBytes;

  void add(Write write) {
    write.window = this;
    write.heldBack = true;
    waiting.add(write);
  }

  void ended(Write write, boolean acknowledged) {
    if (write.heldBack) {
      waiting.remove(write);
    } else {
      outBytes -= write.partBytes;
      undatedBytes += acknowledged ? write.partBytes : 0;
    }
  }

  /** Returns the writes that may be sent from now on. */
  List<Write> open(long nowMs) {
    if (undatedBytes > 0) {
      recent.add(new Acknowledged(nowMs, undatedBytes));
      recentBytes += undatedBytes;
      undatedBytes = 0;
    }
    while (!recent.isEmpty() && nowMs - recent.element().atMs() > RECENT_MS) {
      recentBytes -= recent.remove().bytes();
    }
    List<Write> opened = new ArrayList<>();
    while (!waiting.isEmpty() && outBytes < LEAST_BYTES + recentBytes) {
      Write write = waiting.remove();
      write.heldBack = false;
      write.partBytes = write.parts.stream().mapToLong(Part::bytes).sum();
      outBytes += write.partBytes;
      opened.add(write);
    }
    return opened;
  }

  boolean isIdle() {
    return waiting.isEmpty() && outBytes == 0 && recentBytes == 0;
  }
}
