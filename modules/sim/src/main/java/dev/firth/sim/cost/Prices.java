package dev.firth.sim.cost;

/**
 * What a warm node pays for its work, in microseconds of a core of speed 1. They come from profiles
 * of real nodes; journal/decisions/simulation-with-costs.md says which.
 */
final class Prices {
  /** Any task, with its part of waking the thread. */
  static final double TASK = 10;

  /** The system call that reads a connection, however many writes it finds. */
  static final double READ = 8;

  /** Parsing and checking a write, and each of its bytes. */
  static final double CHECK = 6;

  static final double CHECK_BYTE = 0.0002;

  /** Routing a write and logging it, on the protocol loop, and copying each byte. */
  static final double ADMIT = 10;

  static final double ADMIT_BYTE = 0.0003;

  /** Routing an ask and queueing it, or answering a ping. This one is a guess. */
  static final double ASK = 4;

  /** The system call that sends a connection's answers. */
  static final double ANSWER = 15;

  /** Accepting or opening a connection, with its first request. */
  static final double CONNECT = 250;

  /** Writing a Parquet file, and each byte of it. */
  static final double FILE = 1_000;

  static final double FILE_BYTE = 0.0017;

  /** Compaction decodes and sorts before it encodes. */
  static final double MERGE_BYTE = 0.006;

  /** A step of a commit or a takeover that runs off the loop. */
  static final double COMPUTE = 1_000;

  /** Signing and sending a request to the store, and reading its answer. */
  static final double REQUEST = 250;

  /** Parsing or printing a byte of a record, a manifest or a call. */
  static final double METADATA_BYTE = 0.015;

  /** A call to a peer, at each end. */
  static final double CALL = 60;

  /** A byte through a socket, with its checksum. */
  static final double RECEIVE_BYTE = 0.0005;

  static final double SEND_BYTE = 0.0007;

  /** What the kernel spends on a byte that crosses a network, and not the loopback interface. */
  static final double NETWORK_RECEIVE_BYTE = 0.005;

  static final double NETWORK_SEND_BYTE = 0.0024;

  /** The same for a message: its last packet, and the acknowledgement of that. */
  static final double NETWORK_MESSAGE = 45;

  /** All that the JIT compiler does in a process's life. */
  static final double COMPILING = 40_000_000;

  /** How many times dearer work is in a process that has compiled nothing. */
  static final double COLD_FACTOR = 3;

  private Prices() {}
}
