package dev.firth.cluster;

import dev.firth.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The work under way in one stage of the write path, and whether it is queueing. One slow piece is
 * only bad luck with the store, so it takes two, or one that is twice as late.
 */
public final class Stage {
  private final Loop loop;
  private final long limitMs;
  private final List<Long> startsMs = new ArrayList<>();

  public Stage(Loop loop, long limitMs) {
    this.loop = loop;
    this.limitMs = limitMs;
  }

  public <T> CompletableFuture<T> during(CompletableFuture<T> work) {
    Long startMs = loop.nowMs();
    startsMs.add(startMs);
    return work.whenComplete((_, _) -> startsMs.remove(startMs));
  }

  public int count() {
    return startsMs.size();
  }

  public boolean behind() {
    return ageMs(0) > 2 * limitMs || ageMs(1) > limitMs;
  }

  private long ageMs(int rank) {
    return rank < startsMs.size() ? loop.nowMs() - startsMs.get(rank) : 0;
  }
}
