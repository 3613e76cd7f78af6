package dev.firth.cluster.membership;

/**
 * Every constant for detecting failure. They follow from the store's latency, and from the 10 s in
 * which an acknowledged row must be visible: a row waits up to 3.6 s for its flush and a takeover
 * needs about 2 s, which leaves about 4 s to notice any trouble.
 */
public final class Timing {
  /** A slow trip to the store. Watchers probe this often, since they could act no sooner. */
  public static final long ROUND_MS = 200;

  /** Two trips, so that one heartbeat has landed before the next is due. */
  public static final long BEAT_MS = 2 * ROUND_MS;

  /** Long enough for one late heartbeat. From here on, heirs read ahead and others avoid it. */
  static final long LATE_MS = 700;

  /** Three missed heartbeats. With the last read and the freeze, this makes about 2 s. */
  public static final long SILENT_MS = 1_500;

  /** A node without buckets holds nothing up, so its heartbeats only have to be cheap. */
  static final long SPARE_BEAT_MS = 10 * BEAT_MS;

  /** How much longer a heartbeat may take where no other node would do better. */
  static final long EXCUSED_MS = SPARE_BEAT_MS;

  /** Longer than the silence that gets a node frozen, so that a probe condemns none sooner. */
  static final long PROBE_TIMEOUT_MS = 2_000;

  /** How long a node may be hindered while its heartbeats land. Asking others takes the rest. */
  static final long HINDERED_MS = 2_400;

  /** The span over which stalls are added up. To lose most of it to them is to stutter. */
  static final long STALL_WINDOW_MS = 4_000;

  /** The 10 s, less a takeover: the last moment at which another node could still keep them. */
  static final long NO_COMMIT_MS = 8_000;

  /** How long trouble is remembered, and the longest that a node stays out for it. */
  static final long MEMORY_MS = 30_000;

  /** How many nodes watch each one, and share its takeover. */
  public static final int HEIRS = 4;

  /** How many more stand by once an heir has been lost. */
  public static final int RESERVES = 2 * HEIRS;

  /** How many nodes are asked before one that is still writing is deposed. */
  static final int WITNESSES = 6;

  /** How often a witness must read a key: a store that mostly fails would let one through. */
  static final int TRIAL_READS = 4;

  /** What all nodes together ask of a key that all may want, whatever their number. */
  static final int SHARED_READS_PER_SECOND = 25;

  /** How long an heir leaves a table to another that has begun on it: two slow rescues. */
  public static final long TURN_MS = 3_500;

  private Timing() {}
}
