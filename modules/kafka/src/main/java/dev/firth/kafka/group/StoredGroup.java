package dev.firth.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Marks;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.store.Swap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's hold on a group's record. The coordinator changes the group in memory, and
 * waits for {@link #sync} before it answers. The first sync swaps the record even if nothing has
 * changed, which makes every put of an earlier holder fail.
 *
 * <p>The hold ends with the first swap that is not known to have won, or read that finds another's
 * record. The state in memory is then thrown away. Nothing has been answered from it that the store
 * lacks, so it does not matter whether that last put has landed.
 */
final class StoredGroup {
  /** Requests that come sooner after a trip to the store has begun share the next one. */
  private static final long GATHER_MS = 100;

  /** A record as it was read. The blob is null if there is none. */
  record Loaded(GroupRecord record, @Nullable Blob blob, Marks.Mark mark) {}

  private final Loop loop;
  private final Storage storage;
  private final String key;
  private final String coordinator;
  private final ClusterView cluster;
  private final Supplier<GroupRecord.State> state;
  private final CompletableFuture<Void> lost = new CompletableFuture<>();

  private GroupRecord record;
  private @Nullable Blob blob;
  private Marks.Mark mark;
  private boolean claimed;
  private @Nullable CompletableFuture<Void> next;
  private boolean busy;
  private long beganMs;
  private long confirmedMs;

  /** Estimates of what the state has grown by: in the swap that is out, and since. */
  private long sentGrowth;

  private long growth;

  StoredGroup(
      Loop loop,
      Storage storage,
      Loaded loaded,
      ClusterView cluster,
      Supplier<GroupRecord.State> state) {
    this.loop = loop;
    this.storage = storage;
    this.key = loaded.mark().key();
    this.coordinator = cluster.self();
    this.cluster = cluster;
    this.state = state;
    this.record = loaded.record();
    this.blob = loaded.blob();
    this.mark = loaded.mark();
    this.confirmedMs = loop.nowMs();
    this.beganMs = confirmedMs - GATHER_MS;
  }

  /** Fails, and reports damage, if the record is corrupt, lost or older than its mark. */
  static CompletableFuture<Loaded> load(Loop loop, Storage storage, String key) {
    return storage
        .marks()
        .read(key)
        .thenCompose(
            mark -> storage.find(key).thenCompose(found -> loop.serve(() -> parse(found, mark))))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  private static Loaded parse(Optional<Blob> found, Marks.Mark mark) {
    if (found.isEmpty() && mark.counter() == 0) {
      return new Loaded(GroupRecord.ABSENT, null, mark);
    }
    GroupRecord record = Stored.require(mark.key(), found, GroupRecord.class).value();
    if (record.counter() < mark.counter()) {
      throw DamagedException.wentBack(mark.key(), mark.counter(), record.counter());
    }
    return new Loaded(record, found.orElseThrow(), mark);
  }

  /**
   * Completes once a request to the store that began after this call has shown that the record
   * holds every change made before it.
   */
  CompletableFuture<Void> sync() {
    if (lost.isDone()) {
      return failedFuture(Errors.NOT_COORDINATOR.exception());
    }
    if (next == null) {
      next = new CompletableFuture<>();
      if (!busy) {
        scheduleTrip();
      }
    }
    return next;
  }

  /** Completes when the hold has ended. */
  CompletableFuture<Void> lost() {
    return lost;
  }

  void release() {
    lost.complete(null);
    if (next != null) {
      next.completeExceptionally(Errors.NOT_COORDINATOR.exception());
    }
  }

  /** Whether the record is another incarnation's still. */
  boolean takingOver() {
    return blob != null && !record.coordinator().equals(coordinator);
  }

  /** How long ago the record was last known to be this holder's. */
  long unconfirmedMs() {
    return loop.nowMs() - confirmedMs;
  }

  /** How long the request to the store that is out has taken, or 0. */
  long waitedMs() {
    return busy ? loop.nowMs() - beganMs : 0;
  }

  /** About how large the record is with all changes so far. */
  long bytes() {
    return (blob == null ? 0 : blob.objectSize()) + sentGrowth + growth;
  }

  void grow(long bytes) {
    growth += bytes;
  }

  private void scheduleTrip() {
    loop.schedule(Math.max(0, beganMs + GATHER_MS - loop.nowMs()), this::trip);
  }

  private void trip() {
    if (lost.isDone()) {
      return;
    }
    CompletableFuture<Void> waiting = requireNonNull(next);
    next = null;
    busy = true;
    beganMs = loop.nowMs();
    sentGrowth = growth;
    growth = 0;
    GroupRecord.State now = state.get();
    boolean stored = now.equals(record.state()) && (claimed || blob == null);
    Futures.on(
        stored ? confirm() : swap(now),
        _ -> {
          busy = false;
          sentGrowth = 0;
          confirmedMs = beganMs;
          if (next != null) {
            scheduleTrip();
          }
          waiting.complete(null);
        },
        error -> {
          release();
          waiting.completeExceptionally(error);
        });
  }

  private CompletableFuture<Void> confirm() {
    Optional<String> etag = Optional.ofNullable(blob).map(Blob::etag);
    return (blob == null ? storage.find(key) : storage.refresh(key, blob))
        .thenAccept(
            found -> {
              if (!found.map(Blob::etag).equals(etag)) {
                throw Errors.NOT_COORDINATOR.exception();
              }
            });
  }

  private CompletableFuture<Void> swap(GroupRecord.State now) {
    GroupRecord changed =
        new GroupRecord(
            GroupRecord.FORMAT,
            record.counter() + 1,
            loop.nonce(),
            coordinator,
            cluster.wallMs(),
            cluster.restores().epoch(),
            now);
    return loop.serve(() -> Json.write(changed))
        .thenCompose(bytes -> storage.swap(key, blob == null ? null : blob.etag(), bytes))
        .thenCompose(
            swap ->
                switch (swap) {
                  case Swap.Won(Blob written) -> won(changed, written);
                  case Swap.Lost _, Swap.Unknown _ -> throw Errors.NOT_COORDINATOR.exception();
                });
  }

  private CompletableFuture<Void> won(GroupRecord changed, Blob written) {
    record = changed;
    blob = written;
    claimed = true;
    // Nothing is answered before this, or the loss of the record's last put would go unnoticed.
    return storage.marks().raised(mark, record.counter()).thenAccept(raised -> mark = raised);
  }
}
