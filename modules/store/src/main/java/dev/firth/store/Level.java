package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's feature level, as far as this process knows. It lets two releases run together.
 *
 * <ol>
 *   <li>A release runs at any level from the lowest to its own highest. It writes, and calls its
 *       peers, at the cluster's.
 *   <li>The level is the roster's format. A node joins only by a swap of a roster that it can read,
 *       and states its highest level there.
 *   <li>The level rises only by a swap of a roster whose members can all follow.
 *   <li>Nobody acts on a level before its mark is raised, since the roster can be lost.
 *   <li>A record that uses a {@link Feature} has that feature's level as its format. That stops a
 *       node of the earlier release which wakes late.
 *   <li>A node that reads a record of a higher level goes up to it. It would otherwise write the
 *       record back as one of the lower level.
 * </ol>
 */
public final class Level {
  /** A store below this level is upgraded while no node runs. */
  public static final int LOWEST = 6;

  /** The key of the one record that has a level before the mark does. */
  public static final String ROSTER = "roster";

  /** The name of the level's {@linkplain Marks mark}. */
  public static final String MARK = "level";

  /** Something on the store is of a later release. That is no damage. */
  public static final class TooHigh extends FirthException {
    private static final long serialVersionUID = 1L;

    private TooHigh(long level, int highest) {
      super(
          ErrorCode.UNAVAILABLE,
          ("The cluster has been upgraded to level %d, and this release of Firth goes only up to"
                  + " level %d. Run a later release.")
              .formatted(level, highest));
    }
  }

  private final Marks marks;
  private final int highest;
  private int current;

  Level(Marks marks, int highest) {
    this.marks = marks;
    this.highest = highest;
  }

  /** The highest level that this code can run at. */
  public static int ofThisRelease() {
    return 8;
  }

  /** Once true, it stays so. */
  public boolean allows(Feature feature) {
    return current >= feature.level();
  }

  /** It is 0 until a mark has been read, and on a store that has none. */
  public int current() {
    return current;
  }

  /** The highest level that this process can run at. */
  public int highest() {
    return highest;
  }

  /** Goes up to the mark, or fails with {@link TooHigh}. */
  public CompletableFuture<Void> readMark() {
    return marks.read(MARK).thenAccept(mark -> goUpTo(mark.counter()));
  }

  /** Goes up to a level that a roster has, once the mark has reached that. */
  public CompletableFuture<Void> raise(int level) {
    return level <= current
        ? Futures.done()
        : marks.read(MARK).thenCompose(mark -> marks.raise(mark, level)).thenAccept(this::goUpTo);
  }

  /**
   * Goes up to a record's format, or throws {@link TooHigh}. {@link Storage} does this for all that
   * it reads, so call it only for a record that has come from a peer.
   */
  public void met(int format) {
    if (format > LOWEST) {
      goUpTo(format);
    }
  }

  void read(String key, int format) {
    if (key.equals(ROSTER)) {
      requireKnown(format);
    } else {
      met(format);
    }
  }

  private void goUpTo(long level) {
    requireKnown(level);
    current = Math.max(current, (int) level);
  }

  private void requireKnown(long level) {
    if (level > highest) {
      throw new TooHigh(level, highest);
    }
  }
}
