package dev.firth.kafka.group;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/** The limits on consumer groups. The manual lists them. */
final class GroupLimits {
  static final int MEMBERS = 1_000;

  /** The size of one group's record. */
  static final long GROUP_BYTES = 4 << 20;

  /** How many groups one node coordinates at a time, and the size of all their records. */
  static final int NODE_GROUPS = 2_000;

  static final long NODE_BYTES = 32 << 20;

  /** How many records are read at a time, which bounds the memory for that. */
  static final int LOADS_AT_ONCE = 32;

  /** The length of the text beside a committed offset, as in Kafka. */
  static final int METADATA_CHARS = 4_096;

  /** How many tables one member may subscribe to, or one request may name. */
  static final int TABLES = 1_000;

  /** How many assignors one member may offer. */
  static final int ASSIGNORS = 16;

  /** The length of a subscription by regular expression. */
  static final int PATTERN_CHARS = 1_000;

  /** Kafka's own bounds for {@code session.timeout.ms}. */
  static final int MIN_SESSION_MS = 6_000;

  static final int MAX_SESSION_MS = 1_800_000;

  /** A request that waits longer for the store is told to retry, before its client times out. */
  static final long ANSWER_MS = 4_000;

  private static final int GROUPS_IN_A_REQUEST = 10_000;

  private GroupLimits() {}

  static void requireFewGroups(int named) {
    if (named > GROUPS_IN_A_REQUEST) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A request can name " + GROUPS_IN_A_REQUEST + " groups");
    }
  }
}
