package dev.firth.cluster;

/** The format version that the cluster's JSON records carry. */
public final class Records {
  /**
   * Earlier formats are read as they are. Earlier releases refuse this one, and so act on no such
   * record.
   */
  public static final int FORMAT = 3;

  private Records() {}

  /** Refuses a record that this release might misread. */
  public static void checkFormat(int format) {
    if (format < 1 || format > FORMAT) {
      throw new IllegalArgumentException(
          "it has format %d, and this release reads only up to %d".formatted(format, FORMAT));
    }
  }
}
