package dev.firth.server.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Timeouts;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Map;

/** Turns answers and failures into HTTP. */
final class Responses {
  private Responses() {}

  static FullHttpResponse to(HttpRequest request, ApiResponse answer) {
    boolean bodiless = request.method().equals(HttpMethod.HEAD);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status()),
            bodiless ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(answer.body()));
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, answer.body().length);
    if (answer.status() == ErrorCode.UNAUTHENTICATED.httpStatus()) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    if (answer.status() == ErrorCode.OVERLOADED.httpStatus()) {
      headers.set(HttpHeaderNames.RETRY_AFTER, Timeouts.OVERDUE_MS / 1000);
    }
    answer.headers().forEach(headers::set);
    HttpUtil.setKeepAlive(headers, request.protocolVersion(), HttpUtil.isKeepAlive(request));
    if (!HttpUtil.isKeepAlive(request)) {
      HttpUtil.setKeepAlive(response, false);
    }
    return response;
  }

  /** Under {@code /iceberg}, an error takes the form that Iceberg's clients parse. */
  static FullHttpResponse error(HttpRequest request, Throwable error) {
    FirthException refusal = Refusals.of(error);
    int status = refusal.code().httpStatus();
    Object body =
        request.uri().startsWith("/iceberg")
            ? icebergError(status, icebergType(refusal), refusal.getMessage())
            : Receipt.refused(null, refusal);
    return to(request, ApiResponse.json(status, body));
  }

  /** For a call that is still being worked on as its node leaves. */
  static FullHttpResponse cutShort(HttpRequest request) {
    String message = "The node has left before this call ended, so its outcome is unknown";
    HttpUtil.setKeepAlive(request, false);
    // On 503, Iceberg before 1.10 sends a commit again, and then deletes its files.
    return request.uri().startsWith("/iceberg") && request.method().equals(HttpMethod.POST)
        ? to(
            request,
            ApiResponse.json(500, icebergError(500, "CommitStateUnknownException", message)))
        : error(request, new FirthException(ErrorCode.UNAVAILABLE, message));
  }

  private static Object icebergError(int status, String type, String message) {
    return Map.of("error", Map.of("message", message, "type", type, "code", status));
  }

  static FullHttpResponse interim(HttpResponseStatus status) {
    return new DefaultFullHttpResponse(HTTP_1_1, status);
  }

  private static String icebergType(FirthException refusal) {
    return switch (refusal.code()) {
      case UNAUTHENTICATED -> "NotAuthorizedException";
      case FORBIDDEN -> "ForbiddenException";
      default -> refusal.code().retry() ? "ServiceUnavailableException" : "BadRequestException";
    };
  }
}
