package dev.firth.wire;

import java.nio.ByteBuffer;

/** What a sender addresses to a bucket's owner. Each gets one {@link Answer}. */
public sealed interface Request permits Share, Ask {
  TableRef table();

  int bucket();

  /** The rows that it carries, from position to limit. Readers never move the position. */
  ByteBuffer rows();
}
