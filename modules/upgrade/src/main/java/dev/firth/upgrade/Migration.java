package dev.firth.upgrade;

import static dev.firth.store.DamagedException.onDamage;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecord;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.membership.Liveness;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Upgrade;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Listed;
import dev.firth.store.Marks;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.head.Heads;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Fences the nodes of an earlier release, and migrates what they stored. Used on the loop. */
public final class Migration implements Upgrade {
  private static final long HEADS_BYTES = 16 << 20;

  private final Loop loop;
  private final Storage storage;

  public Migration(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  @Override
  public CompletableFuture<Void> requireStopped(List<Member> members) {
    return Liveness.firstHeard(loop, storage, members)
        .thenAccept(heard -> heard.ifPresent(Migration::refuse));
  }

  @Override
  public CompletableFuture<Void> migrate(List<Member> members) {
    Heads heads = new Heads(loop, storage, HEADS_BYTES, new TableMigration(loop, storage));
    return Liveness.live(storage, members)
        .thenCompose(live -> Futures.each(live, this::freeze))
        // To read a head is to migrate its table.
        .thenCompose(_ -> heads.listing().names(Keys.HEADS, _ -> true))
        .thenCompose(_ -> new PurgeMigration(loop, storage, heads).run())
        .thenCompose(_ -> markBuckets());
  }

  private CompletableFuture<Void> freeze(Stored<NodeRecord> record) {
    return record.value().state() != NodeRecord.State.LIVE
        ? Futures.done()
        : NodeRecord.move(loop, storage, record, NodeRecord.State.FROZEN, record.value().progress())
            .thenCompose(this::freeze);
  }

  /** Releases up to 0.2.0 gave bucket records no marks. */
  private CompletableFuture<Void> markBuckets() {
    return Futures.both(
        storage.list(BucketRecords.PREFIX),
        storage.list(Marks.PREFIX + BucketRecords.PREFIX),
        (records, marks) -> {
          Set<String> marked = marks.stream().map(Listed::key).collect(toSet());
          List<String> unmarked =
              records.stream()
                  .map(Listed::key)
                  .filter(key -> !marked.contains(Marks.PREFIX + key))
                  .toList();
          return Batched.each(unmarked, Batched.RECORDS, this::markAsFound);
        });
  }

  private CompletableFuture<Void> markAsFound(String key) {
    return storage
        .get(key)
        .thenApply(found -> Stored.require(key, found, BucketRecord.class).value().epoch())
        .exceptionallyCompose(onDamage(() -> completedFuture(1L)))
        .thenCompose(epoch -> storage.marks().raise(Marks.Mark.unraised(key), epoch))
        .thenAccept(_ -> {});
  }

  private static void refuse(Member member) {
    throw new FirthException(
        ErrorCode.INVALID,
        ("%s at %s runs an earlier release of Firth, which cannot share a store with this one."
                + " Stop every such node, then start the new ones.")
            .formatted(member.name(), member.url()),
        new StillRunning());
  }
}
