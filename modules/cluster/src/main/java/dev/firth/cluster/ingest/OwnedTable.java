package dev.firth.cluster.ingest;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.flush.Backlog;
import dev.firth.cluster.flush.FileAccount;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Round;
import dev.firth.rows.NestedValues;
import dev.firth.runtime.Futures;
import dev.firth.wire.Basis;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table of which this incarnation owns, or has owned, some buckets. */
public final class OwnedTable implements KnownTable.Owner {
  /**
   * Whoever changes a table tells its owners, but may die first. Each commit shows an owner the
   * head, and one that has not seen it for so long reads it before it takes more rows.
   */
  public static final long TRUSTED_MS = 10_000;

  /** Tells when no owner of a table will take new rows for an earlier revision. */
  public interface Announced {
    CompletableFuture<Void> await(TableRef table, int revision);
  }

  /** A share in the log. */
  record Logged(Share share, long offset, long digest, long cost, long slot) {}

  private final Context context;
  private final KnownTable known;
  private final LogWriter log;
  private final Admission admission;
  private final TableFlusher flusher;
  private NestedValues nested = new NestedValues();
  private @Nullable OwnedBucket[] buckets;

  /** For each bucket, the last epoch adopted. An epoch is adopted once, whatever a read says. */
  private long[] spentEpochs;

  final Grants grants;
  final BareIds bareIds;
  final Repeats repeats = new Repeats();
  final MapOrder maps;

  private final Announced announced;
  private int announcedRevision;
  private CompletableFuture<Void> reloading = Futures.done();
  private final Gathering gathering;
  private @Nullable Vote vote;
  private boolean closed;
  private final CompletableFuture<Void> whenClosed = new CompletableFuture<>();

  OwnedTable(
      Context context,
      KnownTable known,
      LogWriter log,
      Admission admission,
      MapOrder maps,
      Consumer<OwnedTable> gathered,
      Announced announced) {
    this.announced = announced;
    this.maps = maps;
    this.gathering = new Gathering(this, context, gathered);
    this.context = context;
    this.known = known;
    this.log = log;
    this.bareIds = new BareIds(context, known);
    this.admission = admission;
    this.flusher = new TableFlusher(context, known, admission.backlog());
    this.grants = new Grants(flusher.account());
    this.buckets = new OwnedBucket[known.buckets()];
    this.spentEpochs = new long[known.buckets()];
    known.ownedBy(this);
  }

  @Override
  public boolean needsSchemas() {
    return account().holdsShares()
        || !gathering.isEmpty()
        || isVoting()
        || flusher.firstNeededSlot() != Long.MAX_VALUE;
  }

  @Override
  public void forgetSchemas() {
    nested = new NestedValues();
    maps.forgetSchemas();
    repeats.forgetSchemas();
    account().files.forgetSchemas();
    buckets().forEach(OwnedBucket::forgetSchemas);
  }

  public KnownTable known() {
    return known;
  }

  public TableFlusher flusher() {
    return flusher;
  }

  public List<OwnedBucket> buckets() {
    return Arrays.stream(buckets).filter(Objects::nonNull).toList();
  }

  @Nullable OwnedBucket bucket(int number) {
    return number < buckets.length ? buckets[number] : null;
  }

  boolean spent(int number, long epoch) {
    return number < spentEpochs.length && epoch <= spentEpochs[number];
  }

  void add(OwnedBucket bucket) {
    if (bucket.splitUnder() > buckets.length) {
      buckets = Arrays.copyOf(buckets, bucket.splitUnder());
      spentEpochs = Arrays.copyOf(spentEpochs, bucket.splitUnder());
    }
    if (buckets[bucket.number()] instanceof OwnedBucket released) {
      remove(released);
    }
    spentEpochs[bucket.number()] = bucket.epoch();
    buckets[bucket.number()] = bucket;
    flusher.hold(bucket.number(), bucket.nextOffset());
  }

  /** Forgets a bucket whose record has moved on, or whose table or incarnation has ended. */
  public void remove(OwnedBucket bucket) {
    if (buckets[bucket.number()] == bucket) {
      bucket.stopAccepting();
      flusher.forget(bucket.number());
      bucket.ids().close();
      buckets[bucket.number()] = null;
    }
  }

