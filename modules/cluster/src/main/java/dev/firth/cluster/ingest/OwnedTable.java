package dev.firth.cluster.ingest;

import dev.firth.cluster.Context;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.flush.Backlog;
import dev.firth.cluster.flush.FileAccount;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Section;
import dev.firth.rows.NestedValues;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Home;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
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

  /** An entry in the log. It has no section if the incarnation has ended instead. */
  record Logged(
      String id,
      int rowCount,
      int length,
      int fixedCost,
      int schemaId,
      int stub,
      long digest,
      long slot,
      @Nullable Section section) {}

  private record SchemaKey(int buckets, int schemaId) {}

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
  final Settlement settlement;
  final Reservations reservations;
  private final Repeats repeats = new Repeats();
  private final Tickets tickets;
  private final Coordination coordination;
  private Home.@Nullable KeyText keyText;
  private final Map<SchemaKey, RowSchema> schemas = new HashMap<>(2);

  /** For IDs that were found a moment ago, what completes once their entries are durable. */
  private final Map<String, CompletableFuture<Void>> found = new HashMap<>(0);

  final MapOrder maps;

  final HeldAnswers answers;
  private CompletableFuture<Void> reloading = Futures.done();

  private boolean closed;
  private final CompletableFuture<Void> whenClosed = new CompletableFuture<>();

  OwnedTable(
      Context context,
      KnownTable known,
      LogWriter log,
      Admission admission,
      PartGathering gathering,
      MapOrder maps,
      Tickets tickets,
      Function<OwnedTable, Coordination> coordinators,
      Announced announced) {
    this.answers = new HeldAnswers(this, announced);
    this.maps = maps;
    this.tickets = tickets;
    this.context = context;
    this.known = known;
    this.log = log;
    this.admission = admission;
    this.flusher = new TableFlusher(context, known, admission.backlog());
    this.grants = new Grants(flusher.account());
    this.buckets = new OwnedBucket[known.buckets()];
    this.spentEpochs = new long[known.buckets()];

    this.settlement = new Settlement(this);
    this.reservations = new Reservations(this, gathering);
    this.coordination = coordinators.apply(this);
    known.ownedBy(this);
  }

  @Override
  public boolean needsSchemas() {
    return account().holdsShares()
        || !coordination.isEmpty()
        || !reservations.isEmpty()
        || flusher.hasUncommittedRows();
  }

  @Override
  public void forgetSchemas() {
    nested = new NestedValues();
    maps.forgetSchemas();
    repeats.forgetSchemas();
    account().files.forgetSchemas();
    schemas.clear();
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

  /** Whether this node has all its buckets. */
  public boolean isWhole() {
    return Arrays.stream(buckets).allMatch(Objects::nonNull);
  }

  /** See {@link Backlog#lingerMs}. */
  public int lingerMs() {
    return admission.backlog().lingerMs();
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
    reservations.close();
    settlement.close();
    answers.close();
    whenClosed.complete(null);
  }

  /** See {@link FileAccount#charge}. */
  long chargeFiles(Share share) {
    return account().files.charge(known.current().layout().in(share.basis().specId()), share);
  }

  /** Whether the head must be read before the share can be judged. */
  boolean isBehind(Basis basis) {
    return !known.hasSchemas() || basis.revision() > known.revision() || known.ageMs() > TRUSTED_MS;
  }

  /** Whether a share with a new ID may be logged. */
  boolean takes(Basis basis) {
    return basis.claim() == Basis.Claim.NEW
        && (!basis.checked() || basis.revision() == known.revision());
  }

  /** Puts a share in the log, and counts it as a debt. See {@link LogWriter#append}. */
  Logged append(Share share, long epoch, long offset, long digest, int fixedCost) {
    int length = share.rows().remaining();
    LogWriter.Appended appended = null;
    try {
      long cells =
          length == 0
              ? 0
              : (long) share.rowCount() * known.columns()
                  + nested.count(known.current().layout(), share.schemaId(), share.rows());
      long cost = Math.max(length, cells / FlowLimits.CELLS_PER_BYTE) + fixedCost;
      appended = log.append(known.ref(), share, epoch, offset, digest, cost);
      account().hold(appended.memoryBytes());
      account().owe(cost);
    } catch (RuntimeException | Error e) {
      // The log, the IDs and the offset may no longer agree. The store still does.
      context.life().end("a write could not be logged: " + e);
    }
    return new Logged(
        share.id(),
        share.rowCount(),
        length,
        fixedCost,
        share.schemaId(),
        share.place().stub(),
        appended == null ? 0 : appended.digest(),
        log.openSlot(),
        appended == null ? null : appended.section());
  }

  /** Completes once every entry that is promised now has been logged or dropped. */
  public CompletableFuture<Void> promisesKept() {
    return reservations.whenGone(List.copyOf(reservations.parts()));
  }

  /** Completes once every entry that is logged or promised now has been confirmed or dropped. */
  public CompletableFuture<Void> settled() {
    return settlement.settled().thenCompose(_ -> answers.given());
  }

  /** The slots that an heir would need for the uncommitted rows, and for these slots too. */
  public List<Long> neededSlots(List<Long> others) {
    NavigableSet<Long> slots = new TreeSet<>(others);
    slots.addAll(flusher.neededSlots());
    if (!slots.isEmpty()) {
      slots.addAll(settlement.abortSlotsFrom(slots.first()));
    }
    return List.copyOf(slots);
  }

  /** Completes once the entry by which an ID has just been found is durable. */
  CompletableFuture<Void> durability(String id) {
    CompletableFuture<Void> durable = found.get(id);
    if (durable == null) {
      durable = durableAndChecked();
      found.put(id, durable);
      var _ =
          durable.whenComplete(
              (_, _) -> context.life().after(Timeouts.HOLD_MS, () -> found.remove(id)));
    }
    return durable;
  }

  /** Completes once all that is logged now may be reported as stored. */
  CompletableFuture<Void> durableAndChecked() {
    return answers.onceChecked(log.durable());
  }

  /** A schema that splits rows among so many buckets. */
  public RowSchema schemaUnder(int count, int schemaId) {
    return schemas.computeIfAbsent(
        new SchemaKey(count, schemaId),
        _ -> RowSchema.of(known.current().layout().withBuckets(count), schemaId));
  }

  public int homeOf(String id, int count) {
    if (keyText == null) {
      keyText = known.current().layout().keyText();
    }
    return Home.of(id, keyText, count);
  }

  /** Why the table takes no writes on this node, if it does not. */
  Answer.@Nullable Refusal refusal() {
    if (context.storage().damage().stopping(known.ref().name()) instanceof DamagedException why) {
      return new Answer.Refusal(why.code(), why.getMessage());
    } else if (admission.backlog().unwritable().contains(known.ref())) {
      FirthException why = admission.backlog().unwritable().refusal(known.ref());
      return new Answer.Refusal(why.code(), why.getMessage());
    }
    return known.hasRoom() ? null : overloaded(KnownTable.NO_ROOM);
  }

  public Answer.Refusal overloaded(String reason) {
    context.overload().note(reason);
    return new Answer.Refusal(ErrorCode.OVERLOADED, known + " takes no writes for now: " + reason);
  }

  /** Refuses a share, or has it follow its bucket, because that has stopped accepting here. */
  public void handBack(Share share, Consumer<Answer> callback) {
    if (callback instanceof Reroutable sender) {
      sender.reroute(share, notOwner(share.bucket()));
    } else {
      callback.accept(notOwner(share.bucket()));
    }
  }

  Answer.Refusal notOwner(int bucket) {
    return new Answer.Refusal(
        ErrorCode.NOT_OWNER, "Bucket %d of %s is moving to another node".formatted(bucket, known));
  }

  public Answer.Refusal outdated() {
    return new Answer.Refusal(
        ErrorCode.STALE_REVISION,
        "%s has changed, and now has revision %d. Send the write again under its ID."
            .formatted(known, known.revision()));
  }

  public Answer.Refusal doubled(int count) {
    return new Answer.Refusal(
        ErrorCode.STALE_BUCKETS,
        "%s now has %d buckets. Open the table again, and send the write again under its ID."
            .formatted(known, count));
  }

  public Answer.Refusal outOfOrder(Share share) {
    return new Answer.Refusal(
        ErrorCode.OUT_OF_ORDER,
        "Bucket %d of %s has not accepted '%s', which '%s' follows. Send that again first."
            .formatted(share.bucket(), known, share.place().after(), share.id()));
  }

  /** The answer to a write whose rows lie in these places, with this node's advice. */
  public Answer.Ack acknowledge(Share share, List<Answer.Ack> parts) {
    OwnedBucket bucket = bucket(share.bucket());
    boolean crowded = coordination.isBackedUp() || (bucket != null && bucket.isCrowded());
    int lingerMs = lingerMs();
    Answer.Ack first = parts.getFirst();
    String url = context.self().url();
    if (!share.spread()) {
      return first.withAdvice(crowded, false, lingerMs);
    }
    if (bucket != null) {
      bucket.coordinated(share, parts.size());
    }
    boolean duplicate = parts.stream().allMatch(Answer.Ack::duplicate);
    return new Answer.Ack(
        share.bucket(),
        bucket == null ? 0 : bucket.epoch(),
        Answer.Ack.NO_OFFSET,
        share.rowCount(),
        duplicate,
        bucket == null ? Answer.Ack.FORMER_OWNER : url,
        crowded,
        false,
        lingerMs,
        parts);
  }

  public Repeats repeats() {
    return repeats;
  }

  /** Those of the writes that this node has taken in order. */
  public Tickets tickets() {
    return tickets;
  }

  Coordination coordination() {
    return coordination;
  }

  public Backlog.Account account() {
    return flusher.account();
  }

  /**
   * The read may have begun before this call, so the caller must look again at what it waited for.
   */
  public CompletableFuture<Void> reload() {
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

  public LogWriter log() {
    return log;
  }
}
