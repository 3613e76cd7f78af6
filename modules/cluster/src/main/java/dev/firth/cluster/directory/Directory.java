package dev.firth.cluster.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Roster;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.cluster.placement.Placement;
import dev.firth.cluster.recovery.TableRecovery;
import dev.firth.runtime.Futures;
import dev.firth.runtime.SharedReads;
import dev.firth.tables.BucketClosed;
import dev.firth.tables.Evidence;
import dev.firth.tables.Owners;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a bucket's owner, assigns one if it has none, and adopts the bucket if its record names
 * this node. Any write triggers this, so a lost notification cannot leave a bucket without an
 * owner.
 */
public final class Directory {
  /** An owner that is silent when its bucket is sought is a suspect this much later. */
  private static final long SUSPICION_MS = 1_000;

  private final Context context;
  private final KnownTables tables;
  private final Ingest ingest;
  private final Roster roster;
  private final Health health;
  private final BucketRecords records;
  private final Adoption adoption;
  private final ExpectedBuckets expected;
  private final OwnerNews news;
  private final WantedBuckets wanted;
  private final Placement placement;
  private final Map<BucketLoad.Key, CompletableFuture<Read>> locating = new HashMap<>();
  private final Map<OwnerNews.Change, CompletableFuture<Void>> adopting = new HashMap<>();

  /** For each of the incarnations below, the nodes that have shown that they can succeed it. */
  private final Map<Member, CompletableFuture<List<Member>>> takers = new HashMap<>();

  /** What the sealed incarnations that this node is taking over have left. */
  private final Map<Member, Map<TableRef, TableRecovery>> sealedLogs = new HashMap<>();

  private final SharedReads<String, NodeRecord.State> states;
  private Consumer<TableRef> onClosed = _ -> {};
  private Consumer<Member> unlisted = _ -> {};

  public Directory(
      Context context,
      KnownTables tables,
      Ingest ingest,
      Roster roster,
      Health health,
      Placement placement) {
    this.context = context;
    this.tables = tables;
    this.ingest = ingest;
    this.roster = roster;
    this.health = health;
    this.records = new BucketRecords(context);
    this.adoption = new Adoption(context, ingest, records);
    this.expected = new ExpectedBuckets(context, tables, ingest.ids());
    this.wanted = new WantedBuckets(context, health);
    this.placement = placement;
    this.states =
        new SharedReads<>(
            id -> NodeRecord.read(context.storage(), id).thenApply(r -> r.value().state()));
    this.news = new OwnerNews(context, ingest, records, this::concernedWith, this::adoptOnNews);
    news.listen(change -> wanted.endPause(new BucketLoad.Key(change.table(), change.bucket())));
  }

  /**
   * The bucket's record, which names an owner that may or may not be alive. Fails with {@link
   * ErrorCode#STALE_TABLE} if the table has been dropped, and with {@link BucketClosed} during a
   * doubling.
   */
  public CompletableFuture<Read> locate(TableRef table, int bucket) {
    BucketLoad.Key key = new BucketLoad.Key(table, bucket);
    return wanted
        .pause(key)
        .thenCompose(_ -> shared(locating, key, () -> readAndSettle(table, bucket)));
  }

  private CompletableFuture<Read> readAndSettle(TableRef table, int bucket) {
    return Futures.both(
        tables.find(table),
        // Whoever names a bucket that is new here has seen the head after its doubling.
        tables.cached(table) instanceof KnownTable cached && bucket >= cached.buckets()
            ? records.read(table, bucket)
            : records.find(table, bucket),
        (known, read) -> adoption.confirm(known, read).thenCompose(sure -> settle(known, sure)));
  }

  /** The nodes that have writes for a node's buckets: its cell, and those that have asked. */
  private Stream<Member> concernedWith(TableRef table, Member owner) {
    return Stream.concat(placement.cellOf(owner), wanted.wanting(table).stream());
  }

