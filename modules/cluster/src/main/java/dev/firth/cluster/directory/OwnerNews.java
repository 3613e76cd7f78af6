package dev.firth.cluster.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.Feature;
import dev.firth.store.Marks;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Broadcasts changes of ownership, which saves other nodes a read of the bucket's record. A message
 * only repeats what the record said, so a late one is no worse than a slow read. If one is lost,
 * the next write to the bucket finds the new owner.
 */
public final class OwnerNews {
  private static final String NEWS = "new-owners";
  private static final String COMMITTED = "tails-committed";
  private static final String HELD = "held-buckets";
  private static final long CALL_TIMEOUT_MS = 2_000;

  /** An adoption takes two trips. One new owner that is slower holds up no news of the others. */
  private static final long ADOPTION_MS = 3 * Timing.TRIP_MS;

  /** A bucket's owner in one epoch. */
  public record Change(TableRef table, int bucket, long epoch, Member owner) {
    static Change of(Read read) {
      return new Change(
          read.table(),
          read.bucket(),
          read.record().epoch(),
          requireNonNull(read.record().owner()));
    }
  }

  /**
   * {@code yours} are the whole records of the buckets that went to the hearer, and {@code marks}
   * their marks as last read.
   *
   * @param revision from their last owner: the table's revision as it knew that after its swaps
   */
  record Bulletin(
      List<Change> changes,
      List<Read> yours,
      List<Marks.Mark> marks,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer revision) {}

  /** Adopts a bucket whose record has come as news, with the {@link Bulletin#revision}. */
  interface Adopter {
    CompletableFuture<Void> adopt(Read read, @Nullable Integer revision);
  }

  /** The offsets of a head that covers a sealed log's rows. */
  record Committed(TableRef table, List<Long> offsets) {}

  private final Context context;
  private final Ingest ingest;
  private final BiFunction<TableRef, Member, Stream<Member>> concerned;
  private final BucketRecords records;
  private final Adopter adopter;
  private final List<Consumer<Change>> listeners = new ArrayList<>();

  OwnerNews(
      Context context,
      Ingest ingest,
      BucketRecords records,
      BiFunction<TableRef, Member, Stream<Member>> concerned,
      Adopter adopter) {
    this.ingest = ingest;
    this.context = context;
    this.concerned = concerned;
    this.records = records;
    this.adopter = adopter;
    context
        .peers()
        .serve(HELD, table -> completedFuture(Json.write(held(Json.read(table, TableRef.class)))));
    context
        .peers()
        .serve(
            NEWS,
            request -> {
              return hear(Json.read(request, Bulletin.class)).thenApply(_ -> new byte[0]);
            });
    context
        .peers()
        .serve(
            COMMITTED,
            request -> {
              hear(Json.read(request, Committed.class));
              return completedFuture(new byte[0]);
            });
  }

  /** Asks a node which of a table's buckets it takes writes for. One that is late has none. */
  public CompletableFuture<List<Change>> heldBy(Member node, TableRef table) {
    return context
        .peers()
        .call(node.url(), HELD, Json.write(table), Timing.TRIP_MS)
        .handle(
            (body, error) -> error == null ? List.of(Json.read(body, Change[].class)) : List.of());
  }

  private List<Change> held(TableRef table) {
    return ingest.table(table).stream()
        .flatMap(owned -> owned.buckets().stream())
        .filter(OwnedBucket::accepting)
        .map(bucket -> new Change(table, bucket.number(), bucket.epoch(), context.self()))
        .toList();
  }

  /** The listener hears of a bucket that comes to this node again, once it takes writes here. */
  public void listen(Consumer<Change> listener) {
    listeners.add(listener);
  }

  /**
   * Tells of records that a swap has answered with. The new owners hear first, and the others once
   * those have adopted the buckets. A write that came sooner would be turned back, and its sender
   * would then read every record.
   */
  public void announce(List<Read> swapped) {
    announce(swapped, null);
  }

  /** As {@link #announce(List)}, for buckets of one table that this node has just given up. */
  public void announceMoved(KnownTable table, List<Read> swapped) {
    announce(swapped, table);
  }

