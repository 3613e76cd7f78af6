package dev.firth.cluster.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Counters;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.flush.FileAccount;
import dev.firth.ids.BucketIds;
import dev.firth.ids.Sighting;
import dev.firth.runtime.Futures;
import dev.firth.store.Damage;
import dev.firth.store.DamagedException;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bucket that this incarnation owns at one epoch: the only thing that can give its rows offsets.
 * It accepts from its creation until {@link #stopAccepting}, and never again.
 */
public final class OwnedBucket {
  private static final ByteBuffer NO_ROWS = ByteBuffer.allocate(0);

  private final OwnedTable table;
  private final int number;
  private final long epoch;
  private final @Nullable Half half;
  private final String recordEtag;
  private final BucketIds ids;
  private final Tickets taken;
  private final long adoptedMs;

  private final HeldShares held = new HeldShares(this);
  private final Rate bytes = new Rate();
  private final Rate load = new Rate();
  final Line shares = new Line(this);
  final Line asks = new Line(this);

  private @Nullable FirstWrite firstWrite;
  private long nextOffset;
  private long takenCost;
  private boolean accepting = true;

  OwnedBucket(
      OwnedTable table,
      int number,
      long epoch,
      int splitUnder,
      String recordEtag,
      BucketIds ids,
      Tickets taken,
      long nextOffset) {
    this.table = table;
    this.number = number;
    this.epoch = epoch;
    this.half = splitUnder == 0 ? null : new Half(splitUnder);
    this.recordEtag = recordEtag;
    this.ids = ids;
    this.taken = taken;
    this.nextOffset = nextOffset;

    this.adoptedMs = table.context().loop().nowMs();
  }

  /** Sets what shows that the bucket's record still names this node. See {@link FirstWrite}. */
  public void confirmBy(Supplier<CompletableFuture<Void>> confirm) {
    firstWrite = new FirstWrite(table.context().loop(), confirm);
  }

  /** Logs a share unless its ID is known. Every acknowledgement waits its turn in the log. */
  public void accept(Share share, Consumer<Answer> callback) {
    if (accepting) {
      table.admission().submit(this, share, callback);
    } else {
      handBack(share, callback);
    }
  }

  /** Answers with an {@link Answer.Grant} when it is the sender's turn, or has waited long. */
  public void ask(Ask ask, Consumer<Answer> callback) {
    if (accepting) {
      table.admission().ask(this, ask, callback);
    } else {
      callback.accept(notOwner());
    }
  }

  /** Whether the share is known, without a lookup, to wait for no other. */
  public boolean tookPrevious(Share share) {
    return share.place().after() == null || taken.contains(share.place().afterTicket());
  }

  /** As {@link #tookPrevious}, or else that other has been gathered. */
  boolean mayFollow(Share share) {
    return tookPrevious(share) || followsGathered(share);
  }

  private boolean followsGathered(Share share) {
    return table.gathering().has(share.place().afterTicket()) && !tookPrevious(share);
  }

  /** Whether a gathered share would be judged as it was. */
  boolean stillHolds(Share share, boolean fresh) {
    return accepting
        && damage().stopping(share.table().name()) == null
        && (share.place().afterTicket() == Place.NO_TICKET || mayFollow(share))
        && (!fresh || (ids.recall(share.id()) instanceof Sighting.Never && table.takes(share)));
  }

  /** Takes a share that has been given room. */
  void take(Share share, Consumer<Answer> callback) {
    if (table.maps.maySortAside(share, table.known().outline().layout())) {
      Share kept = share.detached();
      decideOrHold(kept, callback.andThen(_ -> table.maps.forget(kept)));
    } else {
      decideOrHold(share, callback);
    }
  }

  private void decideOrHold(Share share, Consumer<Answer> callback) {
    CompletableFuture<Void> ahead = accepting ? held.ahead(share) : null;
    if (ahead != null) {
      // Its lookup starts now, or a stream of cold IDs would move at one write for each trip.
      ids.recall(share.id());
    }
    CompletableFuture<Void> wait = ahead != null ? ahead : decide(share, callback);
    if (wait != null) {
      held.add(share.detached(), callback, wait);
    }
  }

  /** Whether a write ID has been accepted. The answer may rest on rows that are not yet durable. */
  CompletableFuture<Boolean> knows(String id) {
    if (!accepting) {
      return CompletableFuture.failedFuture(new FirthException(ErrorCode.NOT_OWNER, moved()));
    }
    Sighting seen = ids.find(id);
    if (seen instanceof Sighting.Pending pending) {
      Futures.on(pending.ready(), _ -> {}, error -> ids.lookupFailed(id, error));
      return pending.ready().thenCompose(_ -> knows(id));
    }
    return completedFuture(!(seen instanceof Sighting.Never));
  }

  /** Answers the share, or returns what to wait for before asking again. */
  @Nullable CompletableFuture<Void> decide(Share share, Consumer<Answer> callback) {
    if (!accepting) {
      handBack(share, callback);
      return null;
    }
    if (damage().stopping(share.table().name()) instanceof DamagedException found) {
      callback.accept(new Answer.Refusal(found.code(), found.getMessage()));
      return null;
    }
    if (firstWrite != null && firstWrite.check() instanceof CompletableFuture<Void> checking) {
      return checking;
    }
    if (table.vote() instanceof Vote vote && vote.involves(share.id())) {
      return vote.over();
    }
    Sighting seen = ids.recall(share.id());
    if (seen instanceof Sighting.Pending pending) {
      return pending.ready();
    }
    if (!table.known().hasRoom()) {
      callback.accept(overloaded(KnownTable.NO_ROOM));
      return null;
    }
    table.known().use();
    if (table.isBehind(share)) {
      return table.reload();
    }
    // An ID says nothing of the other half's rows, unless it is from when they were this bucket's.
    if (half != null
        && !half.hasAll(table.known().current().layout(), share)
        && !Repeats.fitsEarlierBucket(table.known().current(), share, seen)) {
      turnBack(
          share,
          callback,
          new Answer.Refusal(
              ErrorCode.STALE_BUCKETS,
              "%s now has %d buckets. Open the table again, and send the write again under its ID."
                  .formatted(table.known(), half.buckets())));
      return null;
    }
    if (Repeats.needsNewer(table.known().current().layout(), seen)) {
      return table.reload();
    }
    if (seen instanceof Sighting.Never && !table.takes(share)) {
      turnBack(
          share,
          callback,
          new Answer.Refusal(
              ErrorCode.STALE_REVISION,
              "%s has changed, and now has revision %d. Send the write again under its ID."
                  .formatted(table.known(), table.known().revision())));
      return null;
    }
    if (seen instanceof Sighting.Never
        && table.announcement(share) instanceof CompletableFuture<Void> telling) {
      return telling;
    }
    boolean follows = followsGathered(share);
    Sighting previous = follows ? Sighting.LONG_AGO : previous(share.place());
    if (previous instanceof Sighting.Pending pending) {
      return pending.ready();
    }
    if (previous instanceof Sighting.Never) {
      callback.accept(outOfOrder(share));
      return null;
    }
    if (BareIds.isBare(seen)) {
      CompletableFuture<Boolean> found = table.bareIds.hasRowsOf(share);
      if (found.state() != CompletableFuture.State.SUCCESS) {
        return found.thenAccept(_ -> {});
      }
      Repeats.Verdict verdict =
          found.resultNow() ? Repeats.Verdict.RETRY : Repeats.Verdict.NOT_FOUND;
      answerRepeat(share, repeat(share, verdict, seen), follows, callback);
      return null;
    }
    CompletableFuture<Share> sorted =
        table.maps.sorted(share, table.known().current().layout(), table.context().loop());
    if (sorted.state() != CompletableFuture.State.SUCCESS) {
      return sorted.thenAccept(_ -> {});
    } else if (!(seen instanceof Sighting.Never)) {
      Repeats.Verdict verdict =
          table.repeats.compare(table.known().current().layout(), share, sorted.resultNow(), seen);
      answerRepeat(share, repeat(share, verdict, seen), follows, callback);
    } else if (follows || share.siblings().any()) {
      gather(share, sorted.resultNow(), callback);
    } else if (table.isVoting()) {
      return table.afterVote();
    } else {
      append(sorted.resultNow(), callback);
    }
    return null;
  }

  private void gather(Share share, Share sorted, Consumer<Answer> callback) {
    long filesCost = table.chargeFiles(sorted);
    if (filesCost == FileAccount.NO_ROOM) {
      callback.accept(noRoomForFiles());
      return;
    }
    Share kept = share.detached();
    Share fresh = sorted.rows().equals(share.rows()) ? kept : sorted.detached();
    table.gathering().add(new Gathered(this, kept, fresh, filesCost, null, callback));
  }

  private void turnBack(Share share, Consumer<Answer> callback, Answer refusal) {
    tellSiblings(share, refusal);
    callback.accept(refusal);
  }

  private void tellSiblings(Share share, Answer answer) {
    if (share.siblings().any()) {
      // Without its ticket, this word lets nothing in that follows the share.
      Share word = share.with(NO_ROWS).at(Place.ALONE);
      table.gathering().add(new Gathered(this, word, null, 0, answer, null));
    }
  }

  /** Whether the share that this place follows has been taken. */
  private Sighting previous(Place place) {
    if (place.afterTicket() != Place.NO_TICKET) {
      return taken.contains(place.afterTicket()) ? Sighting.LONG_AGO : Sighting.NEVER;
    }
    return place.after() == null ? Sighting.LONG_AGO : ids.find(place.after());
  }

  private void answerRepeat(
      Share share, Answer answer, boolean follows, Consumer<Answer> callback) {
    tellSiblings(share, answer);
    if (follows) {
      // It adds no rows, so it waits only for its turn. Its siblings may have had their answers.
      Share alone = share.detached().among(Siblings.NONE);
      table.gathering().add(new Gathered(this, alone, null, 0, answer, callback));
    } else {
      pass(share);
      table.log().answer(answer, callback);
    }
  }

  private Answer noRoomForFiles() {
    return overloaded("the node has no room yet for the files of so many partitions");
  }

  private Answer outOfOrder(Share share) {
    return new Answer.Refusal(
        ErrorCode.OUT_OF_ORDER,
        "%s has not accepted '%s', which '%s' follows. Send that again first."
            .formatted(this, share.place().after(), share.id()));
  }

  private void append(Share share, Consumer<Answer> callback) {
    long filesCost = table.chargeFiles(share);
    if (filesCost == FileAccount.NO_ROOM) {
      callback.accept(noRoomForFiles());
      return;
    }
    table.log().answer(confirm(table.append(share, epoch, nextOffset), filesCost), callback);
  }

  /** Makes a logged share count, and returns its acknowledgement. */
  Answer confirm(OwnedTable.Logged logged, long filesCost) {
    Share share = logged.share();
    int rowCount = share.rowCount();
    int length = share.rows().remaining();
    try {
      table.owe(logged, filesCost);
      ids.add(
          share.id(),
          new Sighting.Recent(
              logged.offset(),
              rowCount,
              share.schemaId(),
              logged.digest(),
              (int) epoch,
              share.place().stub()));
    } catch (RuntimeException | Error e) {
      table.context().life().end("a write's ID could not be kept: " + e);
    }
    pass(share);
    nextOffset += rowCount;
    firstWrite = null;
    bytes.add(length);
    long cost = length + FlowLimits.SHARE_COST + filesCost;
    load.add(cost);
    takenCost += cost;
    return ack(number, epoch, logged.offset(), rowCount, false);
  }

  /** Lets in the share that follows this one. */
  void pass(Share share) {
    taken.add(share.place().ticket());
  }

  private Answer repeat(Share share, Repeats.Verdict verdict, Sighting first) {
    if (verdict != Repeats.Verdict.RETRY) {
      return Repeats.refusal(verdict, share.id(), this);
    }
    table.context().counters().add(Counters.Name.DUPLICATES, 1);
    if (first instanceof Sighting.Recent logged
        && logged.stub() != 0
        && logged.stub() == share.place().stub()) {
      // This very sending was logged and its answer lost, so it gets that answer.
      int bucket = logged.buckets() == 0 ? number : number % logged.buckets();
      return ack(bucket, logged.epoch(), logged.offset(), share.rowCount(), false);
    }
    long offset =
        first instanceof Sighting.Recent recent && recent.buckets() == 0
            ? recent.offset()
            : Answer.Ack.NO_OFFSET;
    return ack(number, epoch, offset, share.rowCount(), true);
  }

  private Answer ack(int bucket, long inEpoch, long offset, int rowCount, boolean duplicate) {
    boolean crowded = !table.admission().isCalm() && crowded(table.context().loop().nowMs());
    String url = inEpoch == epoch ? table.context().self().url() : Answer.Ack.FORMER_OWNER;
    int lingerMs = table.admission().backlog().lingerMs();
    return new Answer.Ack(
        bucket, inEpoch, offset, rowCount, duplicate, url, crowded, false, lingerMs);
  }

  private boolean crowded(long nowMs) {
    return asks.crowded(nowMs) || shares.crowded(nowMs);
  }

  /** Refuses a share because this bucket has stopped accepting. */
  void handBack(Share share, Consumer<Answer> callback) {
    if (callback instanceof Reroutable sender) {
      sender.reroute(share, notOwner());
    } else {
      callback.accept(notOwner());
    }
  }

  Answer notOwner() {
    return new Answer.Refusal(ErrorCode.NOT_OWNER, moved());
  }

  Answer overloaded(String reason) {
    table.context().overload().note(reason);
    return new Answer.Refusal(ErrorCode.OVERLOADED, this + " takes no writes for now: " + reason);
  }

  private Damage damage() {
    return table.context().storage().damage();
  }

  private String moved() {
    return this + " is moving to another node";
  }

  public void stopAccepting() {
    accepting = false;
    table.gathering().settleSoon();
    // Through the loop, as the answers may come back to whoever is stopping this bucket.
    table.context().loop().execute(() -> table.admission().close(this));
  }

  public boolean accepting() {
    return accepting;
  }

  void forgetSchemas() {
    if (half != null) {
      half.forgetSchemas();
    }
  }

  void sample(long elapsedMs) {
    bytes.sample(elapsedMs);
    load.sample(elapsedMs);
  }

  public OwnedTable table() {
    return table;
  }

  public int number() {
    return number;
  }

  public long epoch() {
    return epoch;
  }

  /** The N by which its keys are chosen, or 0 if it has never been split. */
  public int splitUnder() {
    return half == null ? 0 : half.buckets();
  }

  /** The ETag of the bucket record that gave the bucket to this node. */
  public String recordEtag() {
    return recordEtag;
  }

  public BucketIds ids() {
    return ids;
  }

  public long nextOffset() {
    return nextOffset;
  }

  public long adoptedMs() {
    return adoptedMs;
  }

  public long bytesPerSecond() {
    return bytes.perSecond();
  }

  /** The work that the bucket brings, in bytes a second or their equivalent. */
  public long load() {
    return load.perSecond();
  }

  /** The cost of all that the bucket has taken on this node. */
  public long takenCost() {
    return takenCost;
  }

  /** The cost of all that senders are waiting to send to the bucket. */
  public long heldBackCost() {
    return shares.cost() + asks.cost();
  }

  @Override
  public String toString() {
    return "Bucket " + number + " of " + table.known();
  }
}