  /** The buckets of a table that this incarnation has taken writes for, and does no longer. */
  public BitSet givenUp(TableRef ref) {
    return IntStream.range(0, ingest.table(ref).map(table -> table.known().buckets()).orElse(0))
        .filter(bucket -> ingest.adopted(ref, bucket, 1) && ingest.accepting(ref, bucket) == null)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /** How many buckets are being located now. */
  public int locating() {
    return locating.size();
  }

  public ExpectedBuckets expected() {
    return expected;
  }

  public OwnerNews news() {
    return news;
  }

  /** The bucket's record as it is, with or without an owner. */
  public CompletableFuture<Read> peek(TableRef table, int bucket) {
    return records.find(table, bucket);
  }

  /** See {@link Owners#evidence}. */
  public CompletableFuture<List<Evidence>> evidence(TableRef table, int buckets) {
    return Futures.map(
        // An adoption has compared its bucket's record with the head.
        IntStream.range(0, buckets).filter(bucket -> !ingest.holds(table, bucket)).boxed().toList(),
        bucket -> peek(table, bucket).thenApply(Read::evidence));
  }

  /** Fails if a record that nobody has written under has gone back. */
  public CompletableFuture<Void> verify(KnownTable table, Read read) {
    return adoption.verify(table, read);
  }

  /** As {@link #peek}, but fails if a record that must exist is missing. */
  public CompletableFuture<Read> peek(KnownTable table, int bucket) {
    return peek(table.ref(), bucket).thenCompose(read -> adoption.confirm(table, read));
  }

  /** The table's other buckets, if it is of the kind that is placed and moved whole. */
  public IntStream companions(TableRef table, int bucket) {
    return tables.cached(table) instanceof KnownTable known && !known.outline().spread()
        ? IntStream.range(0, known.buckets()).filter(other -> other != bucket)
        : IntStream.empty();
  }

  /** Where a bucket should go, without asking anybody. */
  public Member place(Read read, StreamTable table) {
    return placement.choose(table, read.bucket(), candidates(read));
  }

  /** A node that has just lost a bucket may have rejoined already, with the same trouble. */
  private List<Member> candidates(Read read) {
    Member last = read.record().owner();
    List<Member> healthy =
        health.healthy().stream().filter(m -> last == null || !m.url().equals(last.url())).toList();
    List<Member> ready =
        takersOf(read).getNow(List.of()).stream().filter(healthy::contains).toList();
    return !ready.isEmpty() ? ready : healthy.isEmpty() ? List.of(context.self()) : healthy;
  }

  private CompletableFuture<List<Member>> takersOf(Read read) {
    return takers.getOrDefault(read.record().owner(), completedFuture(List.of()));
  }

  /**
   * Whether an incarnation is retired, by a read that begins now. A record that still names one was
   * never written to: its heirs moved on all that were, before they retired it.
   */
  CompletableFuture<Boolean> retired(Member member) {
    return states.read(member.id()).thenApply(NodeRecord.State.RETIRED::equals);
  }

  /** Whether an incarnation has yet to be frozen, by a read that begins now. */
  public CompletableFuture<Boolean> live(Member member) {
    return states.read(member.id()).thenApply(NodeRecord.State.LIVE::equals);
  }

  /** As {@link #live}, for those who ask over and over. One that answers needs no read. */
  public CompletableFuture<Boolean> seemsLive(Member member) {
    return health.answers(member) ? completedFuture(true) : live(member);
  }

  /** Takes note of everything that a sealed incarnation may have written to. */
  public void sealed(Member dead, List<TableRecovery> left, CompletableFuture<List<Member>> ready) {
    takers.put(dead, ready);
    sealedLogs.put(dead, left.stream().collect(toMap(TableRecovery::ref, table -> table)));
  }

  /** Gives a new owner to a bucket of a sealed incarnation, if that has left it to no heir. */
  public void assignIfUnwritten(Member dead, BucketLoad.Key bucket) {
    if (neverWrote(dead, bucket.table(), bucket.number())) {
      var _ = shared(locating, bucket, () -> readAndSettle(bucket.table(), bucket.number()));
    }
  }

  public void forgetSealedExcept(Collection<Member> kept) {
    sealedLogs.keySet().retainAll(kept);
    takers.keySet().retainAll(kept);

    wanted.forgetExcept(kept);
  }

  /** The listener hears of each table in which a bucket is found closed for a doubling. */
  public void onClosed(Consumer<TableRef> listener) {
    onClosed = listener;
  }

  /** The listener hears of each owner that is not retired, and not on the roster as known here. */
  public void onUnlisted(Consumer<Member> listener) {
    unlisted = listener;
  }

  public WantedBuckets wanted() {
    return wanted;
  }

  public Placement placement() {
    return placement;
  }

  public BucketRecords records() {
    return records;
  }

  public CompletableFuture<Read> settle(KnownTable table, Read read) {
    BucketRecord record = read.record();
    Member owner = record.owner();
    if (record.closed()) {
      return holdHeadTo(read)
          .thenApply(
              _ -> {
                table.learn(Optional.empty());
                throw KnownTables.gone(table.ref());
              });
    }
    if (record.buckets() > table.buckets()) {
      return settleSplit(table, read);
    }
    if (owner == null) {
      return assign(table, read);
    }
    if (context.isSelf(owner)) {
      return adopt(table, read).thenApply(_ -> read);
    }
    if (neverWrote(owner, read.table(), read.bucket()) || cameBackUnwritten(owner, read)) {
      return assign(table, read);
    }
    if (roster.contains(owner) && !health.retired(owner)) {
      if (!noteIfSuspect(owner, read)) {
        context.life().after(SUSPICION_MS, () -> noteIfSuspect(owner, read));
      }
      return completedFuture(read);
    }
    return retired(owner)
        .thenCompose(
            is -> {
              if (is) {
                return assign(table, read);
              }
              unlisted.accept(owner);
              return completedFuture(read);
            });
  }

  private boolean noteIfSuspect(Member owner, Read read) {
    boolean suspect = health.suspect(owner);
    if (suspect) {
      wanted.add(owner, new BucketLoad.Key(read.table(), read.bucket()));
    }
    return suspect;
  }

  /** Only the head can tell whether the doubling that split this bucket is over. */
  private CompletableFuture<Read> settleSplit(KnownTable table, Read read) {
    int buckets = read.record().buckets();
    return context
        .streams()
        .load(table.ref())
        .thenCompose(
            head -> {
              table.learn(head);
              if (head.isEmpty()) {
                throw KnownTables.gone(table.ref());
              } else if (buckets > table.buckets()) {
                boolean underWay = head.get().doubling() && buckets == 2 * table.buckets();
                return (underWay ? Futures.done() : holdHeadTo(read))
                    .thenApply(
                        _ -> {
                          onClosed.accept(table.ref());
                          throw new BucketClosed(
                              table.ref(), buckets / 2, read.record().ids().through());
                        });
              }
              return settle(table, read);
            });
  }

  /** Fails, and stops the table, if its head is older than the record allows. */
  private CompletableFuture<Void> holdHeadTo(Read read) {
    return context.streams().require(read.table().name(), List.of(read.evidence()));
  }

  /** No heir will hand on a bucket that was given to a node just as it died. */
  private boolean neverWrote(Member owner, TableRef ref, int bucket) {
    return sealedLogs.get(owner) instanceof Map<TableRef, TableRecovery> left
        && !(left.get(ref) instanceof TableRecovery table && table.has(ref, bucket));
  }

  /**
   * The same goes for one that the node had held before. Its heirs may have read the record while
   * the bucket was away, and their rescue cannot be committed until the bucket has an owner.
   */
  private boolean cameBackUnwritten(Member owner, Read read) {
    return sealedLogs.get(owner) instanceof Map<TableRef, TableRecovery> left
        && left.get(read.table()) instanceof TableRecovery table
        && table.heldOnlyBefore(read.bucket(), read.record().epoch());
  }

  private CompletableFuture<Read> assign(KnownTable table, Read read) {
    return Futures.both(
        verify(table, read),
        // Only a bucket that has no owner waits for the planner. Failover never does.
        read.record().owner() == null
            ? placement.chooseFirst(table.outline(), read.bucket(), candidates(read))
            : takersOf(read).thenApply(_ -> place(read, table.outline())),
        (_, chosen) -> handOver(table, read, chosen));
  }

  /**
   * A node off the roster may choose itself, and has no heirs, so its death would strand the
   * bucket.
   */
  private CompletableFuture<Read> handOver(KnownTable table, Read read, Member chosen) {
    if (context.life().over() || !roster.contains(context.self())) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The node is rejoining");
    }
    return records
        .handOver(read, chosen, read.ids(table.outline()), read.record().tails())
        .thenCompose(
            next -> {
              boolean won = next.record().ownedBy(chosen);
              if (won) {
                news.announce(List.of(next));
              }
              return won && !context.isSelf(chosen) ? completedFuture(next) : settle(table, next);
            });
  }

