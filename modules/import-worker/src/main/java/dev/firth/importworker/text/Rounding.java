package dev.firth.importworker.text;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.firth.rowformat.Kind;
import dev.firth.rows.text.PlainValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Whether floating point changes a number. An integer must be held exactly. Any other is kept if a
 * program could have printed it from its nearest value.
 */
final class Rounding {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(?=\\.?\\d)\\d*+(\\.\\d*+)?([eE][-+]?0*\\d{1,9})?");

  /** A fraction as Grisu2's users lay it out: no zero at its end, and an exponent only if tiny. */
  private static final Pattern GRISU_LAYOUT =
      Pattern.compile("-?((0|[1-9]\\d*)\\.\\d*[1-9]|[1-9]\\.\\d*[1-9]e-(0?[5-9]|[1-9]\\d\\d?))");

  /** Longer text is refused as a number anyway. */
  private static final int NUMBER_CHARS = 1000;

  /** A double keeps every number of this many digits. */
  private static final int KEPT_DIGITS = 15;

  /** No double needs more digits. */
  private static final int MOST_DIGITS = 17;

  private static final long KEPT_BELOW = 1_000_000_000_000_000L;

  /** A double holds the powers of ten up to this one exactly. */
  private static final int EXACT_PLACES = 22;

  private static final long ROOM_FOR_A_DIGIT = Long.MAX_VALUE / 100;

  private static final int MOST_PLACES = 64;

  /** A number with no more places than these may be money, whose last digit counts. */
  private static final int CENTS = 2;

  /** A power of ten as the nearest double, and what that lacks. */
  private record Power(double nearest, double rest) {
    static Power of(int exponent) {
      BigDecimal exact = BigDecimal.ONE.scaleByPowerOfTen(exponent);
      double nearest = exact.doubleValue();
      return new Power(nearest, exact.subtract(new BigDecimal(nearest)).doubleValue());
    }
  }

  private static final Power[] POWERS_OF_TEN =
      IntStream.rangeClosed(-MOST_PLACES, MOST_PLACES).mapToObj(Power::of).toArray(Power[]::new);

  private Rounding() {}

  /** For the kind FLOAT or DOUBLE. False for text that is no number, or is out of range. */
  static boolean changes(String text, Kind kind) {
    if ((kind == Kind.DOUBLE && surelyKeeps(text.toCharArray(), 0, text.length()))
        || text.length() > NUMBER_CHARS
        || !NUMBER.matcher(text).matches()) {
      return false;
    }
    double nearest = kind == Kind.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text);
    if (!Double.isFinite(nearest)) {
      return false;
    }
    BigDecimal written = new BigDecimal(text);
    if (text.chars().noneMatch(c -> c == '.' || c == 'e' || c == 'E')) {
      return written.compareTo(new BigDecimal(nearest)) != 0;
    }
    String shortest = kind == Kind.FLOAT ? "" + (float) nearest : "" + nearest;
    int digits = written.stripTrailingZeros().precision();
    return written.compareTo(new BigDecimal(shortest)) != 0
        && !printsAs(nearest, written, new MathContext(digits, RoundingMode.HALF_EVEN))
        && !printsAs(nearest, written, new MathContext(digits, RoundingMode.HALF_UP));
  }

  /**
   * Whether a JSON library that prints by Grisu2 could have printed a number that a double {@link
   * #changes}. It needs this many digits, and RapidJSON then takes the highest that read back. The
   * others take the nearest, but can miss a tie. The margins allow for their 64-bit arithmetic.
   */
  static boolean isGrisuText(String text) {
    if (text.length() > NUMBER_CHARS || !GRISU_LAYOUT.matcher(text).matches()) {
      return false;
    }
    BigDecimal written = new BigDecimal(text).abs();
    if (written.scale() <= CENTS
        || written.precision() <= KEPT_DIGITS
        || written.precision() > MOST_DIGITS) {
      return false;
    }
    BigDecimal exact = new BigDecimal(written.doubleValue());
    BigDecimal shorter = exact.round(new MathContext(written.precision() - 1));
    double ulp = Math.ulp(written.doubleValue());
    double above = written.subtract(exact).doubleValue();
    double step = written.ulp().doubleValue();
    return exact.subtract(shorter).abs().doubleValue() > 0.49 * ulp
        && ((above > 0 && above + step > 0.49 * ulp) || Math.abs(above) < step / 2 + 0.01 * ulp);
  }

  /** The nearest double, as readers will show it. */
  static String shortest(String text) {
    return BigDecimal.valueOf(Double.parseDouble(text)).toString();
  }

  private static boolean printsAs(double value, BigDecimal written, MathContext printer) {
    return written.compareTo(new BigDecimal(value, printer)) == 0;
  }

  /**
   * The double nearest to up to 18 digits times a power of ten. It is NaN in the rare cases that
   * twice a double's precision does not settle, and if the number must be kept and may not be.
   */
  static double nearest(long digits, int exponent, boolean mustKeep) {
    if (digits < KEPT_BELOW && exponent <= 0 && exponent >= -EXACT_PLACES) {
      // Both numbers are exact as doubles, so their quotient is correctly rounded.
      return digits / POWERS_OF_TEN[MOST_PLACES - exponent].nearest();
    } else if (Math.abs(exponent) > MOST_PLACES) {
      return Double.NaN;
    }
    Power scale = POWERS_OF_TEN[exponent + MOST_PLACES];
    double rough = (double) digits;
    double product = rough * scale.nearest();
    double lost =
        Math.fma(rough, scale.nearest(), -product)
            + (rough * scale.rest() + (double) (digits - (long) rough) * scale.nearest());
    double nearest = product + lost;
    double error = product - nearest + lost;
    boolean settled = nearest + 1.0001 * error == nearest;
    return settled && (!mustKeep || Math.abs(error) < 0.499_999 * scale.nearest())
        ? nearest
        : Double.NaN;
  }

  /** For a double, without garbage. False only means that {@link #changes} must be asked. */
  static boolean surelyKeeps(char[] text, int from, int to) {
    return to - from <= KEPT_DIGITS || isWithinHalfADigit(text, from, to);
  }

  private static boolean isWithinHalfADigit(char[] text, int from, int to) {
    int first = text[from] == '-' ? from + 1 : from;
    int point = -1;
    long digits = 0;
    int end = first;
    for (; end < to && text[end] != 'e' && text[end] != 'E'; end++) {
      char digit = (char) (text[end] - '0');
      if (digit <= 9 && digits < ROOM_FOR_A_DIGIT) {
        digits = digits * 10 + digit;
      } else if (text[end] == '.' && point < 0) {
        point = end;
      } else {
        return false;
      }
    }
    long places =
        (point < 0 ? 0L : end - point - 1)
            - (end == to ? 0 : PlainValues.shortExponent(text, end + 1, to));
    if (Math.abs(places) > MOST_PLACES) {
      return false;
    }
    double nearest = NumberInput.parseDouble(text, first, to - first, true);
    Power scale = POWERS_OF_TEN[(int) places + MOST_PLACES];
    long scaled = (long) (nearest * scale.nearest());
    // The fused operation gives what the product lost, both to rounding and to the cast.
    double lost = Math.fma(nearest, scale.nearest(), (double) -scaled) + nearest * scale.rest();
    return Math.abs((scaled - digits) + lost) < 0.499;
  }
}
