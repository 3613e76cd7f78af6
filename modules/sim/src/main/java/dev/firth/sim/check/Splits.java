package dev.firth.sim.check;

import dev.firth.sim.world.World;
import dev.firth.wire.ProducerIds;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a doubling must make of the truth. When a bucket is split, so is each of its writes. The
 * halves of one that was logged may never be logged. Those of any other must each be logged once,
 * after the same half of the writes before it on its stream.
 */
final class Splits {
  private Splits() {}

  /** The upper half has just got its first record. */
  static void split(World world, History lower, History upper, int buckets) {
    if (!lower.owner.isEmpty() || lower.splitUnder != buckets) {
      world.fail("a split is whole", upper + " was made before " + lower + " was closed");
    }
    upper.splitUnder = buckets;
    upper.rows.addAll(lower.rows);
    upper.start = lower.rows.size();
    upper.committed = lower.committed;
    History.Split split = new History.Split(upper, lower.epoch);
    lower.splits.put(buckets, split);
    List<Write> writes =
        lower.sent.values().stream()
            .filter(write -> !ProducerIds.isProduced(write.id))
            .sorted(Comparator.comparingLong(w -> w.serial))
            .toList();
    writes.forEach(write -> lower.sent.remove(write.id));
    writes.forEach(write -> halve(write, split, buckets));
    world.mark("a bucket is split");
  }

  /** Enters a new write, whose sender may be any number of doublings behind. */
  static void enter(Write write, int splitUnder) {
    if (write.history.splits.get(2 * splitUnder) instanceof History.Split split) {
      halve(write, split, 2 * splitUnder);
    } else {
      write.history.sent.put(write.id, write);
    }
  }

  private static void halve(Write write, History.Split split, int buckets) {
    write.splitEpoch = split.epoch();
    write.halves =
        List.of(
            write.rowsFor(write.history, buckets, before(write, 0)),
            write.rowsFor(split.upper(), buckets, before(write, 1)));
    write.halves.stream().filter(half -> half.rowCount > 0).forEach(half -> enter(half, buckets));
  }

  private static @Nullable Write before(Write write, int which) {
    if (write.previous == null) {
      return null;
    }
    Write half = write.previous.half(which);
    return half.rowCount > 0 ? half : half.previous;
  }
}
