package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Futures;

/** Refuses a commit of which no copy has been made, or ever will be. Its files may be deleted. */
final class SettledRefusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  SettledRefusal(Throwable reason) {
    super(Futures.cause(reason));
  }

  Throwable reason() {
    return requireNonNull(getCause());
  }
}
