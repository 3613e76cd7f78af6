package dev.firth.bench.check;

/** The ways in which a promise can break. */
public enum Breach {
  LATE("P1"),
  LOST("P2"),
  /** A file could not be downloaded, so its rows may be whole or not. It fails the run too. */
  UNVERIFIED("P2"),
  DOUBLED("P2"),
  ALTERED("P2"),
  UNEXPECTED("P2"),
  WRONG_OFFSET("P3"),
  REORDERED("P3"),
  SPLIT_IMPORT("P4"),
  FAILED_IMPORT("P4"),
  PARTIAL_VERSION("P5"),
  NOT_A_CUT("P5"),
  BACKWARD_VERSION("P5"),
  UNREADABLE_VERSION("P5"),
  TWO_OWNERS("P6"),
  REFUSED("P6"),
  /** The table was not spread as its workload asks, so the run did not test what it is meant to. */
  TOO_FEW_OWNERS("min_owners");

  private final String promise;

  Breach(String promise) {
    this.promise = promise;
  }

  public String promise() {
    return promise;
  }
}
