package dev.firth.server.status;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The status page's files. They hold no data: the page asks the API, with a token if need be. */
public final class StatusPage {
  private static final String POLICY =
      "default-src 'self'; img-src 'self' data:; form-action 'none'; frame-ancestors 'none'";

  private StatusPage() {}

  public static void addTo(Router router) {
    add(router, "/", "index.html", "text/html");
    add(router, "/status.css", "status.css", "text/css");
    for (String script : List.of("status.js", "elements.js", "cluster.js", "imports.js")) {
      add(router, "/" + script, script, "text/javascript");
    }
  }

  private static void add(Router router, String path, String file, String type) {
    try (InputStream in = requireNonNull(StatusPage.class.getResourceAsStream(file))) {
      Map<String, String> headers =
          Map.of("content-type", type + "; charset=utf-8", "content-security-policy", POLICY);
      ApiResponse page = new ApiResponse(200, headers, in.readAllBytes());
      router.addPublic(path, (_, _, _) -> CompletableFuture.completedFuture(page));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