  private CompletableFuture<Void> adoptOnNews(Read read, @Nullable Integer revision) {
    // Not shared with an adoption that a read of the record has begun, which takes a trip longer.
    CompletableFuture<Void> atOnce =
        revision == null
            ? Futures.done()
            : expected
                .hasRead(read.table())
                .thenCompose(
                    has ->
                        has
                                && tables.cached(read.table()) instanceof KnownTable table
                                && table.revision() >= revision
                                && table.buckets() >= read.record().buckets()
                            ? adoption.adoptAtOnce(table, read)
                            : Futures.done());
    return atOnce
        .exceptionally(_ -> null)
        .thenCompose(
            _ ->
                ingest.adopted(read.table(), read.bucket(), read.record().epoch())
                    ? Futures.done()
                    : tables.find(read.table()).thenCompose(table -> adopt(table, read)));
  }

  private CompletableFuture<Void> adopt(KnownTable table, Read read) {
    return shared(
        adopting,
        OwnerNews.Change.of(read),
        () -> adoption.adopt(table, read).thenCompose(_ -> passOnIfDraining(table, read)));
  }

  /** A bucket that arrives during a drain would otherwise wait until this node has retired. */
  private CompletableFuture<Void> passOnIfDraining(KnownTable table, Read read) {
    return ingest.draining()
            && !ingest.adopted(read.table(), read.bucket(), read.record().epoch())
            && !context.isSelf(place(read, table.outline()))
        ? handOver(table, read, place(read, table.outline())).thenAccept(_ -> {})
        : Futures.done();
  }

  /** Starts the work, unless it is running already. */
  public static <K, V> CompletableFuture<V> shared(
      Map<K, CompletableFuture<V>> running, K key, Supplier<CompletableFuture<V>> work) {
    CompletableFuture<V> result = running.get(key);
    if (result == null) {
      result = new CompletableFuture<>();
      running.put(key, result);
      Futures.pipe(work.get().whenComplete((_, _) -> running.remove(key)), result);
    }
    return result;
  }
}
