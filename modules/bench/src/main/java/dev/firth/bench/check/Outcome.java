package dev.firth.bench.check;

/**
 * What a client saw of one send: an acknowledged share, or a write that got no acknowledgement.
 * Times are microseconds on the run's clock.
 *
 * @param resend whether this repeats an earlier send of the write
 * @param userBytes the size of the whole write on its first share, and 0 on the others
 * @param offset that of the share's first row, or -1 if the answer had none
 * @param owner a hash of the acknowledging node's address
 */
public record Outcome(
    Result result,
    long write,
    boolean resend,
    long sent,
    long answered,
    int userBytes,
    int bucket,
    int rows,
    long offset,
    long epoch,
    int owner) {

  /** How a send ended. */
  public enum Result {
    ACKED,
    DUPLICATE,
    /** The client gave up. The write may or may not be in the table. */
    FAILED,
    /** The generator had no room for the write, and never sent it. */
    SHED
  }

  /** A write that was not acknowledged. */
  public static Outcome unacked(Result result, long write, boolean resend, long sent, long ended) {
    return new Outcome(result, write, resend, sent, ended, 0, 0, 0, -1, 0, 0);
  }
}