  private void announce(List<Read> swapped, @Nullable KnownTable left) {
    List<Read> owned = swapped.stream().filter(read -> read.record().owner() != null).toList();
    List<Change> changes = owned.stream().map(Change::of).toList();
    Set<Member> hearers = new LinkedHashSet<>();

    // Nobody is waiting on the last owner of a bucket that has had none.
    changes.stream()
        .filter(change -> change.epoch() > 1)
        .map(change -> Map.entry(change.table(), change.owner()))
        .distinct()
        .flatMap(
            next ->
                Stream.concat(
                    Stream.of(context.self()), concerned.apply(next.getKey(), next.getValue())))
        .forEach(hearers::add);
    if (left != null && !changes.isEmpty()) {
      concerned.apply(left.ref(), context.self()).forEach(hearers::add);
    }
    CompletableFuture<Void> adopted =
        Futures.each(
            changes.stream().map(Change::owner).distinct().toList(),
            owner -> give(owner, owned, left));
    Bulletin news = new Bulletin(changes, List.of(), List.of(), null);
    var _ =
        Futures.within(context.loop(), ADOPTION_MS, "Adopting buckets", adopted)
            .whenComplete(
                (_, _) ->
                    hearers.forEach(
                        hearer -> {
                          var _ = tell(hearer, news);
                        }));
  }

  private CompletableFuture<Void> give(Member owner, List<Read> owned, @Nullable KnownTable left) {
    List<Read> theirs = owned.stream().filter(read -> read.record().ownedBy(owner)).toList();
    List<Marks.Mark> marks =
        theirs.stream().flatMap(read -> records.takeMarkSeen(read).stream()).toList();
    // A swap that was lost, or a mark that was ahead, shows that this node was no longer the owner.
    Integer revision =
        left != null
                && context.level().allows(Feature.PREPARED_MOVES)
                && theirs.stream().allMatch(records::isOwnWork)
                && marks.size() == theirs.size()
            ? left.revision()
            : null;
    return tell(owner, new Bulletin(List.of(), theirs, marks, revision));
  }

  /** Tells the owners that these records name of a head that covers a sealed log's rows. */
  public void announceCommitted(StreamTable head, List<Read> reads) {
    Committed news = new Committed(head.ref(), head.committed());
    reads.stream()
        .filter(read -> !read.record().tails().isEmpty())
        .flatMap(read -> Stream.ofNullable(read.record().owner()))
        .distinct()
        .forEach(
            owner -> {
              if (context.isSelf(owner)) {
                hear(news);
              } else {
                var _ =
                    context.peers().call(owner.url(), COMMITTED, Json.write(news), CALL_TIMEOUT_MS);
              }
            });
  }

  private void hear(Committed news) {
    ingest
        .flusher(news.table())
        .ifPresent(flusher -> flusher.inherited().committed(news.offsets()));
  }

  private CompletableFuture<Void> tell(Member hearer, Bulletin bulletin) {
    return (context.isSelf(hearer)
            ? context.loop().sleep(0).thenCompose(_ -> hear(bulletin))
            : context.peers().call(hearer.url(), NEWS, Json.write(bulletin), CALL_TIMEOUT_MS))
        .handle((_, _) -> null);
  }

  /** Completes when the buckets that have come to this node are adopted, or have failed to be. */
  private CompletableFuture<Void> hear(Bulletin bulletin) {
    if (context.life().over()) {
      return Futures.done();
    }
    bulletin.marks().forEach(records::sawMark);
    bulletin.changes().forEach(this::pass);
    return Futures.each(bulletin.yours(), read -> take(read, bulletin.revision()));
  }

  private CompletableFuture<Void> take(Read read, @Nullable Integer revision) {
    // It may have been meant for an earlier incarnation at this address.
    if (!context.isSelf(read.record().owner())) {
      return Futures.done();
    }
    context.level().met(read.record().format());
    return adopter
        .adopt(read, revision)
        .thenRun(() -> pass(Change.of(read)))
        .exceptionally(_ -> null);
  }

  private void pass(Change change) {
    listeners.forEach(listener -> listener.accept(change));
  }
}
