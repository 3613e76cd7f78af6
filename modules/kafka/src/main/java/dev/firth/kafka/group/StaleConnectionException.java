package dev.firth.kafka.group;

import org.apache.kafka.common.errors.NotCoordinatorException;

/** A commit {@linkplain CommitOrder may be late}. Its connection is then closed. */
final class StaleConnectionException extends NotCoordinatorException {
  private static final long serialVersionUID = 1L;

  StaleConnectionException() {
    super("Send this commit again over a new connection");
  }
}
