package dev.firth.tables;

import dev.firth.store.Feature;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a node knows of itself and of the other nodes. Used on the loop. */
public interface Membership {
  /** This node's present incarnation. */
  Peer self();

  /** The nodes that seem well. It is only advice, and may lack this one. */
  List<Peer> members();

  /** Whether work that can wait would now take nothing from writes. */
  default boolean hasRoomForUpkeep() {
    return true;
  }

  /** Whether this node owns no bucket. */
  default boolean isSpare() {
    return false;
  }

  /** Whether this incarnation goes on and its heartbeats land. If not, it may have heirs. */
  boolean reachesStore();

  /** For how long this process has run since it was last paused. */
  default long awakeMs() {
    return Long.MAX_VALUE;
  }

  /** Whether it falls to this node to look after something. Two nodes may briefly both think so. */
  boolean tends(String name);

  /** The node that {@link #tends} something, if this one knows of any. */
  default Optional<Peer> tender(String name) {
    return Optional.empty();
  }

  /** The ID of this node's present incarnation, for naming the files that it writes. */
  default String incarnation() {
    return self().id();
  }

  /** Whether an incarnation's record, read after this call, is frozen. That never reverts. */
  CompletableFuture<Boolean> frozen(String incarnation);

  /** What this node believes of an incarnation now. It is only advice, and costs no request. */
  default Condition condition(String incarnation) {
    return Condition.WELL;
  }

  /** Whether an incarnation is known to run a release with a feature, whatever the level is. */
  default boolean understands(String incarnation, Feature feature) {
    return false;
  }

  /** The same for every member that seems to be alive. */
  default boolean allUnderstand(Feature feature) {
    return false;
  }

  /** Whether an incarnation has just answered any request of this node's. */
  default boolean answers(String incarnation) {
    return false;
  }

  /** Notes that an incarnation has answered a request. */
  default void heard(String incarnation) {}

  /**
   * Whether an incarnation answers nothing at all, as opposed to being late with one answer. Ask it
   * several times a second while waiting.
   *
   * @param dueMs when an idle node would have answered, which has passed
   */
  default boolean silent(String incarnation, long dueMs) {
    return true;
  }

  /** The nodes that take over from an incarnation, as far as this one knows. */
  default List<Peer> heirs(String incarnation) {
    return List.of();
  }

  /** Has an incarnation looked into whose link has failed or is silent. See {@link #condition}. */
  default void doubt(String incarnation) {}

  /** How another node seems from this one. */
  enum Condition {
    WELL,
    /** It does not answer this node, but has not been seen to stop working on the store. */
    OUT_OF_REACH,
    /** It is gone, frozen or silent on the store, or is not on the roster as this node knows it. */
    UNWELL
  }
}
