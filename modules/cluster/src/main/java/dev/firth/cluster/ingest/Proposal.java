package dev.firth.cluster.ingest;

import dev.firth.wire.Basis;
import java.util.List;

/**
 * The writes that a coordinator would put in a bundle, without their rows, as one owner sees them.
 *
 * @param lastPart the table's last bundle of which this owner was sent a part, or 0
 * @param buckets the N under which the writes were split
 * @param grantedCost the room that this owner still keeps for it, or 0
 * @param patienceMs within this time the rows follow, if they do
 * @param thorough whether asking again is slow, so that owners wait for their lookups and make them
 *     in every bucket
 */
public record Proposal(
    long lastPart,
    int buckets,
    long grantedCost,
    long patienceMs,
    boolean thorough,
    List<Write> writes) {
  public static final int HOME_ELSEWHERE = -1;

  /**
   * One write.
   *
   * @param buckets this owner's that have rows of it, or are its ID's home
   * @param repeat whether it is known to be one, so that every bucket must say where its rows lie
   * @param lookAhead it waits behind another, and is named only so that the reads that it needs
   *     begin
   */
  public record Write(
      String id, Basis basis, List<Integer> buckets, int home, boolean repeat, boolean lookAhead) {}
}
