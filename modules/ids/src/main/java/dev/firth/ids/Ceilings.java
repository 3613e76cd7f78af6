package dev.firth.ids;

/**
 * A node's cache of the highest number that a writer may have in any of a bucket's runs. It settles
 * a writer's next number with one memory access, where the runs' filters take several each.
 *
 * <p>A salt stands for one opening of one bucket, so a closed bucket's entries just age out.
 */
final class Ceilings {
  static final long MISSING = Long.MIN_VALUE;

  /** Two entries of high, salted low and ceiling; the later used comes first. */
  private static final int SET = 6;

  private final long maxSets;
  private long[] table = new long[SET];
  private long inserted;

  Ceilings(long maxBytes) {
    maxSets = Math.min(maxBytes / (8 * SET), 1 << 24);
  }

  long bytes() {
    return 8L * table.length;
  }

  long get(long salt, IdKey key) {
    int set = set(salt, key.high());
    int at = locate(set, key.high(), key.low() ^ salt);
    if (at < 0) {
      return MISSING;
    }
    long ceiling = table[at + 2];
    if (at != set) {
      pushFront(set, key.high(), key.low() ^ salt, ceiling);
    }
    return ceiling;
  }

  /** Adds a writer that {@link #get} has just missed. */
  void put(long salt, IdKey key, long ceiling) {
    int sets = table.length / SET;
    if (++inserted > sets && sets < maxSets) {
      table = new long[(int) Math.min(maxSets, 8L * sets) * SET];
      inserted = 0;
    }
    pushFront(set(salt, key.high()), key.high(), key.low() ^ salt, ceiling);
  }

  /** Must be called for every ID that joins a bucket's runs. */
  void raise(long salt, long high, long low, long number) {
    int at = locate(set(salt, high), high, low ^ salt);
    if (at >= 0) {
      table[at + 2] = Math.max(table[at + 2], number);
    }
  }

  private int set(long salt, long high) {
    return (int) Math.unsignedMultiplyHigh((high << 1) + salt, table.length / SET) * SET;
  }

  private int locate(int set, long high, long saltedLow) {
    for (int at = set; at < set + SET; at += 3) {
      if (table[at] == high && table[at + 1] == saltedLow) {
        return at;
      }
    }
    return -1;
  }

  private void pushFront(int set, long high, long saltedLow, long ceiling) {
    System.arraycopy(table, set, table, set + 3, 3);
    table[set] = high;
    table[set + 1] = saltedLow;
    table[set + 2] = ceiling;
  }
}
