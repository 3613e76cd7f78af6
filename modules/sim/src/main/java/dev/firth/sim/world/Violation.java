package dev.firth.sim.world;

/** A broken promise or invariant. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1L;

  private final String rule;

  Violation(String rule, String message) {
    super(rule + ": " + message);
    this.rule = rule;
  }

  public String rule() {
    return rule;
  }
}
