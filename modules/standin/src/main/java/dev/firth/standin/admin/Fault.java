package dev.firth.standin.admin;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Something that goes wrong with a share of requests.
 *
 * @param accessKey whose requests, or null for everyone's
 * @param keyPart text that the key or list prefix must contain, or null for any
 * @param delayMs for {@link Kind#LATE} and {@link Kind#SLOW}
 */
public record Fault(
    Kind kind,
    @Nullable String accessKey,
    @Nullable String keyPart,
    double fraction,
    long delayMs) {
  /** What goes wrong. */
  public enum Kind {
    /** 503, and no effect. */
    SLOW_DOWN,
    /** A conditional write gets 409, and nobody has won. */
    CONFLICT,
    /** The request takes effect, and the connection closes with no reply. */
    LOST_REPLY,
    /** A write's connection closes with no reply, and it takes effect after the delay. */
    LATE,
    /** The request takes longer by the delay. */
    SLOW,
    /** No effect and no reply, as in a network that drops packets. */
    CUT
  }

  public Fault {
    if (kind == null || !(fraction > 0 && fraction <= 1) || delayMs < 0) {
      throw new IllegalArgumentException(
          "A fault needs a kind, a fraction above 0 and at most 1, and no negative delay");
    }
  }

  /** A fault in every request. */
  public static Fault always(Kind kind, long delayMs) {
    return new Fault(kind, null, null, 1, delayMs);
  }

  boolean strikes(Visit visit) {
    return (accessKey == null || accessKey.equals(visit.accessKey()))
        && (keyPart == null || visit.key().contains(keyPart))
        && (kind != Kind.CONFLICT || (visit.write() && visit.conditional()))
        && (kind != Kind.LATE || visit.write())
        && ThreadLocalRandom.current().nextDouble() < fraction;
  }
}
