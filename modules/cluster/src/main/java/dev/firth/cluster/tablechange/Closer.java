package dev.firth.cluster.tablechange;

import static dev.firth.store.DamagedException.onDamage;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Segment;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.StoredRoster;
import dev.firth.cluster.routing.Detours;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.Storage;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes the buckets of a dropped table, so that no node that still knows the old table can
 * acknowledge a write meant for a new one of the same name.
 */
public final class Closer {
  private static final String STOP = "stop-table";

  private static final String DAMAGED = "table-damaged";

  /** An owner answers when its log is durable, and gives way if that takes longer than this. */
  private static final long CALL_TIMEOUT_MS = 3_000;

  record Stop(String incarnation, TableRef table) {}

  record Inquiry(TableName table, List<String> owners) {}

  private final Context context;
  private final KnownTables tables;
  private final Detours detours;
  private final Ingest ingest;
  private final Directory directory;
  private final Health health;
  private final StoredRoster roster;

  public Closer(
      Context context,
      KnownTables tables,
      Detours detours,
      Ingest ingest,
      Directory directory,
      Health health,
      StoredRoster roster) {
    this.roster = roster;
    this.health = health;
    this.context = context;
    this.tables = tables;
    this.detours = detours;
    this.ingest = ingest;
    this.directory = directory;
    detours.serve(STOP, this::stopAsked);
    context
        .peers()
        .serve(
            DAMAGED,
            request -> completedFuture(Json.write(knowsDamage(Json.read(request, Inquiry.class)))));
  }

