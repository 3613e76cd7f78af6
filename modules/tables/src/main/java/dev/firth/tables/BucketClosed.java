package dev.firth.tables;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;

/** A bucket has no owner, and takes no rows for as long as its table has this many buckets. */
public final class BucketClosed extends FirthException {
  private static final long serialVersionUID = 1L;

  private final int buckets;
  private final long offset;

  public BucketClosed(TableRef table, int buckets, long offset) {
    super(ErrorCode.UNAVAILABLE, "The buckets of " + table + " are being doubled");
    this.buckets = buckets;
    this.offset = offset;
  }

  public int buckets() {
    return buckets;
  }

  /** Where the bucket ends. */
  public long offset() {
    return offset;
  }
}
