/**
 * The time of day that all nodes share, by which owners cut their flushes.
 *
 * <p>A node starts from the store's time, which it reads by writing an object and listing it, and
 * takes the cluster's from its first quick probe. From then on it moves up to any later time that a
 * probe brings, so nodes agree to within the quickest message.
 *
 * <p>A hypervisor can stop all of a machine's clocks. So before a node puts a log segment, it asks
 * a peer for the time, and corrects the segment's dates: see {@code ClockCheck}.
 *
 * <p>One node reads the store's clock every 16 s. If eight readings in a row contradict the
 * cluster's (64, if the store's machines have lately disagreed), it announces a correction 4 s
 * ahead, which all nodes make at one moment. Heartbeats carry that across a network partition. The
 * clock loses up to 30 s by running a tenth slower, and otherwise steps.
 */
package dev.firth.cluster.time;
