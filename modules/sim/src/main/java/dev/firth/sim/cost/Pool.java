package dev.firth.sim.cost;

import dev.firth.sim.world.World;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoubleSupplier;

/** Threads that share one queue of jobs. A job ends only once it has been paid for. */
final class Pool {
  private record Job(DoubleSupplier work, Runnable ended) {}

  private final World world;
  private final boolean rests;
  private final Queue<SimThread> idle = new ArrayDeque<>();
  private final Queue<Job> jobs = new ArrayDeque<>();

  /** A thread that {@code rests} sleeps after each job for as long as that took. */
  Pool(Machine machine, String name, int threads, double weight, boolean rests) {
    this.world = machine.world;
    this.rests = rests;
    for (int i = 0; i < threads; i++) {
      idle.add(machine.processor.newThread(name, weight));
    }
  }

  /** Queues work, which returns its own price. */
  void submit(DoubleSupplier work, Runnable ended) {
    jobs.add(new Job(work, ended));
    startNext();
  }

  private void free(SimThread thread) {
    idle.add(thread);
    startNext();
  }

  private void startNext() {
    if (idle.isEmpty() || jobs.isEmpty()) {
      return;
    }
    SimThread thread = idle.remove();
    Job job = jobs.remove();
    long startMs = world.nowMs();
    thread.execute(() -> thread.charge(job.work().getAsDouble()));
    thread.execute(
        () -> {
          job.ended().run();
          world.after(rests ? world.nowMs() - startMs : 0, () -> free(thread));
        });
  }
}
