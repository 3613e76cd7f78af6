package dev.firth.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * A write ID as it is sorted and stored: the 128-bit hash of its writer, and its number. An ID that
 * is not {@code writer:number} is its own writer, with the number 0. The sign of {@code high} tells
 * the two kinds apart, so they neither collide nor interleave.
 */
record IdKey(long high, long low, long number) implements Comparable<IdKey> {
  static final IdKey FIRST = new IdKey(Long.MIN_VALUE, Long.MIN_VALUE, 0);

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(DigestUtils::getSha256Digest);

  /** Nobody can make an ID that has another's key. */
  static IdKey of(String id) {
    return of(id, IdKey::sha256);
  }

  /** The key that releases up to 0.2.0 stored. Collisions are easily made, so it is only sought. */
  static IdKey ofEarlierRelease(String id) {
    return of(id, (text, length) -> MurmurHash3.hash128x64(text, 0, length, 0x46697274));
  }

  private interface Hash {
    long[] of(byte[] text, int length);
  }

  private static long[] sha256(byte[] text, int length) {
    MessageDigest digest = SHA_256.get();
    digest.update(text, 0, length);
    ByteBuffer hash = ByteBuffer.wrap(digest.digest());
    return new long[] {hash.getLong(), hash.getLong()};
  }

  private static IdKey of(String id, Hash function) {
    byte[] text = id.getBytes(UTF_8);
    int colon = id.lastIndexOf(':');
    long number = colon < 0 ? -1 : canonicalNumber(id, colon + 1);
    int length = number < 0 ? text.length : text.length - (id.length() - colon);
    long[] hash = function.of(text, length);
    return number < 0
        ? new IdKey(hash[0] | Long.MIN_VALUE, hash[1], 0)
        : new IdKey(hash[0] & Long.MAX_VALUE, hash[1], number);
  }

  static boolean numbered(long high) {
    return high >= 0;
  }

  static int compare(long high, long low, long number, long high2, long low2, long number2) {
    if (high != high2) {
      return Long.compare(high, high2);
    }
    return low != low2 ? Long.compare(low, low2) : Long.compare(number, number2);
  }

  @Override
  public int compareTo(IdKey other) {
    return compare(high, low, number, other.high, other.low, other.number);
  }

  /** The number that the text ends with, or -1: "07" and "7" must stay different IDs. */
  private static long canonicalNumber(String id, int start) {
    int digits = id.length() - start;
    if (digits == 0 || digits > 19 || (digits > 1 && id.charAt(start) == '0')) {
      return -1;
    }
    long number = 0;
    for (int i = start; i < id.length(); i++) {
      int digit = id.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number = number * 10 + digit;
    }
    // Nineteen digits fit 64 bits, so an overflow shows as a negative number.
    return Math.max(number, -1);
  }
}