  public boolean closed() {
    return closed;
  }

  public CompletableFuture<Void> whenClosed() {
    return whenClosed;
  }

  void close() {
    closed = true;
    buckets().forEach(this::remove);
    flusher.close();
    if (vote instanceof Vote open) {
      // Through the loop, as the answers may come back to whoever is closing the table.
      context.loop().execute(open::abort);
    }
    whenClosed.complete(null);
  }

  /** See {@link FileAccount#charge}. */
  long chargeFiles(Share share) {
    return account().files.charge(known.current().layout().in(share.basis().specId()), share);
  }

  /** Whether the head must be read before the share can be judged. */
  boolean isBehind(Share share) {
    return !known.hasSchemas()
        || share.basis().revision() > known.revision()
        || known.ageMs() > TRUSTED_MS;
  }

  /** Whether a share with a new ID may be logged. */
  boolean takes(Share share) {
    Basis basis = share.basis();
    return switch (basis.claim()) {
      case NEW -> !basis.checked() || basis.revision() == known.revision();
      case REPEAT -> false;
      case BEGUN -> true;
    };
  }

  /**
   * What a share that it {@link #takes} must wait for, if anything. An acknowledgement shows the
   * revision as a load does, and this node may have found that by itself, before other owners.
   */
  @Nullable CompletableFuture<Void> announcement(Share share) {
    int revision = share.basis().revision();
    if (revision <= announcedRevision || share.basis().claim() != Basis.Claim.NEW) {
      return null;
    }
    CompletableFuture<Void> told =
        announced
            .await(known.ref(), revision)
            .thenRun(() -> announcedRevision = Math.max(announcedRevision, revision));
    return told.isDone() ? null : told;
  }

  /** Puts a share in the log. It counts once it has been {@linkplain #owe owed}. */
  Logged append(Share share, long epoch, long offset) {
    try {
      long cells =
          (long) share.rowCount() * known.columns()
              + nested.count(known.current().layout(), share.schemaId(), share.rows());
      long cost =
          Math.max(share.rows().remaining(), cells / FlowLimits.CELLS_PER_BYTE)
              + FlowLimits.SHARE_COST;
      LogWriter.Appended appended = log.append(known.ref(), share, epoch, offset, cost);
      account().hold(appended.memoryBytes());
      return new Logged(share, offset, appended.digest(), cost, log.openSlot());
    } catch (RuntimeException | Error e) {
      // The log, the IDs and the offset may no longer agree. The store still does.
      context.life().end("a write could not be logged: " + e);
      return new Logged(share, offset, 0, 0, log.openSlot());
    }
  }

  void owe(Logged logged, long filesCost) {
    account().owe(logged.cost());
    account().files.logged(logged.slot(), filesCost);
    context.counters().add(Counters.Name.WRITES, 1);
    context.counters().add(Counters.Name.WRITE_BYTES, logged.share().rows().remaining());
  }

  public Gathering gathering() {
    return gathering;
  }

  /** The vote that is under way, if any. Until it is over, nothing else of the table is logged. */
  public @Nullable Vote vote() {
    return vote;
  }

  boolean isVoting() {
    return vote != null;
  }

  public CompletableFuture<Void> afterVote() {
    return vote == null ? Futures.done() : vote.over();
  }

  /** Begins to vote for a round, unless its shares have changed since they were reported. */
  public @Nullable Vote beginVote(Round round, List<Gathering.Verdict> writes) {
    vote = gathering.take(writes).map(shares -> new Vote(this, round, shares)).orElse(null);
    return vote;
  }

  void voted() {
    vote = null;
  }

  Backlog.Account account() {
    return flusher.account();
  }

  /**
   * The read may have begun before this call, so the caller must look again at what it waited for.
   */
  CompletableFuture<Void> reload() {
    if (reloading.isDone()) {
      reloading = context.streams().load(known.ref()).thenAccept(known::learn);
    }
    return reloading;
  }

  Context context() {
    return context;
  }

  Admission admission() {
    return admission;
  }

  LogWriter log() {
    return log;
  }
}
