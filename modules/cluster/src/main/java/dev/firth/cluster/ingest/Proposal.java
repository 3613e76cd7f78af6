package dev.firth.cluster.ingest;

import dev.firth.wire.Basis;
import java.util.List;

/**
 * The writes that a coordinator would put in a bundle, without their rows, as one owner sees them.
 *
 * @param lastPart the table's last bundle of which this owner was sent a part, or 0
 * @param buckets the N under which the writes were split
 * @param granted the coordinator has asked this owner for room, and has had its turn
 * @param cost of logging all of them here
 * @param patienceMs within this time the rows follow, if they do
 */
public record Proposal(
    long lastPart, int buckets, boolean granted, long cost, long patienceMs, List<Write> writes) {
  public static final int HOME_ELSEWHERE = -1;

  /**
   * One write.
   *
   * @param buckets this owner's that have rows of it, or are its ID's home
   */
  public record Write(String id, Basis basis, List<Integer> buckets, int home) {}
}
