package dev.firth.wire;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Where a share stands among its sender's pipelined shares to one bucket.
 *
 * <p>A write ID cannot name a place, since an old write may be repeated among new ones. So each
 * share has a random ticket, which it keeps through retries. An owner takes a share only once it
 * has taken the ticket before it, and so, step by step, all that the sender had not had answered.
 *
 * @param after the write ID of the sender's previous unanswered share, if any
 * @param afterTicket that share's ticket
 */
public record Place(long ticket, @Nullable String after, long afterTicket) {
  public static final long NO_TICKET = 0;

  /** The place of a share that follows none, and that none will follow. */
  public static final Place ALONE = first(NO_TICKET);

  /** The place of a share that waits for no other. */
  public static Place first(long ticket) {
    return new Place(ticket, null, NO_TICKET);
  }

  /** The half of the ticket that is logged, by which an owner knows the same sending again. */
  public int stub() {
    return (int) (ticket >>> Integer.SIZE);
  }

  public static long newTicket(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  /** A new ticket for rows that may have been logged under another. It has the same stub. */
  public static long newTicket(RandomGenerator random, long earlier) {
    return (earlier >>> Integer.SIZE << Integer.SIZE) | (newTicket(random) >>> Integer.SIZE) | 1;
  }
}
