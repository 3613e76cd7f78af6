package dev.firth.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;

/**
 * A write ID as it is sorted and stored: the 128-bit hash of its writer, and its number. An ID that
 * is not {@code writer:number} is its own writer, with the number 0. The sign of {@code high} tells
 * the two kinds apart, so they neither collide nor interleave.
 */
record IdKey(long high, long low, long number) implements Comparable<IdKey> {
  static final IdKey FIRST = new IdKey(Long.MIN_VALUE, Long.MIN_VALUE, 0);

  static IdKey of(String id) {
    byte[] text = id.getBytes(UTF_8);
    int colon = id.lastIndexOf(':');
    long number = colon < 0 ? -1 : canonicalNumber(id, colon + 1);
    int length = number < 0 ? text.length : text.length - (id.length() - colon);
    long[] hash = MurmurHash3.hash128x64(text, 0, length, 0x46697274);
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
