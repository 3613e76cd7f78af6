package dev.firth.bench.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Picks items by weight with one look at memory, by Walker's alias method. Every generator thread
 * draws the robot of every write, and a search misses the cache at each step.
 */
final class Lottery {
  /**
   * For each item: in the high half the odds of keeping it, and in the low what to take instead.
   */
  private final long[] slots;

  Lottery(double[] weights) {
    double mean = Arrays.stream(weights).average().orElse(1);
    double[] left = Arrays.stream(weights).map(weight -> weight / mean).toArray();
    slots = new long[weights.length];
    IntArrayList light = new IntArrayList();
    IntArrayList heavy = new IntArrayList();
    for (int item = 0; item < left.length; item++) {
      slots[item] = item;
      (left[item] < 1 ? light : heavy).push(item);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int item = light.popInt();
      int alias = heavy.popInt();
      slots[item] = (long) (left[item] * 0x1p32) << 32 | alias;
      left[alias] -= 1 - left[item];
      (left[alias] < 1 ? light : heavy).push(alias);
    }
  }

  /** The hash's high bits choose a slot, and its low bits between the slot's two items. */
  int pick(long hash) {
    int item = Hashes.below(hash, slots.length);
    long slot = slots[item];
    return (hash & 0xffffffffL) < (slot >>> 32) ? item : (int) slot;
  }
}
