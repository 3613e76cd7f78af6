package dev.firth.bench.model;

import dev.firth.bench.workload.Burst;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * How the load rises through the warm-up and the bursts. Times are in seconds from the end of the
 * warm-up. <em>Work</em> is how long the load so far would have taken at the nominal rate.
 */
public final class RateCurve {
  private final double[] times;
  private final double[] work;

  RateCurve(double warmUpS, double seconds, List<Burst> bursts) {
    List<Step> steps = new ArrayList<>();
    // Clients connect during the first step and the JIT works during the second. The third, at the
    // full rate, fills the pipelines.
    steps.add(new Step(-warmUpS, -warmUpS * 0.8, 0.02));
    steps.add(new Step(-warmUpS * 0.8, -warmUpS * 0.2, 0.2));
    bursts.forEach(b -> steps.add(new Step(b.atS(), b.atS() + b.forS(), b.factor())));
    times =
        DoubleStream.concat(
                DoubleStream.of(seconds),
                steps.stream().flatMapToDouble(step -> DoubleStream.of(step.from, step.to)))
            .filter(time -> time <= seconds)
            .sorted()
            .toArray();
    work = new double[times.length];
    for (int i = 1; i < times.length; i++) {
      work[i] = work[i - 1] + (times[i] - times[i - 1]) * factor(steps, times[i - 1]);
    }
  }

  private record Step(double from, double to, double factor) {}

  private static double factor(List<Step> steps, double time) {
    return steps.stream()
        .filter(step -> step.from <= time && time < step.to)
        .mapToDouble(Step::factor)
        .reduce(1, (a, b) -> a * b);
  }

  /** The work of the whole run, warm-up included. */
  public double totalWork() {
    return work[work.length - 1];
  }

  /** The time at which this much work, which is less than the total, is due. */
  double timeOf(double due) {
    int end = Arrays.binarySearch(work, due);
    if (end >= 0) {
      return times[end];
    }
    end = Math.min(-end - 1, work.length - 1);
    double part = (due - work[end - 1]) / (work[end] - work[end - 1]);
    return times[end - 1] + part * (times[end] - times[end - 1]);
  }
}
