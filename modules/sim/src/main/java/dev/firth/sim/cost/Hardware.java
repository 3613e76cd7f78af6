package dev.firth.sim.cost;

/**
 * A node's machine.
 *
 * @param cores may be a fraction, for a node that shares a core
 * @param speed 1 for the machine on which {@link Prices} were measured
 * @param linkMbPerS each way
 * @param separate whether its bytes cross a network, which costs more CPU than loopback does
 * @param warm whether its process has already compiled its code
 */
public record Hardware(
    double cores, double speed, double linkMbPerS, boolean separate, boolean warm) {

  /** Two cores and a network. */
  public static Hardware small(double speed) {
    return new Hardware(2, speed, 300, true, true);
  }

  public Hardware withLink(double mbPerS) {
    return new Hardware(cores, speed, mbPerS, separate, warm);
  }

  /** The same machine after a restart. */
  public Hardware cold() {
    return new Hardware(cores, speed, linkMbPerS, separate, false);
  }
}
