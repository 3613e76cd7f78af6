package dev.firth.kafka.metadata;

import dev.firth.server.net.Refusals;
import org.apache.kafka.common.protocol.Errors;

/** Kafka's error codes for failures to find or read a table. */
public final class TopicErrors {
  private TopicErrors() {}

  /** {@code passing} is the retriable code that clients expect in this kind of answer. */
  public static Errors of(Throwable failure, Errors passing) {
    return switch (Refusals.of(failure).code()) {
      case FORBIDDEN -> Errors.TOPIC_AUTHORIZATION_FAILED;
      // INVALID is a name without a namespace, or a table that takes no streams.
      case NOT_FOUND, INVALID -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      // That includes a token which has just expired, since its client may be about to renew it.
      default -> passing;
    };
  }
}
