package dev.firth.bench.model;

/** Randomness without state: every value of a run is a hash of the seed and of its position. */
public final class Hashes {
  static final long GOLDEN = 0x9e3779b97f4a7c15L;

  private Hashes() {}

  /** The SplitMix64 finalizer, a bijection. */
  public static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  /** The n-th hash of the sequence that a seed starts. */
  public static long of(long seed, long n) {
    return mix(seed + (n + 1) * GOLDEN);
  }

  /** A number from 0 up to, but not including, 1. */
  public static double fraction(long hash) {
    return (hash >>> 11) * 0x1.0p-53;
  }

  /** A whole number from 0 up to, but not including, the bound. */
  public static int below(long hash, int bound) {
    return (int) Math.unsignedMultiplyHigh(hash, bound);
  }
}
