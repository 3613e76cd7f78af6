package dev.firth.server.http;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Takes a request's target apart. */
final class Uris {
  private Uris() {}

  /** Iceberg's Java client encodes a path as a form: a plus in it is a space. */
  static List<String> segments(HttpRequest request) {
    boolean form = request.headers().get("x-client-version", "").startsWith("Apache Iceberg");
    return segments(form ? request.uri().replace("+", "%20") : request.uri());
  }

  /** Each segment is decoded alone, so that an escaped slash stays inside its segment. */
  static List<String> segments(String uri) {
    try {
      return rawSegments(uri).map(raw -> new QueryStringDecoder(raw).path()).toList();
    } catch (IllegalArgumentException _) {
      throw badEscape();
    }
  }

  static Stream<String> rawSegments(String uri) {
    return Stream.of(new QueryStringDecoder(uri).rawPath().split("/", 0))
        .filter(raw -> !raw.isEmpty());
  }

  static Map<String, String> query(String uri) {
    Map<String, String> query = new HashMap<>();
    try {
      new QueryStringDecoder(uri).parameters().forEach((k, all) -> query.put(k, all.getFirst()));
    } catch (IllegalArgumentException _) {
      throw badEscape();
    }
    return query;
  }

  private static FirthException badEscape() {
    return new FirthException(ErrorCode.INVALID, "The URL has a bad percent escape");
  }
}
