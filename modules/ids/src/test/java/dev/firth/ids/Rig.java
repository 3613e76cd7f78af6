package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Storage;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Some buckets on one node, whose writes are one row each. */
final class Rig {
  static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("fleet", "frames"));

  final ManualLoop loop;
  final SlowStore store;
  Storage storage;
  boolean live = true;
  StoredWriteIds ids;
  List<BucketIds> buckets;
  private final long[] offsets;
  private final long budget;

  Rig(long seed, int bucketCount, long budget) {
    this.loop = new ManualLoop(seed);
    this.store = new SlowStore(loop);
    this.offsets = new long[bucketCount];
    this.budget = budget;
    takeOver(Collections.nCopies(bucketCount, IdSnapshot.EMPTY));
  }

  StoredWriteIds newNode() {
    storage = new Storage(loop, store);
    return new StoredWriteIds(
        loop, storage, loop.nonce(), budget, () -> CompletableFuture.completedFuture(live));
  }

  void takeOver(List<IdSnapshot> snapshots) {
    if (ids != null) {
      ids.close();
    }
    ids = newNode();
    buckets = new ArrayList<>(loop.await(Futures.map(snapshots, s -> ids.open(TABLE, 0, s))));
  }

  /** Asks until the answer is final. */
  Sighting find(int bucket, String id) {
    Sighting sighting = buckets.get(bucket).find(id);
    if (sighting instanceof Sighting.Pending pending) {
      loop.await(pending.ready());
      return buckets.get(bucket).find(id);
    }
    return sighting;
  }

  Sighting recall(int bucket, String id) {
    while (buckets.get(bucket).recall(id) instanceof Sighting.Pending pending) {
      loop.await(pending.ready());
    }
    return buckets.get(bucket).recall(id);
  }

  /** Adds the ID if it is new, and tells whether it was. */
  boolean write(int bucket, String id) {
    return write(bucket, id, 0);
  }

  boolean write(int bucket, String id, long digest) {
    boolean isNew = find(bucket, id) instanceof Sighting.Never;
    if (isNew) {
      buckets.get(bucket).add(id, new Sighting.Recent(offsets[bucket]++, 1, 0, digest));
    }
    return isNew;
  }

  /** Checkpoints, and lets the five seconds until the next one pass. */
  List<IdSnapshot> checkpoint() {
    var snapshots = ids.checkpoint(buckets);
    loop.advance(5_000);
    return loop.await(snapshots);
  }
}
