package dev.firth.server.net;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory for HTTP and Flight bodies. It is charged as bytes arrive, so a sender cannot hold
 * what it only announces. A quarter is kept for small bodies, which large ones cannot starve.
 */
public final class BodyBudget {
  private static final int SMALL_BYTES = 64 << 10;

  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public BodyBudget(long limit) {
    this.limit = limit;
  }

  public long used() {
    return used.get();
  }

  public Claim open() {
    return new Claim();
  }

  /** One body's part of the budget. For one thread at a time. */
  public final class Claim {
    private long held;

    /** Holds more, or throws {@link ErrorCode#OVERLOADED} and holds what it did. */
    public void grow(long bytes) {
      long ceiling = held + bytes <= SMALL_BYTES ? limit : limit - limit / 4;
      if (used.addAndGet(bytes) > ceiling) {
        used.addAndGet(-bytes);
        throw new FirthException(
            ErrorCode.OVERLOADED, "The node has no memory left for request bodies; try again");
      }
      held += bytes;
    }

    /** Counts memory that is already in use, so that others are refused sooner. */
    public void force(long bytes) {
      used.addAndGet(bytes);
      held += bytes;
    }

    /** As {@link #grow}, but to a total, which may also be less than it holds. */
    public void resize(long bytes) {
      if (bytes > held) {
        grow(bytes - held);
      } else if (bytes < held) {
        used.addAndGet(bytes - held);
        held = bytes;
      }
    }

    public void release() {
      used.addAndGet(-held);
      held = 0;
    }
  }
}
