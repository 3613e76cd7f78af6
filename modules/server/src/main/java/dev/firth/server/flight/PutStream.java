package dev.firth.server.flight;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.Compression;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Caller;
import dev.firth.server.auth.RateLimiter;
import dev.firth.server.flight.FlightMessages.Data;
import dev.firth.server.ingest.Allowance;
import dev.firth.server.ingest.Destination;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Write;
import dev.firth.server.ingest.WriteId;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import io.grpc.ServerCall;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.MessageHeader;
import org.jspecify.annotations.Nullable;

/**
 * One DoPut call, on its connection's thread. It asks gRPC for a message only once the last has
 * been handed to {@link Submissions}, which keeps batches in order wherever they are converted.
 *
 * <p>A batch that is wrong gets an error and the stream goes on. A batch that is refused before its
 * buckets are known, for a reason that may pass, ends the stream, since no later one may overtake
 * it.
 */
final class PutStream extends ServerCall.Listener<byte[]> {
  private final Intake intake;
  private final Caller caller;
  private final Executor home;
  private final Inbox inbox;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Results results;
  private final Allowance allowance;
  private final @Nullable Notes notes;
  private final Submissions submissions;
  private @Nullable TableName table;

  private @Nullable Conversions conversions;
  private int messageBytes;

  PutStream(
      Results results,
      Intake intake,
      Caller caller,
      Executor home,
      Inbox inbox,
      @Nullable Notes notes) {
    this.notes = notes;
    allowance = new Allowance(intake, home);
    submissions = new Submissions(intake, results, inbox, allowance, home);
    this.results = results;
    this.intake = intake;
    this.caller = caller;
    this.home = home;
    this.inbox = inbox;
  }

  @Override
  public void onMessage(byte[] message) {
    if (results.isEnding()) {
      return;
    }
    results.beginMessage();
    inbox.begun();
    Compression compression = message.length == 0 ? null : Compression.withCode(message[0]);
    // Over gRPC, the code is not among the bytes that arrived.
    messageBytes = message.length - (compression != null && notes == null ? 1 : 0);
    if (compression != null) {
      expand(compression, ByteBuffer.wrap(message, 1, message.length - 1));
    } else {
      take(message);
    }
  }

