package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.AccessRules;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Rate;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.server.auth.AccessRules.Selector;
import dev.firth.server.auth.AuditLog;
import dev.firth.server.auth.Caller;
import dev.firth.server.auth.SharedRules;
import dev.firth.server.http.Router;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /api/access}, by which an admin revokes tokens and limits rates. */
public final class AccessApi {
  private static final int MAX_BODY_BYTES = 1024;

  /** The answer to every call. */
  public record Rules(List<Revocation> revocations, List<Rate> rates) {}

  private record RevocationBody(@Nullable Long issuedBeforeMs, @Nullable Long untilMs) {}

  private record RateBody(long bytesPerSecond) {}

  private interface Edit {
    AccessRules apply(AccessRules rules, Selector selector, byte[] body);
  }

  private final Loop loop;
  private final @Nullable SharedRules shared;

  /** {@code shared} is null on a node that runs without tokens. */
  public AccessApi(Loop loop, @Nullable SharedRules shared) {
    this.loop = loop;
    this.shared = shared;
  }

  public void addTo(Router router) {
    router.add("GET", "/api/access", (_, caller, io) -> answer(caller, io, SharedRules::current));
    String revocation = "/api/access/revocations/*/*";
    router.add("PUT", revocation, change("revoke", AccessApi::revoke));
    router.add(
        "DELETE",
        revocation,
        change("undo revocation", (rules, selector, _) -> rules.withoutRevocation(selector)));
    String rate = "/api/access/rates/*/*";
    router.add("PUT", rate, change("set rate", AccessApi::limit));
    router.add(
        "DELETE", rate, change("remove rate", (rules, selector, _) -> rules.withoutRate(selector)));
  }

  private static AccessRules revoke(AccessRules rules, Selector selector, byte[] body) {
    RevocationBody sent = parse(body, RevocationBody.class);
    return rules.withRevocation(
        new Revocation(selector.kind(), selector.name(), sent.issuedBeforeMs(), sent.untilMs()));
  }

  private static AccessRules limit(AccessRules rules, Selector selector, byte[] body) {
    return rules.withRate(
        new Rate(selector.kind(), selector.name(), parse(body, RateBody.class).bytesPerSecond()));
  }

  private Router.Endpoint change(String action, Edit edit) {
    return (request, caller, io) -> {
      Selector selector = new Selector(kindOf(request.path().getFirst()), request.path().get(1));
      caller.require(Scope.ADMIN, null);
      // This refuses a malformed rule before its text is logged.
      var _ = edit.apply(AccessRules.NONE, selector, request.body());
      List<String> details =
          request.body().length == 0 ? List.of() : List.of(new String(request.body(), UTF_8));
      return AuditLog.around(
          caller,
          audit -> {
            audit.changing(action, String.join(" ", request.path()), details);
            return answer(
                caller,
                io,
                rules ->
                    rules.change(
                        latest -> {
                          // The rules that have just been read may revoke the caller.
                          caller.requireValid();
                          return edit.apply(latest, selector, request.body());
                        }));
          });
    };
  }

  private CompletableFuture<ApiResponse> answer(
      Caller caller, Executor io, Function<SharedRules, CompletableFuture<AccessRules>> call) {
    caller.require(Scope.ADMIN, null);
    SharedRules rules = shared;
    if (rules == null) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Revocations and rates apply to tokens, and this node runs without them");
    }
    return Futures.enter(loop, () -> call.apply(rules))
        .thenApplyAsync(
            now -> ApiResponse.json(200, new Rules(now.revocations(), now.rates())), io);
  }

  private static Kind kindOf(String text) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.text().equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new FirthException(
                    ErrorCode.INVALID, "'" + text + "' is not id, key, subject or namespace"));
  }

  /** A misspelt field must not pass for an absent one. */
  private static <T> T parse(byte[] body, Class<T> type) {
    if (body.length > MAX_BODY_BYTES) {
      throw new FirthException(ErrorCode.TOO_LARGE, "The body may take 1,024 bytes");
    }
    try {
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(body.length == 0 ? "{}".getBytes(UTF_8) : body);
    } catch (IOException e) {
      throw new FirthException(
          ErrorCode.INVALID, "The body is not the expected JSON: " + e.getMessage(), e);
    }
  }
}
