package dev.firth.standin.group;

import dev.firth.standin.disk.Disk;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Tells each witness how far the journal has got, and lets a write wait until one of them knows.
 */
final class Reports implements Disk.Confirmation {
  private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

  /** One witness. */
  interface Listener {
    /** Returns whether it has stored the number, and throws if it objects. */
    boolean hear(long sequence) throws IOException, InterruptedException;
  }

  private long wanted;
  private long witnessed;

  @Override
  public synchronized void await(long sequence) throws IOException, InterruptedException {
    wanted = sequence;
    notifyAll();
    long deadlineNs = System.nanoTime() + PATIENCE_NS;
    while (witnessed < sequence) {
      long leftNs = deadlineNs - System.nanoTime();
      if (leftNs <= 0) {
        throw new IOException("No other process answers that could vouch for a write");
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNs);
    }
  }

  /**
   * Keeps one witness informed, until it objects. Each has a thread of its own, so that a silent
   * one does not keep the other ignorant.
   */
  void inform(Listener witness) throws IOException, InterruptedException {
    long told = 0;
    while (true) {
      long sequence = awaitMoreThan(told);
      if (witness.hear(sequence)) {
        told = sequence;
        noteWitnessed(sequence);
      } else {
        Thread.sleep(Admission.RETRY_MS);
      }
    }
  }

  private synchronized long awaitMoreThan(long told) throws InterruptedException {
    while (wanted <= told) {
      wait();
    }
    return wanted;
  }

  private synchronized void noteWitnessed(long sequence) {
    witnessed = Math.max(witnessed, sequence);
    notifyAll();
  }
}
