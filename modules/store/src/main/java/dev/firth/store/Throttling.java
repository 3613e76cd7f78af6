package dev.firth.store;

/** How hard the store has throttled a node since it was last calm. */
public enum Throttling {
  NONE,
  /** It has no room for a burst, but further tries still get a commit through in time. */
  LIGHT,
  /** It takes far less than it is sent, so the node must need less. */
  HEAVY
}
