package dev.firth.client.stream;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Finds out for a {@link TiedWindow} which parts have crossed one connection. A node reads frames
 * in order, so an answer with any tag shows that all before it have arrived.
 */
final class Receipts {
  private record Sent(int tag, Part part, TiedWindow window) {}

  private final Queue<Sent> unread = new ArrayDeque<>(0);
  private boolean wanted;

  void sent(int tag, Attempt attempt) {
    if (attempt instanceof Part part && part.write.window != null) {
      unread.add(new Sent(tag, part, part.write.window));
      wanted |= part.write.window.isHalfFull();
    }
  }

  /** Whether a ping with a tag should follow what has been sent. It says so only once. */
  boolean takeWish() {
    boolean was = wanted;
    wanted = false;
    return was;
  }

  /** Takes the tag of an answer on this connection, and returns the windows that may now open. */
  Set<TiedWindow> answered(Connection connection, int tag) {
    if (unread.isEmpty()) {
      return Set.of();
    }
    Set<TiedWindow> windows = new LinkedHashSet<>(2);
    // Tags wrap around, so only their difference tells which is the later.
    while (!unread.isEmpty() && tag - unread.element().tag() >= 0) {
      Sent sent = unread.remove();
      Part part = sent.part();
      if (part.connection == connection && part.tag == sent.tag()) {
        part.arrived = true;
        sent.window().arrived(part.write);
        windows.add(sent.window());
      }
    }
    return windows;
  }
}
