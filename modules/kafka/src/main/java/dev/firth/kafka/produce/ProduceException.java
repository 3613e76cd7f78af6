package dev.firth.kafka.produce;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import org.apache.kafka.common.protocol.Errors;

/** An invalid request for which Kafka has a more exact code than INVALID_RECORD. */
final class ProduceException extends FirthException {
  private static final long serialVersionUID = 1L;

  private final Errors error;

  ProduceException(Errors error, String message) {
    super(ErrorCode.INVALID, message);
    this.error = error;
  }

  /** This code is final for every client. */
  static ProduceException noTransactions() {
    return new ProduceException(
        Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
        "Firth has no transactions. Unset transactional.id");
  }

  /** Kafka's code for any refusal of a batch. */
  static Errors codeOf(FirthException refusal) {
    if (refusal instanceof ProduceException exact) {
      return exact.error;
    }
    return switch (refusal.code()) {
      case UNAUTHENTICATED, FORBIDDEN -> Errors.TOPIC_AUTHORIZATION_FAILED;
      case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
      case OUT_OF_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
      // This code is final for the batch, leaves its outcome open, and stops no producer.
      case RENUMBERED -> Errors.UNKNOWN_SERVER_ERROR;
      case NOT_OWNER -> Errors.NOT_LEADER_OR_FOLLOWER;
      // Clients retry after REQUEST_TIMED_OUT, and take the outcome to be unknown.
      default -> refusal.code().retry() ? Errors.REQUEST_TIMED_OUT : Errors.INVALID_RECORD;
    };
  }
}
