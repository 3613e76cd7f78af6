package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The write IDs of the buckets that one node holds, in one memory budget. Used on the loop. */
public interface WriteIds {
  /** Opens a bucket's IDs, in at most two trips to the store however many there are. */
  default CompletableFuture<BucketIds> open(TableRef table, int bucket, IdSnapshot snapshot) {
    return open(table, bucket, snapshot, Futures.done());
  }

  /**
   * As the other, but the bucket is open only once {@code allowed} has succeeded. Until then its
   * runs are not merged, since no checkpoint would name the result, and it would be collected.
   */
  CompletableFuture<BucketIds> open(
      TableRef table, int bucket, IdSnapshot snapshot, CompletableFuture<Void> allowed);

  /**
   * Reads what opening these runs would read, so that an open in the next seconds takes no trip.
   */
  CompletableFuture<Void> readAhead(List<IdSnapshot.Run> runs);

  /**
   * Stores every ID that these buckets held at the moment of the call, and answers with their
   * snapshots in order. The number of requests does not grow with the number of buckets. Calls may
   * overlap. The caller publishes a snapshot only once the log below it is durable.
   */
  CompletableFuture<List<IdSnapshot>> checkpoint(List<BucketIds> buckets);

  /** An open bucket, and the writes that are expected to be added to it next, in order. */
  record Forecast(BucketIds bucket, List<Logged> writes) {}

  /**
   * As {@link #checkpoint}, with the expected writes too. The buckets do not take these snapshots
   * as their own, so a forecast that turns out wrong has no effect, if the caller drops it.
   */
  CompletableFuture<List<IdSnapshot>> checkpointAhead(List<Forecast> forecasts);

  /**
   * How many of this node's packs are finished with, counting from the first: a later checkpoint
   * names one of them only if an open bucket uses it now, or is opened with it.
   */
  long settledPacks();

  /** A write read back from a log. */
  record Logged(String id, Sighting.Recent write) {}

  /**
   * A snapshot, and the writes that follow it in offset order. Those without rows at the snapshot's
   * end may be in it already.
   */
  record Tail(TableRef table, int bucket, IdSnapshot snapshot, List<Logged> writes) {}

  /** Extends the snapshots of buckets that this node does not hold, in one put and no reads. */
  CompletableFuture<List<IdSnapshot>> extend(List<Tail> tails);
}
