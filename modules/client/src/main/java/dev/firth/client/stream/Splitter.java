package dev.firth.client.stream;

import java.nio.ByteBuffer;

/** What a session needs to carry a write across a doubling of its table's buckets. */
public interface Splitter {
  /** How many buckets the table is known to have, or 0 if no doubling is known of. */
  int doubledTo();

  /** Has the table looked up again in the background. False if it is known to be gone. */
  boolean doubt();

  /**
   * Adds the rows to the write, as they fall among so many buckets. Throws if they are malformed.
   */
  void split(int rowCount, ByteBuffer rows, int buckets, Write into);

  /**
   * Adds all the write's rows to an empty one, as they fall among so many buckets, unless their
   * order is not known.
   */
  void splitAll(int buckets, Write into);
}
