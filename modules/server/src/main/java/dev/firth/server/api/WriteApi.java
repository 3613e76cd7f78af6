package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.firth.rows.ArrowRows;
import dev.firth.rows.BucketRows;
import dev.firth.rows.Compression;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.text.FloatTies;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.Caller;
import dev.firth.server.http.Router;
import dev.firth.server.ingest.Crowds;
import dev.firth.server.ingest.Destination;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes over HTTP. While a table is crowded, a body is read only once it has been granted room.
 */
public final class WriteApi implements Router.Upload {
  private static final String ID_HEADER = "idempotency-key";

  private static final List<ErrorCode> MAY_BE_STALE =
      List.of(
          ErrorCode.INVALID,
          ErrorCode.TOO_LARGE,
          ErrorCode.CONFLICT,
          ErrorCode.STALE_TABLE,
          ErrorCode.STALE_REVISION);

  private final Intake intake;
  private final Crowds crowds;

  public WriteApi(Intake intake) {
    this.intake = intake;
    crowds = intake.crowds();
  }

  @Override
  public CompletableFuture<ApiResponse> handle(ApiRequest request, Caller caller, Executor io) {
    return write(request, caller, io, false);
  }

  @Override
  public @Nullable CompletableFuture<Router.Endpoint> awaitTurn(
      List<String> path, HttpHeaders headers, long bytes, Caller caller, Executor io) {
    if (crowds.isEmpty()) {
      return null;
    }
    TableName table = TableName.parse(path.getFirst());
    String id = idOf(headers.get(ID_HEADER));
    Destination destination = crowds.expect(table, id, intake.nowMs()).orElse(null);
    if (destination == null) {
      return null;
    }
    caller.requireWrite(table, id);
    if (!intake.budget().hasRoomToWait()) {
      throw crowded(table);
    }
    long expected = bytes < 0 ? destination.sentBytes() : bytes;
    return intake
        .ask(destination, 1, expected, expected, 0, io)
        .thenApply(
            granted -> {
              if (granted == 0) {
                crowds.note(table, id, destination, intake.nowMs());
                throw crowded(table);
              }
              return (request, _, _) -> write(request, caller, io, true);
            });
  }

  private static FirthException crowded(TableName table) {
    return new FirthException(ErrorCode.OVERLOADED, table + " has no room for this write yet");
  }

  private CompletableFuture<ApiResponse> write(
      ApiRequest request, Caller caller, Executor io, boolean granted) {
    String id = idOf(request.headers().get(ID_HEADER));
    BodyBudget.Claim memory = intake.budget().open();
    return Futures.done()
        .thenCompose(_ -> bodyOf(request, memory, io))
        .thenCompose(body -> new Attempt(request, body, id, caller, io, granted).run())
        .whenComplete((_, _) -> memory.release())
        .exceptionally(error -> Receipt.refused(id, Refusals.of(error)))
        .thenApply(receipt -> ApiResponse.json(receipt.httpStatus(), receipt));
  }

  private CompletableFuture<byte[]> bodyOf(
      ApiRequest request, BodyBudget.Claim memory, Executor io) {
    Compression compression =
        Compression.ofContentEncoding(request.headers().getOrDefault("content-encoding", ""));
    return compression == null
        ? CompletableFuture.completedFuture(request.body())
        : intake
            .expand(compression, ByteBuffer.wrap(request.body()), Limits.WRITE_BYTES, memory)
            .whenCompleteAsync((_, _) -> {}, io);
  }

  private static boolean isComparison(ApiRequest request) {
    return switch (request.query().getOrDefault("compare", "false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new FirthException(ErrorCode.INVALID, "'compare' must be true or false");
    };
  }

  private static String idOf(@Nullable String header) {
    if (header == null) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Send the write's ID in the header Idempotency-Key, such as 'robot-17:42'");
    }
    return Write.parseId(ByteBuffer.wrap(header.getBytes(ISO_8859_1)));
  }

  private static BiFunction<RowSchema, byte[], List<BucketRows>> parserFor(ApiRequest request) {
    String type = request.headers().getOrDefault("content-type", "").split(";", 2)[0];
    return switch (type.strip().toLowerCase(Locale.ROOT)) {
      case "application/x-ndjson" -> (schema, body) -> JsonRows.parse(schema, body, true);
      case "application/json" -> (schema, body) -> JsonRows.parse(schema, body, false);
      case "application/vnd.apache.arrow.stream" -> ArrowRows::parseStream;
      default ->
          throw new FirthException(
              ErrorCode.UNSUPPORTED_MEDIA_TYPE,
              "The Content-Type must be application/x-ndjson, application/json"
                  + " or application/vnd.apache.arrow.stream");
    };
  }

  /** One write: against the table as last seen and, if that may be what failed it, as it is now. */
  private final class Attempt {
    private final TableName table;
    private final String id;
    private final Caller caller;
    private final byte[] body;
    private final int sentBytes;
    private final BiFunction<RowSchema, byte[], List<BucketRows>> parser;
    private final Executor io;
    private final boolean granted;
    private final @Nullable String uuid;
    private final BooleanSupplier abandoned;
    private final boolean isJson;

    /** Whether the rows are only to be compared with those that the table has under the ID. */
    private final boolean compareOnly;

