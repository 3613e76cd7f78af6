package dev.firth.wire;

import java.util.List;

/** What becomes of a {@link Share} or an {@link Ask}, or the reply to a ping. */
public sealed interface Answer {
  /**
   * The share is durable.
   *
   * @param offset that of its first row, or {@link #NO_OFFSET} for a duplicate of an old write
   * @param owner the HTTP URL of the node that owns the bucket in that epoch, or {@link
   *     #FORMER_OWNER}
   * @param crowded others wait for room in the bucket, so the sender should ask before it sends
   *     more
   * @param goDirect the node that forwarded it is short of room, so the sender should connect to
   *     the owner
   * @param lingerMs how long the sender should gather requests for this connection before it sends
   *     them. The node that it is connected to is short of CPU, and pays for each packet.
   * @param parts for a {@linkplain Share#spread spread} share, one for each bucket that has rows of
   *     it. The rest then speaks of the bucket that it was sent to. Otherwise there are none.
   */
  record Ack(
      int bucket,
      long epoch,
      long offset,
      int rows,
      boolean duplicate,
      String owner,
      boolean crowded,
      boolean goDirect,
      int lingerMs,
      List<Ack> parts)
      implements Answer {
    public static final long NO_OFFSET = -1;

    /** Stands for an earlier owner, whose lost answer this is. It is no address. */
    public static final String FORMER_OWNER = "-";

    /** The owner in a part, if it is not known. */
    public static final String UNNAMED_OWNER = "";

    public Ack(
        int bucket,
        long epoch,
        long offset,
        int rows,
        boolean duplicate,
        String owner,
        boolean crowded,
        boolean goDirect,
        int lingerMs) {
      this(bucket, epoch, offset, rows, duplicate, owner, crowded, goDirect, lingerMs, List.of());
    }

    public Ack(int bucket, long epoch, long offset, int rows, boolean duplicate, String owner) {
      this(bucket, epoch, offset, rows, duplicate, owner, false, false, 0);
    }

    /** Whether it says anything about how to send the next shares. */
    public boolean hasAdvice() {
      return crowded || goDirect || lingerMs > 0;
    }

    /** One acknowledgement for each bucket that has rows of the write. */
    public List<Ack> byBucket() {
      return parts.isEmpty() ? List.of(this) : parts;
    }

    public Ack withParts(List<Ack> all) {
      return new Ack(
          bucket, epoch, offset, rows, duplicate, owner, crowded, goDirect, lingerMs, all);
    }

    public Ack withAdvice(boolean isCrowded, boolean direct, int newLingerMs) {
      return new Ack(
          bucket, epoch, offset, rows, duplicate, owner, isCrowded, direct, newLingerMs, parts);
    }
  }

  /**
   * The answer to an {@link Ask}: the sender may now send whole shares of up to this many bytes,
   * marked as granted. Zero means that its turn has not come, and that it should ask again.
   *
   * @param owner the HTTP URL of the node that owns the bucket
   */
  record Grant(long bytes, String owner) implements Answer {}

  /** The node is reading and can serve. One that cannot serve answers a ping with a refusal. */
  record Pong() implements Answer {}

  Answer PONG = new Pong();

  /** The share was not acknowledged. If the code allows a retry, it may still have been logged. */
  record Refusal(ErrorCode code, String message, int firstSchemaId) implements Answer {
    /** The {@code firstSchemaId} of any refusal but one of a used ID. That has its first try's. */
    public static final int NO_SCHEMA = -1;

    public Refusal(ErrorCode code, String message) {
      this(code, message, NO_SCHEMA);
    }
  }
}
