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
  private static final double RAMP_SHARE = 0.85;
  private static final int RAMP_STEPS = 32;
  private static final double LEAST_FACTOR = 0.02;

  private final double[] times;
  private final double[] work;

  RateCurve(double warmUpS, double seconds, List<Burst> bursts) {
    List<Step> steps = new ArrayList<>();
    // The load climbs as the square of time: slowly while clients connect and the JIT starts, and
    // by no step that the nodes would notice. The rest, at the full rate, fills the pipelines.
    double stepS = RAMP_SHARE * warmUpS / RAMP_STEPS;
    for (int i = 0; i < RAMP_STEPS; i++) {
      double factor = Math.max(LEAST_FACTOR, Math.pow((i + 0.5) / RAMP_STEPS, 2));
      steps.add(new Step(i * stepS - warmUpS, (i + 1) * stepS - warmUpS, factor));
    }
    bursts.forEach(b -> steps.add(new Step(b.atS(), b.atS() + b.forS(), b.factor())));
    times =
        DoubleStream.concat(
                DoubleStream.of(seconds),
                steps.stream().flatMapToDouble(step -> DoubleStream.of(step.from, step.to)))
            .filter(time -> time <= seconds)
            .distinct()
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
