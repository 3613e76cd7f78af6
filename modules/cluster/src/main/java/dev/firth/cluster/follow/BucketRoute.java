package dev.firth.cluster.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.KnownTable;
import dev.firth.cluster.directory.Directory;
import dev.firth.runtime.Futures;
import dev.firth.tables.CommittedRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node remembers of a bucket that it reads for followers. All of it only saves time. */
final class BucketRoute {
  final KnownTable table;
  final int bucket;

  private final Supplier<OwnerFinder> finder;
  private final Map<Long, CompletableFuture<Availability>> longWaits = new HashMap<>();
  private @Nullable Owner owner;
  private @Nullable CompletableFuture<Long> start;
  private long filesBelow;
  private long end;

  BucketRoute(KnownTable table, int bucket, Supplier<OwnerFinder> finder) {
    this.table = table;
    this.bucket = bucket;
    this.finder = finder;
    preferFiles();
  }

  /** Whether to read the row from the table's files, without asking the owner. */
  boolean isInFiles(long offset) {
    return offset < filesBelow;
  }

  /**
   * Has all rows that are known to be committed read from files, though the owner may have them.
   */
  void preferFiles() {
    filesBelow = Math.max(filesBelow, table.outline().committed(bucket));
  }

  /** Takes in the committed offset of a head that has just been read. A restore may lower it. */
  void filesEndAt(long committed) {
    filesBelow = Math.min(filesBelow, committed);
  }

  CompletableFuture<Long> start(CommittedRows files) {
    if (start == null || start.isCompletedExceptionally()) {
      start = files.start(table.ref(), bucket);
    }
    return start;
  }

  Optional<String> remoteOwnerUrl() {
    return owner instanceof RemoteOwner remote
        ? Optional.of(remote.member().url())
        : Optional.empty();
  }

  /** The end that the owner last told of. */
  long end() {
    return end;
  }

  /** Followers that will wait long for one row share the call. */
  CompletableFuture<Availability> await(long offset, long waitMs) {
    Supplier<CompletableFuture<Availability>> call =
        () ->
            ask(to -> to.await(table.ref(), bucket, offset, Math.min(waitMs, Owner.WAIT_MS)))
                .thenApply(this::learn);
    return waitMs > 2 * Owner.WAIT_MS ? Directory.shared(longWaits, offset, call) : call.get();
  }

  /** Makes a call to the owner, which is looked up again after any failure. */
  <T> CompletableFuture<T> ask(Function<Owner, CompletableFuture<T>> call) {
    CompletableFuture<Owner> found =
        owner != null
            ? completedFuture(owner)
            : Futures.done()
                .thenCompose(_ -> finder.get().find(table.ref(), bucket))
                .thenApply(located -> owner = located);
    return found
        .thenCompose(call)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                owner = null;
              }
            });
  }

  private Availability learn(Availability said) {
    filesBelow = Math.max(filesBelow, said.committedBelow());
    end = said.end();
    return said;
  }
}
