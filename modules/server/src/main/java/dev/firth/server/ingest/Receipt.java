package dev.firth.server.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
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
  /** One acknowledged share. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Part(int bucket, long epoch, @Nullable Long offset, int rows, boolean duplicate) {}

  /** Why a request was refused. */
  public record Problem(String code, boolean retry, String message) {}

  public static Receipt refused(@Nullable String id, FirthException refusal) {
    return refused(id, refusal.code(), refusal.getMessage());
  }

  /** Acknowledges a write if all its shares are. A final refusal outranks one to be retried. */
  public static Receipt of(String id, List<Answer> answers) {
    List<Part> parts = new ArrayList<>(answers.size());
    Answer.Refusal worst = null;
    for (Answer answer : answers) {
      switch (answer) {
        // Shares that were joined to be compared have one answer between them.
        case Answer.Ack ack when ack.duplicate() && parts.contains(partOf(ack)) -> {}
        case Answer.Ack ack -> parts.add(partOf(ack));
        case Answer.Refusal refusal ->
            worst = worst == null || worst.code().retry() ? refusal : worst;
        default -> throw new IllegalArgumentException("A share got " + answer);
      }
    }
    if (worst == null) {
      boolean crowded =
          answers.stream().anyMatch(a -> a instanceof Answer.Ack ack && ack.crowded());
      return new Receipt(id, parts, null, crowded ? true : null);
    }
    List<Integer> added = parts.stream().filter(p -> !p.duplicate()).map(Part::bucket).toList();
    String caveat =
        worst.code().retry() || added.isEmpty()
            ? ""
            : ". Its rows for buckets " + added + " were written";
    return refused(id, worst.code(), worst.message() + caveat);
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
