package dev.firth.kafka.fetch;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.kafka.metadata.TopicErrors;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import org.apache.kafka.common.protocol.Errors;

/** Kafka's error codes for the failures of a {@link BucketReader}. */
final class ReadErrors {
  /** Every client retries this one, and first looks up the partition's leader. */
  static final Errors RETRY = Errors.NOT_LEADER_OR_FOLLOWER;

  private ReadErrors() {}

  static Errors of(Throwable failure) {
    FirthException refusal = Refusals.of(failure);
    return switch (refusal.code()) {
      case OFFSET_NOT_KEPT, OFFSET_BEYOND_END -> Errors.OFFSET_OUT_OF_RANGE;
      case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
      default -> TopicErrors.of(refusal, RETRY);
    };
  }
}
