package dev.firth.wire;

/** What becomes of a {@link Share}. */
public sealed interface Answer {
  /**
   * The share is durable.
   *
   * @param offset that of its first row, or {@link #NO_OFFSET} for a duplicate of an old write
   * @param owner the HTTP URL of the node that owns the bucket
   */
  record Ack(int bucket, long epoch, long offset, int rows, boolean duplicate, String owner)
      implements Answer {
    public static final long NO_OFFSET = -1;
  }

  /** The share was not acknowledged. If the code allows a retry, it may still have been logged. */
  record Refusal(ErrorCode code, String message) implements Answer {}
}
