package dev.firth.server.auth;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.TableName;

/**
 * What one write has been counted as against its sender's rates. A write may be converted and
 * handed in several times, but is counted once, and only its first step can be refused. For one
 * thread.
 */
public final class RateCharge {
  private final Caller caller;
  private final TableName table;
  private boolean admitted;
  private long countedBytes;

  public RateCharge(Caller caller, TableName table) {
    this.caller = caller;
    this.table = table;
  }

  /**
   * Counts the write as at least so large. The first call may throw {@link ErrorCode#OVERLOADED}.
   */
  public void raiseTo(long bytes) {
    if (!admitted) {
      caller.spend(table, bytes);
      admitted = true;
    } else if (bytes > countedBytes && caller.credential() instanceof Credential credential) {
      credential.policy().rates().add(credential.with(caller.key()), table, bytes - countedBytes);
    }
    countedBytes = Math.max(countedBytes, bytes);
  }
}
