package dev.firth.rows;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/** Prints timestamps as {@code ISO_DATE_TIME} does, without its garbage. For one thread. */
final class TimestampText {
  private static final int SECOND_MICROS = 1_000_000;
  private static final long DAY_MICROS = 86_400L * SECOND_MICROS;

  /** Starts with the last that was printed. */
  final byte[] ascii = new byte[32];

  private long day = Long.MIN_VALUE;
  private int dateLength;

  /** Returns the text's length. */
  int print(long micros, boolean zoned) {
    if (Math.floorDiv(micros, DAY_MICROS) != day) {
      day = Math.floorDiv(micros, DAY_MICROS);
      byte[] date = LocalDate.ofEpochDay(day).toString().getBytes(StandardCharsets.US_ASCII);
      dateLength = date.length;
      System.arraycopy(date, 0, ascii, 0, dateLength);
    }
    int second = (int) (Math.floorMod(micros, DAY_MICROS) / SECOND_MICROS);
    int end = put(dateLength, 'T', second / 3600, 2);
    end = put(end, ':', second / 60 % 60, 2);
    end = put(end, ':', second % 60, 2);
    int fraction = Math.floorMod(micros, SECOND_MICROS);
    if (fraction > 0) {
      end = put(end, '.', fraction, 6);
      while (ascii[end - 1] == '0') {
        end--;
      }
    }
    return zoned ? put(end, 'Z', 0, 0) : end;
  }

  private int put(int at, char mark, int number, int digits) {
    ascii[at] = (byte) mark;
    for (int i = digits, rest = number; i > 0; i--, rest /= 10) {
      ascii[at + i] = (byte) ('0' + rest % 10);
    }
    return at + 1 + digits;
  }
}
