package dev.firth.ids;

import java.util.List;

/** The ranges of several cursors, with those that overlap or touch made one. */
final class Union extends Cursor {
  /** The cursors that have a range, in the order of those ranges. */
  private final Cursor[] queue;

  private int head;

  Union(List<Cursor> inputs) {
    queue = new Cursor[inputs.size()];
    head = queue.length;
    for (Cursor input : inputs) {
      queue[--head] = input;
      advance();
    }
  }

  @Override
  boolean next() {
    if (head == queue.length) {
      return false;
    }
    Cursor least = queue[head];
    high = least.high;
    low = least.low;
    first = least.first;
    last = least.last;
    while (advance()) {
      least = queue[head];
      if (least.high != high || least.low != low || least.first - 1 > last) {
        break;
      }
      last = Math.max(last, least.last);
    }
    return true;
  }

  /** Moves the first cursor on, and tells whether any range is left. */
  private boolean advance() {
    Cursor moved = queue[head];
    if (!moved.next()) {
      return ++head < queue.length;
    }
    int at = head;
    for (; at + 1 < queue.length && queue[at + 1].before(moved); at++) {
      queue[at] = queue[at + 1];
    }
    if (at != head) {
      queue[at] = moved;
    }
    return true;
  }
}