    Attempt(
        ApiRequest request, byte[] body, String id, Caller caller, Executor io, boolean granted) {
      this.granted = granted;
      this.id = id;
      this.caller = caller;
      this.io = io;
      table = TableName.parse(request.path().getFirst());
      uuid = request.query().get("tableUuid");
      compareOnly = isComparison(request);
      abandoned = request.abandoned();
      this.body = body;
      sentBytes = request.body().length;
      parser = parserFor(request);
      isJson =
          request
              .headers()
              .getOrDefault("content-type", "")
              .toLowerCase(Locale.ROOT)
              .contains("json");
    }

    CompletableFuture<Receipt> run() {
      caller.requireWrite(table, id);
      CompletableFuture<Target> recent =
          intake
              .targets()
              .recent(table)
              .thenCompose(
                  known ->
                      isMeant(known)
                          ? CompletableFuture.completedFuture(known)
                          : intake.targets().fresh(table));
      return recent.state() == CompletableFuture.State.SUCCESS
          ? sendOrCompare(recent.resultNow())
          : recent.thenComposeAsync(this::sendOrCompare, io);
    }

    /** The first try may have come as doubles, which round some floats the other way. */
    private CompletableFuture<Receipt> sendOrCompare(Target target) {
      return send(target)
          .thenCompose(
              receipt ->
                  isJson && receipt.isRefused(ErrorCode.ID_REUSED)
                      ? submit(() -> convertAsDoubles(target), receipt)
                          .thenApply(second -> second.error() == null ? second : receipt)
                      : CompletableFuture.completedFuture(receipt));
    }

    private Write convertAsDoubles(Target target) {
      byte[] exact =
          FloatTies.spelledInFull(body)
              .orElseThrow(() -> new FirthException(ErrorCode.ID_REUSED, "No float is in doubt"));
      return Write.checked(target, id, parser.apply(target.schema(), exact), caller).asRepeat();
    }

    private boolean isMeant(Target target) {
      return uuid == null || uuid.equalsIgnoreCase(target.table().ref().uuid().toString());
    }

    private CompletableFuture<Receipt> send(Target target) {
      if (!isMeant(target)) {
        throw new FirthException(
            ErrorCode.NOT_FOUND, "%s is not the table with the UUID %s".formatted(table, uuid));
      }
      // The write may have waited for so long that another table has the name.
      if (abandoned.getAsBoolean()) {
        throw new FirthException(ErrorCode.UNAVAILABLE, "The client has hung up");
      }
      return submit(
              () -> convert(target), compareOnly ? Receipt.refused(id, Write.unused(id)) : null)
          .thenCompose(
              receipt ->
                  MAY_BE_STALE.stream().anyMatch(receipt::isRefused)
                      ? intake
                          .targets()
                          .fresh(table)
                          .thenComposeAsync(fresh -> tryAgain(target, fresh, receipt), io)
                      : CompletableFuture.completedFuture(receipt));
    }

    private CompletableFuture<Receipt> tryAgain(Target tried, Target fresh, Receipt refusal) {
      if (!tried.table().hasLayoutOf(fresh.table())) {
        return send(fresh);
      }
      Receipt.Problem problem = requireNonNull(refusal.error());
      FirthException misfit =
          new FirthException(ErrorCode.parse(problem.code()), problem.message());
      if (misfit.code() == ErrorCode.CONFLICT) {
        return compareAsEarlier(fresh.earlier().limit(Target.MOST_EARLIER).iterator(), refusal);
      } else if (!misfit.code().isMisfit()) {
        return CompletableFuture.completedFuture(refusal);
      }
      return submit(() -> Write.inEarlierSchema(fresh, misfit, this::convert), refusal);
    }

    /** The first try's schema may have held digits that today's has rounded away. */
    private CompletableFuture<Receipt> compareAsEarlier(Iterator<Target> earlier, Receipt refusal) {
      if (!earlier.hasNext()) {
        return CompletableFuture.completedFuture(refusal);
      }
      Target target = earlier.next();
      return submit(() -> convert(target).asRepeat(), refusal)
          .thenCompose(
              receipt ->
                  receipt.error() == null || receipt.asksForRetry()
                      ? CompletableFuture.completedFuture(receipt)
                      : compareAsEarlier(earlier, refusal));
    }

    private Write convert(Target target) {
      Write write = Write.checked(target, id, parser.apply(target.schema(), body), caller);
      return compareOnly ? write.asRepeat() : write;
    }

    /** {@code ifNew} stands for the answer if the write is turned back. */
    private CompletableFuture<Receipt> submit(Callable<Write> conversion, @Nullable Receipt ifNew) {
      return intake
          .convert(body.length, conversion, io)
          .thenCompose(this::handIn)
          .thenApply(receipt -> ifNew != null && receipt.isTurnedBack() ? ifNew : receipt)
          .exceptionally(error -> Receipt.refused(id, Refusals.of(error)));
    }

    private CompletableFuture<Receipt> handIn(Write write) {
      if (write.isEmpty()) {
        return CompletableFuture.completedFuture(Receipt.empty(id));
      }
      caller.spend(table, write.bytes());
      Share share = write.share(Place.ALONE);
      Destination destination = Destination.of(share, sentBytes);
      return intake
          .submit(granted ? share.asGranted() : share, io)
          .thenApply(
              answer -> {
                Receipt receipt = Receipt.of(id, answer);
                crowds.note(
                    table, id, receipt.callsForAsking() ? destination : null, intake.nowMs());
                return receipt;
              });
    }
  }
}
