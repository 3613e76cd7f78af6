package dev.firth.wire;

import java.util.Locale;

/** Why a request was refused, and whether sending it again can help. */
public enum ErrorCode {
  /** The request is malformed, or a row does not fit the table. */
  INVALID(400, false),
  UNAUTHENTICATED(401, false),
  FORBIDDEN(403, false),
  /** No such table, namespace or import. */
  NOT_FOUND(404, false),
  /** The request contradicts what is already stored. */
  CONFLICT(409, false),
  TOO_LARGE(413, false),
  UNSUPPORTED_MEDIA_TYPE(415, false),
  /** A write ID came back with different rows. */
  ID_REUSED(422, false),
  /** A Kafka producer's batch does not start where its last one ended. */
  OUT_OF_SEQUENCE(409, false),
  /** A Kafka producer's batch is of an earlier epoch than its last one. */
  PRODUCER_FENCED(409, false),
  /** A Kafka producer's batch has a record that may be stored already, under other numbers. */
  RENUMBERED(409, false),

  /** A read asked for an offset below the bucket's earliest. */
  OFFSET_NOT_KEPT(410, false),
  /** A read asked for an offset that the bucket has not reached. */
  OFFSET_BEYOND_END(416, false),
  /** The node, or this table's share of it, is full for now. */
  OVERLOADED(429, true),
  /** A bug or corrupt data. The outcome is unknown, so a retry must keep its ID. */
  INTERNAL(503, true),
  /** The store or the bucket's owner did not answer in time. The outcome is unknown. */
  UNAVAILABLE(503, true),
  /** The write that this one follows has not been accepted. Send that one again first. */
  OUT_OF_ORDER(503, true),
  /** The node does not own the bucket, and was asked not to forward. */
  NOT_OWNER(503, true),
  /** The table that the sender knew by this name is gone or has more buckets. Look it up again. */
  STALE_TABLE(503, true),
  /** The write was split before the buckets were doubled. Clients are told {@link #STALE_TABLE}. */
  STALE_BUCKETS(503, true),
  /** The rows were made for an earlier revision of the table, and their ID is new to the bucket. */
  STALE_REVISION(503, true);

  private final int httpStatus;
  private final boolean retry;

  ErrorCode(int httpStatus, boolean retry) {
    this.httpStatus = httpStatus;
    this.retry = retry;
  }

  /** The code with this {@link #text}. One from a later version counts as {@link #INTERNAL}. */
  public static ErrorCode parse(String text) {
    for (ErrorCode code : values()) {
      if (code.text().equals(text)) {
        return code;
      }
    }
    return INTERNAL;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** Whether the same request, under the same ID, may succeed later. */
  public boolean retry() {
    return retry;
  }

  /** Whether rows that are refused so may fit another definition of their table. */
  public boolean isMisfit() {
    return this == INVALID || this == TOO_LARGE;
  }

  /** The code as it appears in JSON. */
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
