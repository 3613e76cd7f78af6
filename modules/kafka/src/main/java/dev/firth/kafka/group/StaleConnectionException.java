package dev.firth.kafka.group;

import org.apache.kafka.common.errors.NotCoordinatorException;

/** A member has committed over a newer connection than this request's. That one is then closed. */
final class StaleConnectionException extends NotCoordinatorException {
  private static final long serialVersionUID = 1L;

  StaleConnectionException() {
    super("The member has a newer connection");
  }
}
