package dev.firth.client;

import dev.firth.wire.Home;
import dev.firth.wire.Limits;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/**
 * The write IDs that one client makes. Those for each table and {@link Home} are numbered from 1.
 * Safe for any thread.
 */
final class WriteIds {
  static final String DEFAULT_NAME = "java";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 12;

  /** Stands for the home that the writer's name has by itself. */
  private static final int BY_NAME = Integer.MIN_VALUE;

  /** The table is a {@link KnownTable}, or the spooled writer of one that may not be known. */
  private record Key(Object table, int bucket) {}

  private static final class Sequence {
    final String prefix;
    long last;

    Sequence(String prefix) {
      this.prefix = prefix;
    }
  }

  private final String writer;
  private final Map<Key, Sequence> sequences = new HashMap<>();

  WriteIds(String writer) {
    this.writer = writer;
  }

  /** An ID for rows that are not known yet. It is at home with them if the name is their key. */
  String next(Object table) {
    return next(table, BY_NAME, 1);
  }

  /**
   * An ID that is at home in the bucket of its rows. For {@link Rows#ANY_BUCKETS}, each client has
   * a random one of the table's, so that different nodes coordinate their writes.
   */
  synchronized String next(Object table, int bucket, int buckets) {
    Sequence sequence =
        sequences.computeIfAbsent(
            new Key(table, bucket), unused -> new Sequence(newPrefix(bucket, buckets)));
    return sequence.prefix + ++sequence.last;
  }

  /** A name that the user chose is often the rows' key. The default one would crowd one bucket. */
  String nextForUnknownBuckets(Object table) {
    return writer.equals(DEFAULT_NAME)
        ? next(table, Rows.ANY_BUCKETS, Limits.BUCKETS)
        : next(table);
  }

  /** An ID of this writer that no write gets. */
  String unused() {
    return newPrefix(BY_NAME, 1) + 0;
  }

  private String newPrefix(int bucket, int buckets) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    int home = bucket == Rows.ANY_BUCKETS ? RANDOM.nextInt(buckets) : bucket;
    String suffix = home == BY_NAME ? "" : Home.suffix(home);
    return writer + "/" + Base64.getUrlEncoder().encodeToString(nonce) + suffix + ":";
  }
}
