package dev.firth.bench.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Makes bytes that zstd shrinks by a given share, and that cost it what real data would: a mix of
 * fresh noise and of words drawn from a small vocabulary. No two values share anything else, so a
 * larger window or file gains nothing.
 */
final class Filler {
  /** How far past its length a fill may write. */
  static final int SLACK = 512;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int WORDS = 256;
  private static final int SHORTEST_WORD = 6;
  private static final int LONGEST_WORD = 300;

  /** What zstd spends on a repeated word, in bytes; FillerTest holds it to this. */
  private static final double WORD_COST = 2.0;

  /** What zstd spends on saying where noise lies among words. */
  private static final double NOISE_COST = 0.75;

  /** Text noise has 64 symbols, so zstd removes a quarter of even the least compressible text. */
  private static final double TEXT_NOISE_RATIO = 0.75;

  private static final int POOL_LONGS = 1024;

  private final boolean text;
  private final byte[][] words = new byte[WORDS][];

  /** The first eight bytes of each word, which for most vocabularies are all of it. */
  private final long[] heads = new long[WORDS];

  /** Noise that each use masks with a hash of its own, so that no use repeats another. */
  private final byte[] pool = new byte[Long.BYTES * POOL_LONGS];

  /** Of every 256 tokens, how many are eight bytes of noise. The others are words. */
  private final int noiseTokens;

  Filler(long seed, double compressibility, boolean text) {
    this.text = text;
    double ratio = 1 - compressibility;
    double meanWord = Math.clamp(WORD_COST / ratio, SHORTEST_WORD, LONGEST_WORD);
    for (int i = 0; i < WORDS; i++) {
      words[i] = word(Hashes.of(seed, i), meanWord * (0.65 + 0.7 * i / (WORDS - 1)));
      heads[i] = (long) LONGS.get(Arrays.copyOf(words[i], Long.BYTES), 0);
    }
    for (int i = 0; i < POOL_LONGS; i++) {
      LONGS.set(pool, Long.BYTES * i, Hashes.of(~seed, i));
    }
    double noiseRatio = text ? TEXT_NOISE_RATIO : 1;
    double spareInWord = Math.max(0, ratio * meanWord - WORD_COST);
    double excessInNoise = ratio >= noiseRatio ? 0 : 8 * (noiseRatio - ratio) + NOISE_COST;
    noiseTokens = (int) Math.round(256 * spareInWord / (spareInWord + excessInNoise));
  }

  private byte[] word(long hash, double length) {
    byte[] word = new byte[(int) Math.round(length)];
    for (int i = 0; i < word.length; i++) {
      long letter = Hashes.of(hash, i);
      word[i] = (byte) (!text ? letter : i == 0 ? ' ' : 'a' + Hashes.below(letter, 26));
    }
    return word;
  }

  /** Fills the start of an array that has {@link #SLACK} bytes to spare. */
  void fill(long hash, byte[] into, int length) {
    if (noiseTokens < 256) {
      fillWithTokens(hash, into, length);
      return;
    }
    for (int at = 0; at < length; at += pool.length) {
      fillWithNoise(Hashes.of(hash, at), into, at, Math.min(length - at, pool.length));
    }
  }

  /** A loop that the JIT turns into vector instructions. */
  private void fillWithNoise(long mask, byte[] into, int from, int length) {
    for (int at = 0; at < length; at += Long.BYTES) {
      LONGS.set(into, from + at, noise((long) LONGS.get(pool, at) ^ mask));
    }
  }

  /** Chooses by arithmetic, since a branch on a coin's toss would cost more than all the rest. */
  private void fillWithTokens(long hash, byte[] into, int length) {
    for (int at = 0, count = 0; at < length; count++) {
      long token = Hashes.of(hash, count);
      int word = (int) (token >>> 56);
      int ifNoise = (((int) token & 255) - noiseTokens) >> 31;
      int bytes = (Long.BYTES & ifNoise) | (words[word].length & ~ifNoise);
      LONGS.set(into, at, (noise(token * Hashes.GOLDEN) & ifNoise) | (heads[word] & ~ifNoise));
      if (bytes > Long.BYTES) {
        System.arraycopy(words[word], 0, into, at, bytes);
      }
      at += bytes;
    }
  }

  private long noise(long hash) {
    return text ? (hash & 0x3f3f3f3f3f3f3f3fL) + 0x3030303030303030L : hash;
  }
}
