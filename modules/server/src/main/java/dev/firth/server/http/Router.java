package dev.firth.server.http;

import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.auth.Caller;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Finds what serves a method and a path. It is filled before the server starts. */
public final class Router {
  private static final String ANY_METHOD = "*";
  private static final String ANY_SEGMENT = "*";
  private static final String ANY_REST = "**";

  /** Serves a request. A {@link FirthException}, thrown or in the future, becomes an error. */
  public interface Endpoint {
    /** Called on {@code io}. The request's path holds the segments that wildcards matched. */
    CompletableFuture<ApiResponse> handle(ApiRequest request, Caller caller, Executor io);
  }

  /** An endpoint whose answers are short, and whose senders may have to wait for their turn. */
  public interface Upload extends Endpoint {
    /** What is to serve all of one connection's requests. */
    default Upload forConnection() {
      return this;
    }

    /**
     * Called on {@code io} before a body is read. Null means that it may be read at once. Otherwise
     * the future completes on {@code io}, with what is to handle the request or with a refusal.
     *
     * @param bytes the body's length, or negative if the sender has not said
     */
    @Nullable CompletableFuture<Endpoint> awaitTurn(
        List<String> path, HttpHeaders headers, long bytes, Caller caller, Executor io);
  }

  /** An endpoint that waits for the node to leave, which therefore cannot wait for it. */
  public interface Drain extends Endpoint {}

  /** A route that a request matched, with the segments that its wildcards took. */
  record Match(Endpoint endpoint, boolean needsToken, List<String> arguments) {}

  private record Route(String method, List<String> pattern, boolean needsToken, Endpoint endpoint) {
    boolean fits(List<String> path) {
      for (int i = 0; i < pattern.size(); i++) {
        String part = pattern.get(i);
        if (part.equals(ANY_REST)) {
          return true;
        }
        if (i == path.size() || !(part.equals(ANY_SEGMENT) || part.equals(path.get(i)))) {
          return false;
        }
      }
      return pattern.size() == path.size();
    }

    Match match(List<String> path) {
      List<String> arguments = new ArrayList<>();
      for (int i = 0; i < path.size(); i++) {
        if (i >= pattern.size() || pattern.get(i).startsWith(ANY_SEGMENT)) {
          arguments.add(path.get(i));
        }
      }
      return new Match(endpoint, needsToken, arguments);
    }
  }

  private final List<Route> routes = new ArrayList<>();
  private BiConsumer<String, FirthException> refusedWrites = (_, _) -> {};

  /**
   * Sets who is told, with the table, of a write or a stream that is refused before any endpoint
   * has answered it.
   */
  public void onRefusedWrite(BiConsumer<String, FirthException> listener) {
    refusedWrites = listener;
  }

  void refusedWrite(String table, FirthException refusal) {
    refusedWrites.accept(table, refusal);
  }

  /** In a pattern, a star is one segment and two are all the rest. A star is also any method. */
  public void add(String method, String pattern, Endpoint endpoint) {
    routes.add(new Route(method, Uris.segments(pattern), true, endpoint));
  }

  /** Adds a page that needs no token. Its caller is allowed nothing. */
  public void addPublic(String pattern, Endpoint endpoint) {
    routes.add(new Route("GET", Uris.segments(pattern), false, endpoint));
  }

  Match find(String method, List<String> path) {
    String wanted = method.equals("HEAD") ? "GET" : method;
    String hint = "";
    for (Route route : routes) {
      if (route.fits(path)) {
        if (route.method().equals(wanted) || route.method().equals(ANY_METHOD)) {
          return route.match(path);
        }
        hint = "; use " + route.method();
      }
    }
    throw new FirthException(
        ErrorCode.NOT_FOUND, "Nothing serves " + method + " /" + String.join("/", path) + hint);
  }
}
