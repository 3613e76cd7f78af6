package dev.firth.server.flight;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.server.flight.FlightMessages.Data;
import dev.firth.server.ingest.Compiled;
import dev.firth.server.ingest.FirstTries;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Sent;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.ingest.WriteId;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Converts one stream's batches, each for the table's revision as this node then knows it. Used on
 * the stream's thread, for one batch at a time.
 */
final class Conversions {
  /**
   * A batch as a write.
   *
   * @param ifNew why the table no longer takes it. It is refused so unless it is a repeat.
   * @param hasOwnId whether its sender gave it an ID
   * @param kept the batch itself, if it may have to be converted again once it is answered
   */
  record Converted(
      Write write, @Nullable FirthException ifNew, boolean hasOwnId, @Nullable Sent kept) {}

  private final Intake intake;
  private final Inbox inbox;
  private final Executor home;
  private final int madeFor;
  private final int checksum;
  private final boolean isFinal;
  private final boolean compareOnly;
  private BatchReader reader;

  /** Once a batch is outdated, so are all later ones of its revision, or they would overtake it. */
  private boolean isOutdated;

  Conversions(BatchReader reader, Notes.Meant meant, Intake intake, Inbox inbox, Executor home) {
    this.reader = reader;
    this.madeFor = meant.revision();
    this.checksum = meant.checksum();
    this.isFinal = meant.isFinal();
    this.compareOnly = meant.compareOnly();
    this.intake = intake;
    this.inbox = inbox;
    this.home = home;
  }

  static FirthException tableChanged(TableName table) {
    return new FirthException(ErrorCode.STALE_TABLE, table + " has changed; open a new stream");
  }

  static FirthException earlierWereOutdated() {
    return new FirthException(
        ErrorCode.STALE_REVISION, "Earlier writes were outdated; open a new stream");
  }

  Target target() {
    return reader.target();
  }

  /**
   * The sender converts outdated batches again and sends them again, unless they are final. So the
   * stream must end before it takes a later batch that is not outdated in the same way.
   */
  void requireNoOvertaking(Notes.Meant next) {
    if (!isFinal && isOutdated && (next.revision() != madeFor || next.isFinal())) {
      throw earlierWereOutdated();
    }
  }

  /** The conversions that take over when the stream gives a new schema. */
  Conversions followedBy(BatchReader nextReader, Notes.Meant meant) {
    Conversions next = new Conversions(nextReader, meant, intake, inbox, home);
    next.isOutdated = isOutdated && !isFinal;
    return next;
  }

  void keepDictionary(Data data) {
    reader.keepDictionary(data);
    inbox.keep(reader.keptBytes());
  }

  CompletableFuture<Converted> convert(WriteId id, Data data) {
    TableRef table = target().table().ref();
    CompletableFuture<Target> latest =
        intake.targets().latest(table) instanceof Target known && known.revision() >= madeFor
            ? completedFuture(known)
            : find(found -> found.revision() >= madeFor);
    return latest.thenCompose(target -> convert(target, id, data, true));
  }

  /** The last word on a batch that could not be converted. The future never fails. */
  CompletableFuture<Receipt> reconsider(WriteId id, Data data, FirthException refusal) {
    Receipt receipt = Receipt.refused(id.given() ? id.text() : null, refusal);
    return intake.firstTries().reconsider(receipt, target(), reader.lasting(id, data), home);
  }

  private CompletableFuture<Converted> convert(
      Target target, WriteId id, Data data, boolean mayAddColumns) {
    follow(target);
    requireSameHistory();
    isOutdated = isOutdated || (isBehind() && !meansTheSame(data));
    Target current = target();
    Sent sent = reader.sent(id, data);
    FirthException ifNew = outdated() == null && compareOnly ? Write.unused(id.text()) : outdated();
    return intake
        .convert(
            current.table().ref().name(),
            sent.bytes(),
            () -> sent.convert(current, mayAddColumns && ifNew == null),
            home)
        .thenApply(write -> converted(write, ifNew, id, data))
        .exceptionallyCompose(
            error -> {
              if (Futures.cause(error) instanceof Sent.NeedsColumns) {
                return intake
                    .evolution()
                    .addColumns(current, sent, home)
                    .thenCompose(
                        next -> convert(next, id, data, next.revision() > current.revision()));
              }
              return Refusals.of(error).code().isMisfit()
                  ? readSinceArrival()
                      .thenCompose(
                          fresh ->
                              fresh.revision() > target().revision()
                                  ? convert(fresh, id, data, true)
                                  : asRepeat(id, data, Refusals.of(error)))
                  : failedFuture(error);
            });
  }

  private Converted converted(Write write, @Nullable FirthException ifNew, WriteId id, Data data) {
    Sent kept = id.given() && FirstTries.mayBeNeeded(target()) ? reader.lasting(id, data) : null;
    return new Converted(ifNew == null ? write : write.asRepeat(), ifNew, id.given(), kept);
  }

  /** One read of the head serves all the batches that had begun to arrive before it. */
  private CompletableFuture<Target> readSinceArrival() {
    if (inbox.arrivedBeforeLookUp()) {
      return completedFuture(target());
    }
    long arrived = inbox.arrivedBytes();
    return find(_ -> false)
        .thenApply(
            fresh -> {
              inbox.lookedUpAfter(arrived);
              return fresh;
            });
  }

  private CompletableFuture<Converted> asRepeat(WriteId id, Data data, FirthException misfit) {
    Target current = target();
    FirthException refusal = requireNonNullElse(outdated(), misfit);
    Sent sent = reader.lasting(id, data);
    return intake
        .convert(
            current.table().ref().name(),
            sent.bytes(),
            () -> Write.inEarlierSchema(current, refusal, sent::convert),
            home)
        .thenApply(write -> converted(write, refusal, id, data));
  }

  /** A restored table gives its revisions out again, and the batch's names may then mean others. */
  private void requireSameHistory() {
    Target target = target();
    if (checksum != 0
        && !isBehind()
        && checksum != target.compiled().checksum(target.schema().schemaId())) {
      throw new FirthException(
          isFinal ? ErrorCode.INVALID : ErrorCode.STALE_REVISION,
          "The rows are for columns that %s does not have, as after a restore"
              .formatted(target.table().ref()));
    }
  }

  private boolean isBehind() {
    return madeFor != 0 && madeFor < target().revision();
  }

  private boolean meansTheSame(Data data) {
    Compiled table = target().compiled();
    return !isFinal
        && !compareOnly
        && table
            .schemaWith(checksum)
            .map(table::changedSince)
            .filter(
                changed -> data.isTypedJson() ? changed.keepTypedJson() : reader.hasNoneOf(changed))
            .isPresent();
  }

  private @Nullable FirthException outdated() {
    return !isOutdated
        ? null
        : new FirthException(
            isFinal ? ErrorCode.INVALID : ErrorCode.CONFLICT,
            "The rows were converted for revision %d of %s, which now has %d"
                .formatted(madeFor, target().table().ref(), target().revision()));
  }

  private void follow(Target target) {
    if (target.revision() <= target().revision()) {
      return;
    }
    // A stream's order is kept for each bucket, so it cannot follow a doubling.
    if (target.table().layout().buckets() != target().table().layout().buckets()) {
      throw tableChanged(target.table().ref().name());
    }
    reader = reader.rebound(target);
    inbox.keep(reader.keptBytes());
  }

  private CompletableFuture<Target> find(Predicate<Target> willDo) {
    return intake
        .targets()
        .find(target().table().ref(), willDo)
        .whenCompleteAsync((_, _) -> {}, home);
  }
}
