package dev.firth.server.ingest;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.rows.BadRows;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON that answers a write. With only an error, it answers any refused request.
 *
 * @param crowded true if others wait for room in one of its buckets, and otherwise absent
 * @param badRows the rows that were rescued, or for which the write was refused
 * @param firstSchemaId as in {@link Answer.Refusal}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Receipt(
    @Nullable String id,
    @Nullable List<Part> parts,
    @Nullable Problem error,
    @Nullable Boolean crowded,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BadRows.Row> badRows,
    @JsonIgnore int firstSchemaId) {
  /** About what the entry of a bad row takes in memory. */
  public static final long BAD_ROW_BYTES = 400;

  /** A write's rows in one bucket. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Part(int bucket, long epoch, @Nullable Long offset, int rows, boolean duplicate) {}

  /** Why a request was refused. */
  public record Problem(String code, boolean retry, String message) {
    public FirthException toException() {
      return new FirthException(ErrorCode.parse(code), message);
    }
  }

  public static Receipt refused(@Nullable String id, FirthException refusal) {
    return of(id, new Answer.Refusal(refusal.code(), refusal.getMessage()))
        .listing(refusal instanceof BadRows bad ? bad.rows() : List.of());
  }

  public static Receipt of(@Nullable String id, Answer answer) {
    return switch (answer) {
      case Answer.Ack ack ->
          new Receipt(
              id,
              ack.byBucket().stream().map(Receipt::partOf).toList(),
              null,
              ack.crowded() ? true : null,
              List.of(),
              Answer.Refusal.NO_SCHEMA);
      case Answer.Refusal(ErrorCode code, String message, int firstSchemaId) ->
          new Receipt(
              id,
              null,
              new Problem(code.text(), code.retry(), message),
              null,
              List.of(),
              firstSchemaId);
      default -> throw new IllegalArgumentException("A write got " + answer);
    };
  }

  /** The answer to a write that, if it is acknowledged, has had these rows rescued. */
  public static Receipt of(String id, Answer answer, List<BadRows.Row> rescued) {
    return answer instanceof Answer.Ack && !rescued.isEmpty()
        ? of(id, answer).listing(rescued)
        : of(id, answer);
  }

  /** Acknowledges a write without rows. */
  public static Receipt empty(String id) {
    return new Receipt(id, List.of(), null, null, List.of(), Answer.Refusal.NO_SCHEMA);
  }

  public Receipt listing(List<BadRows.Row> rows) {
    return new Receipt(id, parts, error, crowded, rows, firstSchemaId);
  }

  /** Whether the table has not seen the ID, and would not take these rows as a new write. */
  @JsonIgnore
  public boolean isTurnedBack() {
    return isRefused(ErrorCode.STALE_REVISION);
  }

  /** Whether it acknowledges a write without rows. */
  @JsonIgnore
  public boolean isEmpty() {
    return parts != null && parts.isEmpty();
  }

  public boolean isRefused(ErrorCode code) {
    return error != null && error.code().equals(code.text());
  }

  public boolean asksForRetry() {
    return error != null && error.retry();
  }

  /** Whether the sender's next write should wait for a grant. */
  public boolean callsForAsking() {
    return crowded != null || isRefused(ErrorCode.OVERLOADED) || isRefused(ErrorCode.UNAVAILABLE);
  }

  public int httpStatus() {
    return error == null ? 200 : ErrorCode.parse(error.code()).httpStatus();
  }

  public Receipt withId(String other) {
    return new Receipt(other, parts, error, crowded, badRows, firstSchemaId);
  }

  private static Part partOf(Answer.Ack ack) {
    Long offset = ack.offset() == Answer.Ack.NO_OFFSET ? null : ack.offset();
    return new Part(ack.bucket(), ack.epoch(), offset, ack.rows(), ack.duplicate());
  }
}
