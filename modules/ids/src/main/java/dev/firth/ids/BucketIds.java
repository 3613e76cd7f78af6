package dev.firth.ids;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every write ID that one bucket has accepted. Used on the loop. */
public interface BucketIds {
  /** See {@link IdSnapshot#homed}. */
  boolean homed();

  /** A write that is no longer seen as {@link Sighting.Recent} lies below this offset. */
  long forgottenBelow();

  /** The runs that are on the store now. */
  List<IdSnapshot.Run> storedRuns();

  /** Starts to read what answers the repeats of the last owner's last writes. */
  void expectRepeats();

  Sighting find(String id);

  /**
   * Like {@link #find}, but reads an old write's digest, so that it never answers {@link
   * Sighting#LONG_AGO}. It can answer {@link Sighting.Pending} more than once.
   */
  Sighting recall(String id);

  /**
   * The highest number that the writer of this numbered ID has, or 0 if it has none. An ID that is
   * added after the call does not count.
   */
  CompletableFuture<Long> highestNumber(String id);

  /**
   * The digests of the batches whose answers the Kafka producer of this ID may lack, highest first.
   * Those are its last ones, and the last before each recent change of connection in their epoch.
   */
  CompletableFuture<List<Digest>> lastDigests(String id);

  /**
   * Keeps what is known of an ID until the action that this returns is run. A write that waits
   * behind many others would otherwise have to ask again when its turn comes.
   */
  Runnable keep(String id);

  /** Stops the table if a lookup of this ID has failed on a pack that is damaged. */
  void lookupFailed(String id, Throwable error);

  /**
   * Adds an ID. Calls come in offset order, with no gap. A write may have no rows, and an ID that
   * the bucket already has may be added again with the same digest.
   */
  void add(String id, Sighting.Recent write);

  /** Gives the memory back. IDs added since the last checkpoint are dropped. */
  void close();
}
