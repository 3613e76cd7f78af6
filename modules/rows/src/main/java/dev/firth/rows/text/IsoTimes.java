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
  private static final int MICRO_PLACES = 6;

  private final char[] text;
  private final int end;
  private int at;

  IsoTimes(char[] text, int from, int length) {
    this.text = text;
    this.at = from;
    this.end = from + length;
  }

  IsoTimes(String text) {
    this(text.toCharArray(), 0, text.length());
  }

  int epochDay() {
    return (int) ended(date());
  }

  long microOfDay() {
    return ended(time());
  }

  /** Text without an offset is in UTC, and a date alone is its midnight. */
  long epochMicros() {
    long micros = date() * DAY_MICROS;
    if (take('T') || take(' ') || take('t')) {
      micros += time();
      micros -= offsetSeconds() * SECOND_MICROS;
    }
    return ended(micros);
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
    int places = 0;
    do {
      int digit = digits(1);
      if (places++ < MICRO_PLACES) {
        micros = micros * 10 + digit;
      } else if (digit != 0) {
        throw new DateTimeException("it is finer than a microsecond");
      }
    } while (atDigit());
    for (; places < MICRO_PLACES; places++) {
      micros *= 10;
    }
    return micros;
  }

  private int offsetSeconds() {
    if (at == end || take('Z') || take('z')) {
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
      value = value * 10 + text[at++] - '0';
    }
    return value;
  }

  private boolean atDigit() {
    return at < end && text[at] >= '0' && text[at] <= '9';
  }

  private boolean take(char expected) {
    boolean found = at < end && text[at] == expected;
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
    if (at < end) {
      throw malformed();
    }
    return value;
  }

  private static DateTimeException malformed() {
    return new DateTimeException("it is not in ISO 8601 form");
  }
}
