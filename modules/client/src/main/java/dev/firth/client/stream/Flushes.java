package dev.firth.client.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/**
 * Numbers a session's writes, and tells waiters when all that were started before them have ended.
 */
final class Flushes {
  private static final class Waiter {
    final long before;
    final CountDownLatch ended;
    int left;

    Waiter(long before, int left, CountDownLatch ended) {
      this.before = before;
      this.left = left;
      this.ended = ended;
    }
  }

  private final List<Waiter> waiters = new ArrayList<>(0);
  private long started;
  private int unended;

  void start(Write write) {
    write.number = started++;
    unended++;
  }

  boolean isIdle() {
    return unended == 0;
  }

  void whenEnded(CountDownLatch latch) {
    if (isIdle()) {
      latch.countDown();
    } else {
      waiters.add(new Waiter(started, unended, latch));
    }
  }

  /** The write may never have been started. */
  void ended(Write write) {
    unended -= write.number < started ? 1 : 0;
    for (int i = waiters.size() - 1; i >= 0; i--) {
      Waiter waiter = waiters.get(i);
      if (write.number < waiter.before && --waiter.left == 0) {
        waiters.remove(i).ended.countDown();
      }
    }
  }
}
