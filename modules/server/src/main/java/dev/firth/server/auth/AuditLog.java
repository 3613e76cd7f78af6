package dev.firth.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.Audit;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs who changed what, as lines of JSON, so that no name can forge a line. A change is logged
 * before it is made, since the node may die before it knows the outcome, and again with that.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Line(
      String action,
      String target,
      List<String> details,
      String outcome,
      @Nullable String subject,
      @Nullable String key,
      @Nullable String tokenId) {}

  private AuditLog() {}

  /** Makes a call on this thread, and logs each change that it announces. */
  public static CompletableFuture<ApiResponse> around(
      Caller by, Function<Audit, CompletableFuture<ApiResponse>> call) {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Audit audit =
        (action, target, details) -> {
          log(by, action, target, details, "begun");
          Futures.logFailure(
              outcome.thenAccept(known -> log(by, action, target, details, known)),
              "Logging a change");
        };
    return Futures.done()
        .thenCompose(_ -> call.apply(audit))
        .whenComplete(
            (answer, error) ->
                outcome.complete(outcomeOf(error == null ? answer.status() : statusOf(error))));
  }

  private static int statusOf(Throwable error) {
    return Futures.cause(error) instanceof FirthException e ? e.code().httpStatus() : 500;
  }

  private static String outcomeOf(int status) {
    if (status / 100 == 2) {
      return "done";
    }
    return status / 100 == 4 && status != 429 ? "refused" : "unknown";
  }

  private static void log(
      Caller by, String action, String target, List<String> details, String outcome) {
    Credential token = by.credential();
    Line line =
        new Line(
            action,
            target,
            details,
            outcome,
            token == null ? null : token.subject(),
            by.key(),
            token == null ? null : token.id());
    LOG.info("{}", new String(Json.write(line), UTF_8));
  }
}
