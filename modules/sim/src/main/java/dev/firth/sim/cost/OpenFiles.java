package dev.firth.sim.cost;

/** A process's connections, against its limit on open files. */
public final class OpenFiles {
  /** The limit of every process in the runs that the simulation was checked against. */
  public static final int LIMIT = 20_000;

  private int open;
  private int most;

  /** Whether there was room for this many more. */
  public boolean open(int count) {
    if (open + count > LIMIT) {
      most = LIMIT;
      return false;
    }
    open += count;
    most = Math.max(most, open);
    return true;
  }

  public void close(int count) {
    open -= count;
  }

  public int now() {
    return open;
  }

  /** The most that it has had at once. */
  public int most() {
    return most;
  }
}
