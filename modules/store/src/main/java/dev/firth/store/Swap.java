package dev.firth.store;

import java.util.Optional;

/** How a conditional put ended, once its retries have been accounted for. */
public sealed interface Swap {
  /** Our bytes are, or were, the object. */
  record Won(Blob written) implements Swap {}

  /** Our bytes were never stored. */
  record Lost(Optional<Blob> current) implements Swap {}

  /**
   * Our bytes are not the object now, and can no longer become it. But an attempt whose reply went
   * missing may have won and been replaced since, so delete nothing.
   */
  record Unknown(Optional<Blob> current) implements Swap {}
}
