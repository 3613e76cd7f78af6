package dev.firth.server.ingest;

import static java.util.Objects.requireNonNullElse;

import dev.firth.server.auth.Caller;
import dev.firth.wire.Frames;
import dev.firth.wire.Home;
import dev.firth.wire.Limits;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A write's ID, from its sender or else made up by this node.
 *
 * @param given whether the sender gave it, and so can send the write again under it
 */
public record WriteId(String text, boolean given) {
  private static final String RUN = UUID.randomUUID().toString().replace("-", "");
  private static final AtomicLong MADE = new AtomicLong();

  public static WriteId of(String given) {
    return new WriteId(given, true);
  }

  /** A new ID, which the caller's token may use. */
  public static WriteId madeFor(Caller caller) {
    String text = requireNonNullElse(caller.key(), "") + "/" + RUN + ":" + MADE.incrementAndGet();
    Frames.checkId(text + Home.suffix(Limits.BUCKETS));
    return new WriteId(text, false);
  }

  /** A made ID is put at home with its rows, so that the write involves no other bucket. */
  String forRowsIn(int bucket) {
    if (given || bucket == Write.SPREAD) {
      return text;
    }
    return new StringBuilder(text).insert(text.lastIndexOf(':'), Home.suffix(bucket)).toString();
  }
}
