package dev.firth.tables.catalog;

import dev.firth.tables.commit.Lifecycle;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.function.BooleanSupplier;

/**
 * The client of a call that changes something. It is asked about after the read that the change is
 * conditional on. If it was still waiting then, the change cannot undo any that it sends later.
 */
record Sender(Lifecycle lifecycle, BooleanSupplier abandoned, long receivedMs) {
  boolean mayHaveGivenUp() {
    return lifecycle.mayBeGivenUp(abandoned, receivedMs);
  }

  void requireWaiting() {
    if (mayHaveGivenUp()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The call was held up. Send it again");
    }
  }
}
