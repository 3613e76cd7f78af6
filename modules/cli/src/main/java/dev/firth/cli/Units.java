package dev.firth.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Amounts as people write them. */
final class Units {
  private Units() {}

  /** Reads {@code 90s}, {@code 15m}, {@code 12h} or {@code 30d}. */
  static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (!text.matches("[0-9]{1,6}[smhd]")) {
        throw new TypeConversionException(
            "'" + text + "' is not a time such as 90s, 15m, 12h or 30d");
      }
      return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
  }

  /** Reads {@code 512m} or {@code 4g}. */
  static final class Memory implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      String lower = text.toLowerCase(Locale.ROOT);
      if (!lower.matches("[0-9]{1,7}[mg]")) {
        throw new TypeConversionException("'" + text + "' is not a size such as 1536m or 4g");
      }
      return Long.parseLong(lower, 0, lower.length() - 1, 10) << (lower.endsWith("g") ? 30 : 20);
    }
  }

  /** Reads {@code 500kB/s} or {@code 20MB/s}, in which the last part is optional. */
  static long bytesPerSecond(String text) {
    Matcher rate = Pattern.compile("([0-9]{1,9}) ?([kKMG]?)B(/s)?").matcher(text);
    if (!rate.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a rate such as 500kB/s or 20MB/s");
    }
    return Long.parseLong(rate.group(1))
        * switch (rate.group(2)) {
          case "" -> 1;
          case "M" -> 1_000_000;
          case "G" -> 1_000_000_000;
          default -> 1_000;
        };
  }

  static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%.1f", (double) bytes / 1e6);
  }

  static String seconds(long ms) {
    return String.format(Locale.ROOT, "%.1f s", (double) ms / 1000);
  }
}
