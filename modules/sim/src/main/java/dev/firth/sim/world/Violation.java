package dev.firth.sim.world;

/** A broken promise or invariant. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  Violation(String rule, String message) {
    super(rule + ": " + message);
  }
}
