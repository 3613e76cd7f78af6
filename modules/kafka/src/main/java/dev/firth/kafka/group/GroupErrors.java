package dev.firth.kafka.group;

import dev.firth.runtime.Futures;
import dev.firth.wire.FirthException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka's error codes for the ways in which a group's request can fail. */
final class GroupErrors {
  private static final Logger LOG = LoggerFactory.getLogger(GroupErrors.class);

  private GroupErrors() {}

  /** Runs one part of a request, which may be refused by itself. */
  static short codeOf(Runnable part) {
    try {
      part.run();
      return Errors.NONE.code();
    } catch (ApiException e) {
      return Errors.forException(e).code();
    }
  }

  /** Any failure but a refusal leaves the outcome unknown, so the client is told to try again. */
  static ApiException of(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof ApiException refusal) {
      return refusal;
    }
    if (!(cause instanceof FirthException)) {
      LOG.error("A request of a consumer group failed", cause);
    }
    return Errors.COORDINATOR_NOT_AVAILABLE.exception(cause.getMessage());
  }
}
