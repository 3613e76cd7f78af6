package dev.firth.server.stream;

/** Who is at the other end of a stream connection, as told by the protocol that it asked for. */
public enum Sender {
  CLIENT,
  /** Another node, whose requests must not be forwarded again. */
  PEER
}
