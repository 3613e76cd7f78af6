package dev.firth.rows.text;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;

/**
 * Reads ISO 8601 dates and times, several times faster than java.time's parsers. Each method throws
 * {@link DateTimeException} for other text.
 */
final class IsoTimes {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long DAY_MICROS = 86_400 * SECOND_MICROS;

  private final String text;
  private int at;

  private IsoTimes(String text) {
    this.text = text;
  }

  static int epochDay(String text) {
    IsoTimes parser = new IsoTimes(text);
    return (int) parser.ended(parser.date());
  }

  static long microOfDay(String text) {
    IsoTimes parser = new IsoTimes(text);
    return parser.ended(parser.time());
  }

  /** Text without an offset is in UTC, and a date alone is its midnight. */
  static long epochMicros(String text) {
    IsoTimes parser = new IsoTimes(text);
    long micros = parser.date() * DAY_MICROS;
    if (parser.take('T') || parser.take(' ') || parser.take('t')) {
      micros += parser.time();
      micros -= parser.offsetSeconds() * SECOND_MICROS;
    }
    return parser.ended(micros);
  }

  private long date() {
    int year = digits(4);
    int month = after('-').digits(2);
    return LocalDate.of(year, month, after('-').digits(2)).toEpochDay();
  }

  private long time() {
    int hour = digits(2);
    int minute = after(':').digits(2);
    boolean hasSeconds = take(':');
    int second = hasSeconds ? digits(2) : 0;
    long micros = LocalTime.of(hour, minute, second).toSecondOfDay() * SECOND_MICROS;
    return hasSeconds && take('.') ? micros + fraction() : micros;
  }

  private long fraction() {
    long micros = 0;
    long unit = SECOND_MICROS;
    do {
      unit /= 10;
      int digit = digits(1);
      if (unit == 0 && digit != 0) {
        throw new DateTimeException("it is finer than a microsecond");
      }
      micros += digit * unit;
    } while (atDigit());
    return micros;
  }

  private int offsetSeconds() {
    if (at == text.length() || take('Z') || take('z')) {
      return 0;
    }
    int sign = take('-') ? -1 : 1;
    int hours = (sign < 0 ? this : after('+')).digits(2);
    int minutes = take(':') || atDigit() ? digits(2) : 0;
    return ZoneOffset.ofHoursMinutes(sign * hours, sign * minutes).getTotalSeconds();
  }

  private int digits(int count) {
    int value = 0;
    for (int i = 0; i < count; i++) {
      if (!atDigit()) {
        throw malformed();
      }
      value = value * 10 + text.charAt(at++) - '0';
    }
    return value;
  }

  private boolean atDigit() {
    return at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
  }

  private boolean take(char expected) {
    boolean found = at < text.length() && text.charAt(at) == expected;
    at += found ? 1 : 0;
    return found;
  }

  private IsoTimes after(char expected) {
    if (!take(expected)) {
      throw malformed();
    }
    return this;
  }

  private long ended(long value) {
    if (at < text.length()) {
      throw malformed();
    }
    return value;
  }

  private static DateTimeException malformed() {
    return new DateTimeException("it is not in ISO 8601 form");
  }
}
