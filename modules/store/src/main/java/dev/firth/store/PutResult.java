package dev.firth.store;

import dev.firth.runtime.Futures;

/** The three outcomes of a conditional put. */
public sealed interface PutResult {
  /** The bytes were stored. */
  record Won(String etag) implements PutResult {}

  /** The bytes were not stored, and never will be. */
  record Lost() implements PutResult {}

  /** The bytes may have been stored, or may yet be. Delete nothing on this outcome. */
  record Unknown(String reason, boolean throttled) implements PutResult {
    public Unknown(String reason) {
      this(reason, false);
    }

    /** The outcome of a put whose request failed so. */
    public static Unknown after(Throwable error) {
      Throwable cause = Futures.cause(error);
      return new Unknown(
          String.valueOf(cause.getMessage()), cause instanceof StoreException e && e.throttled());
    }

    /** For a caller that will try again. */
    public StoreException asFailure() {
      return throttled ? StoreException.slowDown(reason) : new StoreException(reason, true);
    }
  }
}
