package dev.firth.rows.text;

import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;

/**
 * Reads ISO 8601 dates and times from a range of characters, many times faster than java.time's
 * parsers. Each method throws {@link DateTimeException} for other text.
 */
public final class IsoTimes {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
  private static final int MICRO_PLACES = 6;
  private static final int DATE_CHARS = "2027-01-05".length();
  private static final int MINUTE_CHARS = "12:00".length();
  private static final int SECOND_CHARS = "12:00:00".length();

  /** The epoch day on which each month of two centuries starts. */
  private static final int[] MONTH_STARTS = new int[200 * 12];

  private static final int FIRST_YEAR = 1900;

  static {
    for (int i = 0; i < MONTH_STARTS.length; i++) {
      MONTH_STARTS[i] = (int) LocalDate.of(FIRST_YEAR + i / 12, i % 12 + 1, 1).toEpochDay();
    }
  }

  private IsoTimes() {}

  static int epochDay(char[] text, int from, int to) {
    if (isSigned(text, from, to)) {
      return expandedDay(text, from, to);
    }
    require(to - from == DATE_CHARS && text[from + 4] == '-' && text[from + 7] == '-');
    int year = 100 * pair(text, from) + pair(text, from + 2);
    return epochDay(year, pair(text, from + 5), pair(text, from + 8));
  }

  public static int epochDay(int year, int month, int day) {
    int index = 12 * (year - FIRST_YEAR) + month - 1;
    boolean listed = month >= 1 && month <= 12 && index >= 0 && index < MONTH_STARTS.length - 1;
    return listed && day >= 1 && MONTH_STARTS[index] + day <= MONTH_STARTS[index + 1]
        ? MONTH_STARTS[index] + day - 1
        : (int) LocalDate.of(year, month, day).toEpochDay();
  }

  static long microOfDay(char[] text, int from, int to) {
    return microOfDay(text, from, to, false);
  }

  static long microOfDay(char[] text, int from, int to, boolean truncates) {
    return time(text, from, to, false, truncates);
  }

  /** Text without an offset is in UTC, and a date alone is its midnight. */
  static long epochMicros(char[] text, int from, int to) {
    return epochMicros(text, from, to, false);
  }

  static long epochMicros(char[] text, int from, int to, boolean truncates) {
    if (isSigned(text, from, to)) {
      return expandedMicros(text, from, to, truncates);
    }
    int at = Math.min(to, from + DATE_CHARS);
    return epochDay(text, from, at) * DAY_MICROS + afterDate(text, at, to, truncates);
  }

  /** A year outside 0 to 9999 is written in the expanded form, with its sign. */
  private static boolean isSigned(char[] text, int from, int to) {
    return from < to && (text[from] == '+' || text[from] == '-');
  }

  private static int expandedDay(char[] text, int from, int to) {
    try {
      return Math.toIntExact(LocalDate.parse(new String(text, from, to - from)).toEpochDay());
    } catch (DateTimeException | ArithmeticException _) {
      throw new Malformed();
    }
  }

  private static long expandedMicros(char[] text, int from, int to, boolean truncates) {
    int yearChars = new String(text, from, to - from).indexOf('-', 1);
    require(yearChars > 0);
    int at = Math.min(to, from + yearChars + "-01-05".length());
    BigInteger micros =
        BigInteger.valueOf(expandedDay(text, from, at))
            .multiply(BigInteger.valueOf(DAY_MICROS))
            .add(BigInteger.valueOf(afterDate(text, at, to, truncates)));
    require(micros.bitLength() < Long.SIZE);
    return micros.longValue();
  }

  private static long afterDate(char[] text, int at, int to, boolean truncates) {
    if (at == to) {
      return 0;
    }
    require(text[at] == 'T' || text[at] == ' ' || text[at] == 't');
    return time(text, at + 1, to, true, truncates);
  }

  private static long time(char[] text, int from, int to, boolean zoned, boolean truncates) {
    require(to - from >= MINUTE_CHARS && text[from + 2] == ':');
    boolean hasSeconds = to - from >= SECOND_CHARS && text[from + MINUTE_CHARS] == ':';
    int second = hasSeconds ? pair(text, from + 6) : 0;
    long micros = secondOfDay(pair(text, from), pair(text, from + 3), second) * SECOND_MICROS;
    int at = from + (hasSeconds ? SECOND_CHARS : MINUTE_CHARS);
    if (hasSeconds && at < to && text[at] == '.') {
      int first = ++at;
      int fraction = 0;
      for (int place = 0; place < MICRO_PLACES; place++) {
        fraction = 10 * fraction + (at < to && isDigit(text[at]) ? text[at++] - '0' : 0);
      }
      require(at > first);
      micros += fraction;
      at = afterFinerDigits(text, at, to, truncates);
    }
    require(zoned || at == to);
    return at == to ? micros : micros - offsetSeconds(text, at, to) * SECOND_MICROS;
  }

  private static int secondOfDay(int hour, int minute, int second) {
    return hour < 24 && minute < 60 && second < 60
        ? 3600 * hour + 60 * minute + second
        : LocalTime.of(hour, minute, second).toSecondOfDay();
  }

  private static int afterFinerDigits(char[] text, int from, int to, boolean truncates) {
    int at = from;
    for (; at < to && isDigit(text[at]); at++) {
      if (!truncates && text[at] != '0') {
        throw new DateTimeException("it is finer than a microsecond");
      }
    }
    return at;
  }

  /** Z, +01, +0100 or +01:00. */
  private static int offsetSeconds(char[] text, int from, int to) {
    int length = to - from;
    if (length == 1 && (text[from] == 'Z' || text[from] == 'z')) {
      return 0;
    }
    require(text[from] == '+' || text[from] == '-');
    require(length == 3 || length == 5 || (length == 6 && text[from + 3] == ':'));
    int sign = text[from] == '-' ? -1 : 1;
    int minutes = length == 3 ? 0 : pair(text, to - 2);
    return ZoneOffset.ofHoursMinutes(sign * pair(text, from + 1), sign * minutes).getTotalSeconds();
  }

  /** Two digits. */
  private static int pair(char[] text, int at) {
    require(isDigit(text[at]) && isDigit(text[at + 1]));
    return 10 * (text[at] - '0') + text[at + 1] - '0';
  }

  private static boolean isDigit(char c) {
    return (char) (c - '0') <= 9;
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new Malformed();
    }
  }

  /** A file may have another form in every row, so this has no stack trace to fill in. */
  private static final class Malformed extends DateTimeException {
    private static final long serialVersionUID = 1L;

    Malformed() {
      super("it is not in ISO 8601 form");
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
