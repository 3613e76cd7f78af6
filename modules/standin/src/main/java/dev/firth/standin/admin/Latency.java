package dev.firth.standin.admin;

import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The range, in milliseconds, from which each request's delay is drawn uniformly. */
public record Latency(int minMs, int maxMs) {
  public static final Latency NONE = new Latency(0, 0);

  public Latency {
    if (minMs < 0 || maxMs < minMs) {
      throw new IllegalArgumentException(minMs + "-" + maxMs + " is not a range of latencies");
    }
  }

  /** Reads {@code 50-200} or {@code 0}. */
  public static Latency parse(String text) {
    Matcher range = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?").matcher(text);
    if (!range.matches()) {
      throw new IllegalArgumentException(
          "A latency is milliseconds, such as 0 or 50-200, not '" + text + "'");
    }
    int minMs = Integer.parseInt(range.group(1));
    return new Latency(minMs, range.group(2) == null ? minMs : Integer.parseInt(range.group(2)));
  }

  long drawMs() {
    return ThreadLocalRandom.current().nextLong(minMs, maxMs + 1L);
  }
}
