package dev.firth.rows;

import java.util.Arrays;
import java.util.Random;

/** Small random damage to valid input, for the fuzz tests. */
final class Mutations {
  static final int ROUNDS = Integer.getInteger("mutations", 3000);

  private static final byte[] TELLING = {0, 1, -1, 0x7F, -0x80, '"', '{', '[', ',', '9', 'e', '\\'};

  private Mutations() {}

  static byte[] of(byte[] valid, Random random) {
    byte[] bytes =
        Arrays.copyOf(
            valid, random.nextInt(10) == 0 ? 1 + random.nextInt(valid.length) : valid.length);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int length = Math.min(1 + random.nextInt(8), bytes.length - at);
      switch (random.nextInt(4)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = TELLING[random.nextInt(TELLING.length)];
        case 2 -> Arrays.fill(bytes, at, at + length, TELLING[random.nextInt(5)]);
        default ->
            System.arraycopy(bytes, random.nextInt(bytes.length - length + 1), bytes, at, length);
      }
    }
    return bytes;
  }
}
