package dev.firth.cluster.ingest;

import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.wire.Answer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An owner's answer to a {@link Proposal}.
 *
 * @param token what the rows must come with, or 0 if the owner has reserved nothing and takes none
 * @param wallMs the bundle's time must be later than this
 * @param full the owner has no room, which the coordinator must first ask for
 * @param doubled the table has more buckets than the proposal says
 * @param moved the buckets that this node does not own
 * @param refusal why the table takes no writes here
 * @param findings one for each write, unless there is a refusal
 */
public record Promise(
    long token,
    long wallMs,
    boolean full,
    boolean doubled,
    List<Integer> moved,
    Answer.@Nullable Refusal refusal,
    List<Finding> findings) {

  /** Whether a write could be logged here if its ID proves new. */
  public enum State {
    READY,
    /** It was made for an earlier revision of the table. */
    OUTDATED,
    /** Its home knows the ID, so it will add no rows. The first try's digest is being read. */
    USED,
    /** The owner cannot tell yet, and should be asked again. */
    UNKNOWN
  }

  /** {@code seen} has those of the write's buckets that durably hold its ID. */
  public record Finding(State state, List<Seen> seen) {
    static final Finding UNKNOWN = new Finding(State.UNKNOWN, List.of());

    static final Finding USED = new Finding(State.USED, List.of());

    public boolean isJudged() {
      return state != State.UNKNOWN && state != State.USED;
    }

    /** Whether a write under the ID will add no rows. */
    public boolean isUsed() {
      return state == State.USED || !seen.isEmpty();
    }

    boolean mayBeLogged() {
      return isJudged() && !isUsed();
    }
  }

  /**
   * What one bucket, owned in this epoch, remembers of an ID.
   *
   * @param awaitsCommit its offset is forgotten, and may not be committed. A retry must then wait,
   *     as senders take a duplicate without an offset for one that readers see.
   */
  public record Seen(
      int bucket,
      long epoch,
      List<Digest> digests,
      Sighting.@Nullable Recent recent,
      boolean awaitsCommit) {}

  public static Promise refusing(Answer.Refusal refusal) {
    return new Promise(0, 0, false, false, List.of(), refusal, List.of());
  }

  /** From a node that owns none of a proposal's buckets. */
  public static Promise notOwning(Proposal proposal) {
    return new Promise(
        0,
        0,
        false,
        false,
        proposal.writes().stream().flatMap(w -> w.buckets().stream()).distinct().toList(),
        null,
        proposal.writes().stream().map(_ -> Finding.UNKNOWN).toList());
  }
}
