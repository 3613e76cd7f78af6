package dev.firth.server.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON that answers a write. With only an error, it answers any refused request.
 *
 * @param crowded true if others wait for room in one of its buckets, and otherwise absent
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Receipt(
    @Nullable String id,
    @Nullable List<Part> parts,
    @Nullable Problem error,
    @Nullable Boolean crowded) {
  /** A write's rows in one bucket. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Part(int bucket, long epoch, @Nullable Long offset, int rows, boolean duplicate) {}

  /** Why a request was refused. */
  public record Problem(String code, boolean retry, String message) {}

  public static Receipt refused(@Nullable String id, FirthException refusal) {
    return refused(id, refusal.code(), refusal.getMessage());
  }

  public static Receipt of(String id, Answer answer) {
    return switch (answer) {
      case Answer.Ack ack ->
          new Receipt(
              id,
              ack.byBucket().stream().map(Receipt::partOf).toList(),
              null,
              ack.crowded() ? true : null);
      case Answer.Refusal refusal -> refused(id, refusal.code(), refusal.message());
      default -> throw new IllegalArgumentException("A write got " + answer);
    };
  }

  /** Acknowledges a write without rows. */
  public static Receipt empty(String id) {
    return new Receipt(id, List.of(), null, null);
  }

  /** Whether the table has not seen the ID, and would not take these rows as a new write. */
  public boolean isTurnedBack() {
    return isRefused(ErrorCode.STALE_REVISION);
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

  private static Receipt refused(@Nullable String id, ErrorCode code, String message) {
    return new Receipt(id, null, new Problem(code.text(), code.retry(), message), null);
  }

  private static Part partOf(Answer.Ack ack) {
    Long offset = ack.offset() == Answer.Ack.NO_OFFSET ? null : ack.offset();
    return new Part(ack.bucket(), ack.epoch(), offset, ack.rows(), ack.duplicate());
  }
}