  /** See {@link Owners#close}. */
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    Map<Member, CompletableFuture<Void>> stopped = new HashMap<>();
    stopped.put(context.self(), stop(table));
    return Futures.each(
        IntStream.range(0, buckets).boxed().toList(),
        bucket ->
            find(table, bucket)
                .thenCompose(read -> close(read, stopped))
                .exceptionallyCompose(onDamage(() -> closeDamaged(table, bucket, stopped))));
  }

  /** Only its mark tells a lost record, whose owner must be stopped, from one that never was. */
  private CompletableFuture<Read> find(TableRef table, int bucket) {
    return directory
        .records()
        .find(table, bucket)
        .thenCompose(
            read ->
                read.etag() == null
                    ? directory.records().readMarked(table, bucket, 0)
                    : completedFuture(read));
  }

  /** Any member may be the owner that the record named. One that joins later sees the drop. */
  private CompletableFuture<Void> closeDamaged(
      TableRef table, int bucket, Map<Member, CompletableFuture<Void>> stopped) {
    return roster
        .readMembers()
        .thenCompose(
            members ->
                Futures.each(members, m -> stopped.computeIfAbsent(m, _ -> askToStop(m, table))))
        .thenCompose(_ -> directory.records().closeDamaged(table, bucket))
        .thenCompose(next -> close(next, stopped));
  }

  /** See {@link Owners#stoppedByDamage}. */
  public CompletableFuture<Boolean> stoppedByDamage(
      TableRef table, int buckets, @Nullable Peer committer) {
    return Futures.map(
            IntStream.range(0, buckets).boxed().toList(), bucket -> directory.peek(table, bucket))
        .thenCompose(
            reads -> {
              List<Member> holders =
                  reads.stream().flatMap(read -> read.record().holders()).distinct().toList();
              Inquiry inquiry =
                  new Inquiry(table.name(), holders.stream().map(Member::id).toList());
              Set<String> urls = new TreeSet<>();
              Stream.ofNullable(committer).map(Peer::url).forEach(urls::add);
              for (Member owner : holders) {
                urls.add(owner.url());
                health.heirs(owner).forEach(heir -> urls.add(heir.url()));
              }
              urls.remove(context.self().url());
              return Futures.map(urls, url -> ask(url, inquiry))
                  .thenApply(answers -> answers.contains(true) || knowsDamage(inquiry));
            })
        .exceptionallyCompose(onDamage(() -> completedFuture(true)));
  }

  private CompletableFuture<Boolean> ask(String url, Inquiry inquiry) {
    return context
        .peers()
        .call(url, DAMAGED, Json.write(inquiry), 2 * Timing.TRIP_MS)
        .handle((answer, error) -> error == null && Json.read(answer, Boolean.class));
  }

  /** Whether a takeover of this incarnation may need the object. */
  public static boolean leftBy(String incarnation, String key) {
    return key.equals(NodeRecord.key(incarnation))
        || key.startsWith(Holdings.prefix(incarnation))
        || key.startsWith(Segment.prefix(incarnation));
  }

  /** Damage to a dead owner's record, holdings or log may belong to no one table. */
  private boolean knowsDamage(Inquiry inquiry) {
    return context.storage().damage().findings().stream()
        .anyMatch(
            found ->
                found.table() == null
                    ? inquiry.owners().stream().anyMatch(id -> leftBy(id, found.key()))
                    : inquiry.table().equals(found.table()));
  }

  private CompletableFuture<Void> close(Read read, Map<Member, CompletableFuture<Void>> stopped) {
    if (read.record().closed()) {
      return Futures.done();
    }
    Member owner = read.record().owner();
    CompletableFuture<Void> ownerStopped =
        owner == null
            ? Futures.done()
            : stopped.computeIfAbsent(owner, _ -> askToStop(owner, read.table()));
    return ownerStopped
        .thenCompose(_ -> directory.records().close(read))
        .thenCompose(next -> close(next, stopped));
  }

  /** An owner that cannot say that it has stopped must be waited for, until its log is sealed. */
  private CompletableFuture<Void> askToStop(Member owner, TableRef table) {
    byte[] request = Json.write(new Stop(owner.id(), table));
    return hasStopped(owner, context.peers().call(owner.url(), STOP, request, CALL_TIMEOUT_MS))
        // A drop is too rare a call to count on a cut having been noticed before it.
        .thenCompose(
            stopped ->
                stopped
                    ? completedFuture(true)
                    : hasStopped(owner, detours.calls().call(owner.id(), STOP, request)))
        .thenAccept(
            stopped -> {
              if (!stopped) {
                throw new FirthException(
                    ErrorCode.UNAVAILABLE,
                    "%s may still take writes for the dropped table %s. Try again shortly."
                        .formatted(owner.name(), table));
              }
            });
  }

  private CompletableFuture<Boolean> hasStopped(Member owner, CompletableFuture<byte[]> answer) {
    return answer.thenApply(_ -> true).exceptionallyCompose(_ -> fenced(owner));
  }

  /** Damage may keep an owner from ever being retired, and the seal is what stops its answers. */
  private CompletableFuture<Boolean> fenced(Member owner) {
    return NodeRecord.read(context.storage(), owner.id())
        .thenCompose(
            found ->
                switch (found.value().state()) {
                  case LIVE -> completedFuture(false);
                  case FROZEN ->
                      context
                          .storage()
                          .list(Segment.prefix(owner.id()))
                          .thenApply(log -> log.stream().anyMatch(Segment::isSeal));
                  case RETIRED -> completedFuture(true);
                })
        .exceptionallyCompose(onDamage(() -> sealWithoutRecord(owner.id())));
  }

  /**
   * A log is trimmed only below the slot of its latest holdings. So a seal stops its writer if the
   * holdings have not passed it once it is there.
   */
  private CompletableFuture<Boolean> sealWithoutRecord(String owner) {
    Storage storage = context.storage();
    return Holdings.durableBelow(storage, owner, null)
        .thenCompose(from -> DeadLog.sealAsListed(storage, owner, from))
        .thenCompose(
            seal -> Holdings.durableBelow(storage, owner, null).thenApply(slot -> slot <= seal));
  }

  /** Answers once this node acknowledges no more writes to the table. */
  private CompletableFuture<byte[]> stopAsked(byte[] request) {
    Stop stop = Json.read(request, Stop.class);
    if (!stop.incarnation().equals(context.self().id())) {
      throw new FirthException(ErrorCode.NOT_OWNER, "This is another incarnation");
    }
    return stop(stop.table()).thenApply(_ -> new byte[0]);
  }

  /** Completes when the answers that wait in the log have left, or have been refused. */
  private CompletableFuture<Void> stop(TableRef table) {
    ingest.drop(table);
    if (tables.cached(table) instanceof KnownTable known) {
      known.learn(Optional.empty());
    }
    return ingest.log().durable().exceptionally(_ -> null);
  }
}
