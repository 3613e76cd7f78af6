package dev.firth.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The bucket that decides whether a write ID is new to its table. It follows from the ID's text
 * alone, and a doubling refines it as it does a key's bucket. A write whose rows all fall in its
 * ID's home involves no other bucket.
 *
 * <p>An ID's <i>writer</i> is its text up to the last colon, or all of it. A writer that ends in
 * {@code @H}, for a decimal H, is at home in bucket H modulo N. Any other is at home where its text
 * up to the first slash would be as a key. So {@code KEY:N} and {@code KEY/RUN:N} are at home with
 * their key's rows. This is part of the stored format.
 */
public final class Home {
  private static final int MOST_DIGITS = 9;
  private static final int UUID_CHARS = 36;

  /** How a table's keys are spelled in an ID. */
  public enum KeyText {
    INTEGER,
    UUID,
    /** Strings, and all types that have no spelling here. */
    STRING;

    /** For a key's type as Iceberg spells it. */
    public static KeyText ofType(String type) {
      return switch (type) {
        case "int", "long" -> INTEGER;
        case "uuid" -> UUID;
        default -> STRING;
      };
    }
  }

  private Home() {}

  /** What a writer's name ends with to be at home in a bucket. */
  public static String suffix(int bucket) {
    return "@" + bucket;
  }

  /** The key of an ID like {@code KEY:N} or {@code KEY/RUN:N}. Two keys never share an ID. */
  public static @Nullable String keyNamedBy(String id) {
    int end = id.lastIndexOf(':');
    int slash = id.indexOf('/');
    return end < 0 ? null : id.substring(0, slash >= 0 && slash < end ? slash : end);
  }

  public static int of(String id, KeyText keys, int buckets) {
    int colon = id.lastIndexOf(':');
    int end = colon < 0 ? id.length() : colon;
    int digits = end;
    while (digits > 0 && isDigit(id.charAt(digits - 1))) {
      digits--;
    }
    if (digits > 0 && digits < end && end - digits <= MOST_DIGITS && id.charAt(digits - 1) == '@') {
      return Integer.parseInt(id, digits, end, 10) % buckets;
    }
    int slash = id.indexOf('/');
    String key = id.substring(0, slash < 0 ? end : Math.min(slash, end));
    return BucketHash.bucket(hash(key, keys), buckets);
  }

  private static int hash(String key, KeyText keys) {
    try {
      if (keys == KeyText.INTEGER && !key.isEmpty() && isDigit(key.charAt(key.length() - 1))) {
        return BucketHash.ofLong(Long.parseLong(key));
      } else if (keys == KeyText.UUID && key.length() == UUID_CHARS) {
        UUID uuid = UUID.fromString(key);
        return BucketHash.ofBytes(
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits())
                .array());
      }
    } catch (IllegalArgumentException notAKey) {
      // It names no key of this table, so any bucket will do.
    }
    return BucketHash.ofBytes(key.getBytes(StandardCharsets.UTF_8));
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
