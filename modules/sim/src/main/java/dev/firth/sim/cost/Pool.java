package dev.firth.sim.cost;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoubleSupplier;

/** Threads that share one queue of jobs. A job ends only once it has been paid for. */
final class Pool {
  private record Job(DoubleSupplier work, Runnable ended) {}

  private final Queue<SimThread> idle = new ArrayDeque<>();
  private final Queue<Job> jobs = new ArrayDeque<>();

  Pool(Processor processor, String name, int threads, double weight) {
    for (int i = 0; i < threads; i++) {
      idle.add(processor.newThread(name, weight));
    }
  }

  /** Queues work, which returns its own price. */
  void submit(DoubleSupplier work, Runnable ended) {
    jobs.add(new Job(work, ended));
    startNext();
  }

  private void startNext() {
    if (idle.isEmpty() || jobs.isEmpty()) {
      return;
    }
    SimThread thread = idle.remove();
    Job job = jobs.remove();
    thread.execute(() -> thread.charge(job.work().getAsDouble()));
    thread.execute(
        () -> {
          job.ended().run();
          idle.add(thread);
          startNext();
        });
  }
}
