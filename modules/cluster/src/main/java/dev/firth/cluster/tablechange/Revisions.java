package dev.firth.cluster.tablechange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.routing.Detours;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tells a table's owners of its new revision. It is enough that each bucket has had one owner that
 * knew it. Any later one reads the head as it adopts the bucket, or is told by the last owner which
 * revision that knew after its swap.
 */
public final class Revisions {
  private static final String LEARN = "learn-revision";

  record Learn(String incarnation, TableRef table) {}

  private final Context context;
  private final KnownTables tables;
  private final Owners owners;
  private final Directory directory;
  private final Detours detours;
  private final Announcements announcements;

  public Revisions(
      Context context, KnownTables tables, Owners owners, Directory directory, Detours detours) {
    this.detours = detours;
    this.context = context;
    this.tables = tables;
    this.owners = owners;
    this.directory = directory;
    this.announcements = new Announcements(context, this::tellOwners);
    detours.serve(LEARN, this::learnAsked);
  }

  /** See {@link Owners#announceRevision}. */
  public CompletableFuture<Void> announce(TableRef table) {
    Round round = new Round(table);
    // Other nodes are told only to spare their writers from being turned back.
    CompletableFuture<Void> others =
        round.revision.thenCompose(
            _ -> Futures.each(owners.members(), peer -> round.tell(peer).exceptionally(_ -> null)));
    CompletableFuture<Void> all =
        round
            .persist()
            .thenCompose(
                _ ->
                    Futures.within(context.loop(), Timing.TRIP_MS, "Telling other nodes", others)
                        .exceptionally(_ -> null));
    return Futures.within(context.loop(), Timeouts.HANDOFF_MS, "Telling the owners", all)
        .whenComplete((_, _) -> round.over = true)
        .exceptionally(
            error -> {
              throw new FirthException(
                  ErrorCode.UNAVAILABLE,
                  "%s has been changed, but not all of its owners are known to have heard of it: %s"
                      .formatted(table, Futures.cause(error).getMessage()),
                  error);
            });
  }

  /** See {@link Owners#awaitRevision}. */
  public CompletableFuture<Void> await(TableRef table, int revision) {
    return announcements.await(table, revision);
  }

  private CompletableFuture<Void> tellOwners(TableRef table) {
    Round round = new Round(table);
    return Futures.within(
            context.loop(), Timeouts.HANDOFF_MS, "Telling the owners", round.persist())
        .whenComplete((_, _) -> round.over = true);
  }

  /** Answers with the buckets that this node has given up by the time that it has read the head. */
  private CompletableFuture<byte[]> learnAsked(byte[] request) {
    Learn learn = Json.read(request, Learn.class);
    if (!learn.incarnation().equals(context.self().id())) {
      return failedFuture(new FirthException(ErrorCode.NOT_OWNER, "This is another incarnation"));
    }
    return tables
        .refresh(learn.table())
        .thenApply(_ -> directory.givenUp(learn.table()).toByteArray());
  }

  /** One announcement. It goes on until each bucket's owner has answered or has been replaced. */
  private final class Round {
    private final TableRef table;
    private final Map<Peer, CompletableFuture<BitSet>> told = new HashMap<>();
    private final BitSet done = new BitSet();

    /** From the first head that is read. Nobody is told before that, so all learn at least this. */
    final CompletableFuture<Integer> revision = new CompletableFuture<>();

    boolean over;

    Round(TableRef table) {
      this.table = table;
    }

    CompletableFuture<Void> persist() {
      return context
          .streams()
          .load(table)
          .thenCompose(
              head ->
                  head.isEmpty()
                      ? Futures.done()
                      : tables.find(table).thenCompose(known -> attempt(known, head.get())))
          .exceptionallyCompose(
              error ->
                  over
                      ? failedFuture(error)
                      : context.loop().sleep(Timing.TRIP_MS).thenCompose(_ -> persist()));
    }

    private CompletableFuture<Void> attempt(KnownTable known, StreamTable head) {
      known.learn(Optional.of(head));
      revision.complete(head.layout().revision());
      told.values().removeIf(CompletableFuture::isCompletedExceptionally);
      List<Integer> open =
          IntStream.range(0, head.layout().buckets()).filter(b -> !done.get(b)).boxed().toList();
      return Futures.each(
              open,
              bucket ->
                  directory
                      .peek(known, bucket)
                      .thenCompose(read -> tellOwner(known, read))
                      .thenRun(() -> done.set(bucket)))
          .thenRun(() -> announcements.made(table, revision.join()));
    }

    /** Settling passes on a bucket whose owner is retired, which nothing else may ever do. */
    private CompletableFuture<Void> tellOwner(KnownTable known, Read read) {
      if (read.record().owner() == null) {
        return Futures.done();
      }
      return directory
          .settle(known, read)
          .thenCompose(
              owned ->
                  // A letter to an owner that has died would be waited for longer than its
                  // takeover.
                  Futures.within(
                          context.loop(),
                          Timeouts.SILENT_MS,
                          "Telling an owner",
                          tell(requireNonNull(owned.record().owner()).peer()))
                      .thenCompose(
                          left -> left.get(read.bucket()) ? follow(known, owned) : Futures.done()));
    }

    /** The owner that was told may have handed the bucket on just before it learned. */
    private CompletableFuture<Void> follow(KnownTable known, Read told) {
      return directory
          .peek(known, told.bucket())
          .thenCompose(
              now ->
                  now.record().epoch() == told.record().epoch()
                      ? Futures.done()
                      : tellOwner(known, now));
    }

    CompletableFuture<BitSet> tell(Peer node) {
      return told.computeIfAbsent(node, this::call);
    }

    private CompletableFuture<BitSet> call(Peer node) {
      byte[] request = Json.write(new Learn(node.id(), table));
      return (node.id().equals(context.self().id())
              ? learnAsked(request)
              : detours.call(node, LEARN, request))
          // Release 0.6.0 names none, and its buckets' next owners read the head.
          .thenApply(BitSet::valueOf);
    }
  }
}
