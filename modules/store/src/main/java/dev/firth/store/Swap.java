package dev.firth.store;

import java.util.Optional;

/** How a conditional put ended, once its retries have been accounted for. */
public sealed interface Swap {
  /** The object as the put left it, or as it was read afterwards. */
  Optional<Blob> current();

  /** Our bytes are, or were, the object. */
  record Won(Blob written) implements Swap {
    @Override
    public Optional<Blob> current() {
      return Optional.of(written);
    }
  }

  /** Our bytes were never stored. */
  record Lost(Optional<Blob> current) implements Swap {}

  /**
   * Our bytes are not the object now, and can no longer become it. But an attempt whose reply went
   * missing may have won and been replaced since, so delete nothing.
   */
  record Unknown(Optional<Blob> current) implements Swap {}
}
