package dev.firth.server.stream;

import dev.firth.wire.Frames;

/** Who is at the other end of a stream connection, as told by the protocol that it asked for. */
public enum Sender {
  CLIENT,
  /** A client of {@link Frames#FIRST_PROTOCOL}. */
  FIRST_CLIENT,
  /** Another node, whose requests must not be forwarded again. */
  PEER
}
