package dev.firth.wire;

/**
 * Ties the shares of one write together, so that all of them enter the same version or none does.
 *
 * @param token a random number that all of them carry, and no other split of the write does
 * @param count how many they are
 */
public record Siblings(long token, int count) {
  /** Those of a share that is a whole write, or whose sender does not say. */
  public static final Siblings NONE = new Siblings(0, 1);

  public boolean any() {
    return count > 1;
  }
}
