package dev.firth.cluster;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The span of one incarnation. Its periodic work stops, and its state is dropped, at the end. */
public final class Lifetime {
  private final Loop loop;
  private final List<Consumer<String>> endings = new ArrayList<>();
  private boolean over;

  public Lifetime(Loop loop) {
    this.loop = loop;
  }

  public boolean over() {
    return over;
  }

  public void end(String reason) {
    if (!over) {
      over = true;
      endings.forEach(ending -> ending.accept(reason));
    }
  }

  /** Registers what to do at the end, which is given the reason. */
  public void onEnd(Consumer<String> ending) {
    endings.add(ending);
  }

  /** Runs a task after a delay, unless the end comes first. */
  public void after(long delayMs, Runnable task) {
    loop.schedule(
        delayMs,
        () -> {
          if (!over) {
            task.run();
          }
        });
  }

  public void every(long periodMs, Runnable task) {
    after(
        periodMs,
        () -> {
          every(periodMs, task);
          task.run();
        });
  }

  /** Repeats work, with a pause after each pass, whether it succeeded or not. */
  public void repeat(long pauseMs, String what, Supplier<CompletableFuture<?>> work) {
    after(
        pauseMs,
        () ->
            Futures.logFailure(
                Futures.done()
                    .thenCompose(_ -> work.get())
                    .whenComplete((_, _) -> repeat(pauseMs, what, work)),
                what));
  }
}
