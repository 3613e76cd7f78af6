package dev.firth.client.stream;

import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import org.jspecify.annotations.Nullable;

/** A client's end of one connection of the stream protocol. */
public interface Link {
  /** A request, and the tag that its answer will carry. */
  record Tagged(int tag, Request request) {}

  /** The link's user. Called on the transport's thread, and never after the link has closed. */
  interface Listener {
    /** Whether the client can do without this link; see {@link Frames#OPTIONAL_HEADER}. */
    boolean isOptional();

    void opened();

    /** The next request to send, now that there is room for one. */
    @Nullable Tagged next();

    /** The link had been full, and the node has taken more bytes. */
    void progressed();

    void answered(int tag, Answer answer);

    void failed(FirthException cause);
  }

  /** The {@link Frames#RUN_HEADER} with which it opened, or empty if there was none. */
  default String run() {
    return "";
  }

  /** Takes requests from the listener at the end of this turn. */
  void flushSoon();

  /** Sends a ping ahead of all requests. Its answer has {@link Frames#PING_TAG}. */
  void ping();

  /** Reads what has arrived, without waiting for the thread to get round to it. */
  void poll();

  void close();
}