  private void take(byte[] message) {
    try {
      take(FlightMessages.data(message));
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void expand(Compression compression, ByteBuffer compressed) {
    BodyBudget.Claim memory = intake.budget().open();
    CompletableFuture<byte[]> expanded =
        intake.expand(compression, compressed, FlightServer.MESSAGE_BYTES, memory);
    then(
        expanded.whenCompleteAsync(
            (message, _) -> {
              memory.release();
              inbox.expanded(message == null ? 0 : message.length);
            },
            expanded.isDone() ? Runnable::run : home),
        this::take,
        this::fail);
  }

  private void take(Data data) {
    if (table == null) {
      table = FlightMessages.table(data.descriptor());
      results.setTable(table);
    }
    caller.require(Scope.WRITE, table);
    switch (data.type()) {
      case MessageHeader.NONE -> {
        if (notes != null && data.isTypedJson()) {
          takeBatch(data);
        } else {
          takeNote(data);
        }
      }
      case MessageHeader.Schema -> takeSchema(data, table);
      case MessageHeader.DictionaryBatch -> takeDictionary(data);
      default -> takeBatch(data);
    }
  }

  private void takeNote(Data data) {
    if (notes == null || !data.metadata().hasRemaining()) {
      next();
      return;
    }
    Notes.Ask ask = Notes.Ask.parse(data.metadata());
    StreamTable target = conversions().target().table();
    int guess = ask.bucket() % target.layout().buckets();
    Destination expected =
        requireNonNullElse(
            submissions.destination(), new Destination(target.ref(), guess, false, 1, 1));
    then(
        allowance.ask(expected, ask.writes(), ask.bytes(), ask.firstBytes(), ask.waitedMs()),
        granted -> {
          notes.grant(granted);
          next();
        },
        this::fail);
  }

  private void takeSchema(Data data, TableName name) {
    if (conversions != null && notes == null) {
      throw new FirthException(
          ErrorCode.INVALID, "A stream has one schema; open another for a new one");
    }
    ByteBuffer message = ByteBuffer.allocate(data.header().remaining()).put(data.header()).flip();
    inbox.keep(message.capacity());
    Notes.Meant meant = notes == null ? Notes.Meant.ANY : Notes.Meant.parse(data.metadata());
    if (conversions != null) {
      conversions.requireNoOvertaking(meant);
    }
    then(
        conversions == null ? intake.targets().fresh(name) : completedFuture(conversions.target()),
        target -> {
          if (meant.is(target.table().ref())) {
            BatchReader reader = new BatchReader(target, message, caller);
            if (conversions == null) {
              var _ = ended.thenRun(intake.targets().keep(target.table().ref()));
              conversions = new Conversions(reader, meant, intake, inbox, home);
            } else {
              conversions = conversions.followedBy(reader, meant);
            }
            next();
          } else {
            fail(tableChanged());
          }
        },
        this::fail);
  }

  private void takeDictionary(Data data) {
    conversions().keepDictionary(data);
    next();
  }

  private Conversions conversions() {
    if (conversions == null) {
      throw new FirthException(ErrorCode.INVALID, "A stream must begin with its schema");
    }
    return conversions;
  }

  private void takeBatch(Data data) {
    WriteId id = null;
    try {
      id =
          data.metadata().hasRemaining()
              ? WriteId.of(Write.parseId(data.metadata()))
              : WriteId.madeFor(caller);
      caller.requireWrite(requireNonNull(table), id.text());
    } catch (FirthException e) {
      refuse(id == null ? null : id.text(), e);
      return;
    }
    convert(id, data);
  }

  private void convert(WriteId id, Data data) {
    then(
        conversions().convert(id, data),
        converted -> withinRate(converted.write().bytes(), () -> submit(converted)),
        error -> {
          FirthException refusal = Refusals.of(error);
          if (refusal.code().retry()) {
            fail(refusal);
          } else {
            then(
                conversions().reconsider(id, data, refusal),
                receipt -> withinRate(messageBytes, () -> answer(id, receipt)),
                results::abort);
          }
        });
  }

  private void answer(WriteId id, Receipt receipt) {
    if (receipt.error() instanceof Receipt.Problem problem && problem.retry()) {
      fail(problem.toException());
    } else {
      submissions.answer(id.text(), receipt);
      next();
    }
  }

  /** A stream that is over its rate is not read meanwhile, which holds its sender back. */
  private void withinRate(long bytes, Runnable step) {
    if (caller.trySpend(requireNonNull(table), bytes) instanceof RateLimiter.Excess excess) {
      caller.requireValid();
      inbox.awaitRoom(bytes);
      if (notes != null) {
        notes.heldBack(excess);
      }
      // The limit may be lifted during a long wait.
      CompletableFuture.delayedExecutor(
              Math.min(excess.waitMs(), 1_000), TimeUnit.MILLISECONDS, home)
          .execute(() -> guarded(() -> withinRate(bytes, step)));
    } else {
      step.run();
    }
  }

  private void submit(Conversions.Converted converted) {
    then(submissions.add(converted, messageBytes), _ -> next(), results::abort);
  }

  private void refuse(@Nullable String id, FirthException refusal) {
    results.reserve(0).fill(Receipt.refused(id, refusal));
    next();
  }

  private void next() {
    inbox.finished(messageBytes);
    results.endMessage();
  }

  private void fail(Throwable error) {
    results.end(Refusals.of(error));
    next();
  }

  private FirthException tableChanged() {
    return Conversions.tableChanged(requireNonNull(table));
  }

  /** Goes on at once if the future is complete, and otherwise later, on this stream's thread. */
  private <T> void then(
      CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
    Executor where = future.isDone() ? Runnable::run : home;
    Futures.on(
        future,
        value -> where.execute(() -> guarded(() -> success.accept(value))),
        error -> where.execute(() -> guarded(() -> failure.accept(error))));
  }

  private void guarded(Runnable step) {
    try {
      if (!results.isClosed()) {
        step.run();
      }
    } catch (RuntimeException e) {
      results.abort(e);
    }
  }

  @Override
  public void onReady() {
    results.pace();
  }

  @Override
  public void onHalfClose() {
    results.end(null);
  }

  @Override
  public void onCancel() {
    ended.complete(null);
    inbox.close();
  }

  @Override
  public void onComplete() {
    ended.complete(null);
    inbox.close();
  }
}
