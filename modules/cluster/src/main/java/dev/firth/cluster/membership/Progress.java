package dev.firth.cluster.membership;

import static java.util.Objects.requireNonNullElse;

import dev.firth.cluster.Usage;
import org.jspecify.annotations.Nullable;

/**
 * What a heartbeat says of its node.
 *
 * @param position the end of the log's durable prefix; once retired, the slot of the seal
 * @param replayStart the first segment whose rows or write IDs are not yet safe elsewhere
 * @param holdings the key of the object that lists the node's buckets and their write IDs
 * @param load the work that the node's buckets bring, in bytes a second or their equivalent
 * @param usage tells how much load the node could carry
 */
public record Progress(
    long position,
    long replayStart,
    @Nullable String holdings,
    long load,
    Usage usage,
    boolean draining) {
  public static final Progress START = new Progress(0, 0, null, 0, Usage.NONE, false);

  /** A record of format 1 may have no usage. */
  public Progress {
    usage = requireNonNullElse(usage, Usage.NONE);
  }

  /** What is left to say of an incarnation whose log ends at this slot, and is no longer needed. */
  public static Progress retired(long end) {
    return new Progress(end, end, null, 0, Usage.NONE, false);
  }
}
