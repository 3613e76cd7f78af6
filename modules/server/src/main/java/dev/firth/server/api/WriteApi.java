package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.firth.rows.ArrowRows;
import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.Caller;
import dev.firth.server.http.Router;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/** Writes over HTTP. */
public final class WriteApi implements Router.Endpoint {
  private final Intake intake;

  public WriteApi(Intake intake) {
    this.intake = intake;
  }

  @Override
  public CompletableFuture<ApiResponse> handle(ApiRequest request, Caller caller, Executor io) {
    String id = idOf(request);
    return Futures.done()
        .thenCompose(_ -> new Attempt(request, id, caller, io).run())
        .exceptionally(error -> Receipt.refused(id, Refusals.of(error)))
        .thenApply(receipt -> ApiResponse.json(receipt.httpStatus(), receipt));
  }

  private static String idOf(ApiRequest request) {
    String header = request.headers().get("idempotency-key");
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
    private final BiFunction<RowSchema, byte[], List<BucketRows>> parser;
    private final Executor io;

    Attempt(ApiRequest request, String id, Caller caller, Executor io) {
      this.id = id;
      this.caller = caller;
      this.io = io;
      table = TableName.parse(request.path().getFirst());
      body = request.body();
      parser = parserFor(request);
    }

    CompletableFuture<Receipt> run() {
      caller.requireWrite(table, id);
      CompletableFuture<Target> recent = intake.targets().recent(table);
      return recent.state() == CompletableFuture.State.SUCCESS
          ? tryFirst(recent.resultNow())
          : recent.thenComposeAsync(this::tryFirst, io);
    }

    private CompletableFuture<Receipt> tryFirst(Target recent) {
      return send(recent)
          .thenCompose(
              receipt ->
                  receipt.isRefused(ErrorCode.INVALID) || receipt.isRefused(ErrorCode.STALE_TABLE)
                      ? tryAgain(recent, receipt)
                      : CompletableFuture.completedFuture(receipt));
    }

    private CompletableFuture<Receipt> tryAgain(Target recent, Receipt refusal) {
      return intake
          .targets()
          .fresh(table)
          .thenComposeAsync(
              fresh ->
                  recent.hasSchemaOf(fresh.table())
                      ? CompletableFuture.completedFuture(refusal)
                      : send(fresh),
              io);
    }

    private CompletableFuture<Receipt> send(Target target) {
      return intake
          .convert(
              body.length,
              () -> Write.checked(target, id, parser.apply(target.schema(), body), caller),
              io)
          .thenCompose(
              write ->
                  intake.submit(
                      write.parts().stream().map(part -> write.share(part, Place.ALONE)).toList(),
                      io))
          .handle(
              (answers, error) ->
                  error == null
                      ? Receipt.of(id, answers)
                      : Receipt.refused(id, Refusals.of(error)));
    }
  }
}
