package dev.firth.store;

import java.util.List;

/** One failed attempt at a store request. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean retry;
  private final boolean throttled;
  private final transient List<String> keysLeft;

  public StoreException(String message, boolean retry) {
    this(message, retry, false, List.of());
  }

  private StoreException(String message, boolean retry, boolean throttled, List<String> keysLeft) {
    super(message);
    this.retry = retry;
    this.throttled = throttled;
    this.keysLeft = keysLeft;
  }

  /** The store has asked for fewer requests. */
  public static StoreException slowDown(String message) {
    return new StoreException(message, true, true, List.of());
  }

  /** This failure, as that of a delete which has removed all its keys but these. */
  public StoreException leaving(List<String> keys) {
    return new StoreException(String.valueOf(getMessage()), retry, throttled, List.copyOf(keys));
  }

  /** Whether another attempt may succeed. */
  public boolean retry() {
    return retry;
  }

  public boolean throttled() {
    return throttled;
  }

  /** The keys that a delete failed for, if it succeeded for the others. Otherwise it is empty. */
  public List<String> keysLeft() {
    return keysLeft;
  }
}
