package dev.firth.bench.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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

  private final boolean text;
  private final byte[][] words = new byte[WORDS][];

  /** Of every 256 tokens, how many are eight bytes of noise. The others are words. */
  private final int noiseTokens;

  Filler(long seed, double compressibility, boolean text) {
    this.text = text;
    double ratio = 1 - compressibility;
    double meanWord = Math.clamp(WORD_COST / ratio, SHORTEST_WORD, LONGEST_WORD);
    for (int i = 0; i < WORDS; i++) {
      words[i] = word(Hashes.of(seed, i), meanWord * (0.65 + 0.7 * i / (WORDS - 1)));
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
    if (noiseTokens == 256) {
      for (int at = 0; at < length; at += 8) {
        LONGS.set(into, at, noise(Hashes.of(hash, at)));
      }
      return;
    }
    int at = 0;
    while (at < length) {
      long token = Hashes.of(hash, at);
      if ((token & 255) < noiseTokens) {
        LONGS.set(into, at, noise(Hashes.mix(token)));
        at += 8;
      } else {
        byte[] word = words[(int) (token >>> 56)];
        System.arraycopy(word, 0, into, at, word.length);
        at += word.length;
      }
    }
  }

  private long noise(long hash) {
    return text ? (hash & 0x3f3f3f3f3f3f3f3fL) + 0x3030303030303030L : hash;
  }
}
