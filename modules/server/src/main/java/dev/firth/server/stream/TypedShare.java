package dev.firth.server.stream;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.rows.JsonRows;
import dev.firth.runtime.Futures;
import dev.firth.server.auth.Caller;
import dev.firth.server.auth.RateCharge;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Sent;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.ingest.WriteId;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import dev.firth.wire.TypedJson;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Converts a share of {@link TypedJson} to the row format, which adds columns or rescues rows as
 * its table says. It is used, and its futures complete, on one stream thread.
 */
final class TypedShare {
  private final Share share;
  private final Sent sent;
  private final RateCharge charge;
  private final Intake intake;
  private final Executor thread;

  TypedShare(Share share, Caller caller, Intake intake, Executor thread) {
    Frames.checkIdOfWrite(share.id());
    if (!share.spread() || !share.basis().equals(Basis.NONE)) {
      throw new FirthException(
          ErrorCode.INVALID, "A share of typed JSON must be spread, and name no revision");
    }
    this.share = share;
    this.intake = intake;
    this.thread = thread;
    charge = new RateCharge(caller, share.table().name());
    sent =
        new Sent(
            WriteId.of(share.id()),
            caller,
            share.rows().remaining(),
            _ -> JsonRows.typed(share.rows()));
  }

  /** It also counts the share against its sender's rates, whether or not it fits. */
  CompletableFuture<CheckedShare> convert() {
    CompletableFuture<Target> found = intake.targets().find(share.table(), this::hasBucket);
    return (found.isDone() ? found : onThread(found))
        .thenCompose(target -> convert(target, true))
        .exceptionallyCompose(
            error -> {
              if (Refusals.of(error).code().isMisfit()) {
                charge.raiseTo(sent.bytes());
              }
              return failedFuture(error);
            });
  }

  private boolean hasBucket(Target target) {
    return share.bucket() < target.table().layout().buckets();
  }

  private CompletableFuture<CheckedShare> convert(Target target, boolean mayAddColumns) {
    if (!hasBucket(target)) {
      throw new FirthException(
          ErrorCode.STALE_REVISION, share.table() + " has no bucket " + share.bucket());
    }
    return intake
        .convert(
            share.table().name(), sent.bytes(), () -> sent.convert(target, mayAddColumns), thread)
        .thenApply(this::inPlaceOfShare)
        .exceptionallyCompose(error -> convertAgain(target, error));
  }

  /** A later revision may take the rows: one with new columns, or one that this node has missed. */
  private CompletableFuture<CheckedShare> convertAgain(Target tried, Throwable error) {
    if (Futures.cause(error) instanceof Sent.NeedsColumns) {
      charge.raiseTo(sent.bytes());
      return intake
          .evolution()
          .addColumns(tried, sent, thread)
          .thenCompose(next -> convert(next, next.revision() > tried.revision()));
    } else if (!Refusals.of(error).code().isMisfit()) {
      return failedFuture(error);
    }
    return onThread(intake.targets().find(share.table(), _ -> false))
        .thenCompose(
            fresh ->
                fresh.revision() > tried.revision() ? convert(fresh, true) : failedFuture(error));
  }

  private CheckedShare inPlaceOfShare(Write write) {
    if (write.isEmpty()) {
      throw new FirthException(ErrorCode.INVALID, "A share needs at least one row");
    }
    charge.raiseTo(write.bytes());
    Share rows = write.spreadShare(share.bucket(), share.place());
    return new CheckedShare(
        share.granted() ? rows.asGranted() : rows, write.target().schema(), null);
  }

  private CompletableFuture<Target> onThread(CompletableFuture<Target> target) {
    return target.whenCompleteAsync((_, _) -> {}, thread);
  }
}
