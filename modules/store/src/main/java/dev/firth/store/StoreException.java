package dev.firth.store;

/** One failed attempt at a store request. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean retry;

  public StoreException(String message, boolean retry) {
    super(message);
    this.retry = retry;
  }

  /** Whether another attempt may succeed. */
  public boolean retry() {
    return retry;
  }
}
