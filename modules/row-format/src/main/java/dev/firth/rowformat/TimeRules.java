package dev.firth.rowformat;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How a table reads times.
 *
 * @param epochUnit what a number counts since 1970, if the table says so
 * @param truncates whether digits beyond microseconds are dropped, and not refused
 */
public record TimeRules(@Nullable TimeUnit epochUnit, boolean truncates) {
  public static final TimeRules STRICT = new TimeRules(null, false);
  public static final String UNIT_ADVICE =
      "A table with firth.time.epoch-unit=s, ms, us or ns takes numbers as times";
  public static final String NANOS_ADVICE =
      "A table with firth.time.nanos=truncate takes such times";

  /** The years 1 and 10000. A number outside them is most likely in another unit. */
  private static final long FIRST_MICROS = -62_135_596_800_000_000L;

  private static final long END_MICROS = 253_402_300_800_000_000L;

  /** Rescaling a number such as 1e-999999999 would take minutes. */
  private static final int MOST_SCALE = 1000;

  /** The microseconds of a count of {@link #epochUnit}. Throws {@link BadValue}. */
  public long micros(Field column, long count) {
    if (epochUnit == TimeUnit.NANOSECONDS && (truncates || count % 1000 == 0)) {
      return Math.floorDiv(count, 1000);
    }
    long micros = requireNonNull(epochUnit).toMicros(count);
    return epochUnit != TimeUnit.NANOSECONDS && micros >= FIRST_MICROS && micros < END_MICROS
        ? micros
        : micros(column, BigDecimal.valueOf(count));
  }

  /** As the other, for a count that may have a fraction. */
  public long micros(Field column, BigDecimal count) {
    TimeUnit unit = requireNonNull(epochUnit);
    if (Math.abs((long) count.scale()) > MOST_SCALE) {
      throw BadValue.doesNotFit(column, count);
    }
    BigDecimal exact = count.multiply(BigDecimal.valueOf(unit.toNanos(1), 3));
    BigDecimal micros = exact.setScale(0, RoundingMode.FLOOR);
    if (micros.compareTo(BigDecimal.valueOf(FIRST_MICROS)) < 0
        || micros.compareTo(BigDecimal.valueOf(END_MICROS)) >= 0) {
      throw new BadValue(column, spell(count, unit) + " since 1970 is not in the years 1 to 9999");
    } else if (!truncates && micros.compareTo(exact) != 0) {
      throw new BadValue(column, spell(count, unit) + " is finer than a microsecond")
          .advising(NANOS_ADVICE);
    }
    return micros.longValue();
  }

  private static String spell(BigDecimal count, TimeUnit unit) {
    return BadValue.shorten(count.toString()) + " " + unit.name().toLowerCase(Locale.ROOT);
  }
}
