package dev.firth.cluster;

/** The format version that the cluster's JSON records carry. */
public final class Records {
  public static final int FORMAT = 1;

  private Records() {}

  /** Refuses a record that this release might misread. */
  public static void checkFormat(int format) {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "it has format %d, and this release reads only %d".formatted(format, FORMAT));
    }
  }
}
