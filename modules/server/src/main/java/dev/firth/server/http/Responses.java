package dev.firth.server.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.IcebergCall;
import dev.firth.runtime.api.IcebergCall.Problem;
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
import java.nio.ByteBuffer;

/** Turns answers and failures into HTTP. */
final class Responses {
  private Responses() {}

  static FullHttpResponse to(HttpRequest request, ApiResponse answer) {
    boolean bodiless = request.method().equals(HttpMethod.HEAD);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status()),
            bodiless
                ? Unpooled.EMPTY_BUFFER
                : Unpooled.wrappedBuffer(answer.parts().toArray(ByteBuffer[]::new)));
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, answer.length());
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
    return to(
        request,
        isForCatalog(request)
            ? icebergCall(request)
                .failure(
                    new Problem(String.valueOf(refusal.getMessage()), icebergType(refusal), status),
                    false)
            : ApiResponse.json(status, Receipt.refused(null, refusal)));
  }

  /** For a call that is still being worked on as its node leaves. */
  static FullHttpResponse cutShort(HttpRequest request) {
    String message = "The node has left before this call ended, so its outcome is unknown";
    HttpUtil.setKeepAlive(request, false);
    return isForCatalog(request) && request.method().equals(HttpMethod.POST)
        ? to(request, IcebergCall.unknownOutcome(message))
        : error(request, new FirthException(ErrorCode.UNAVAILABLE, message));
  }

  private static boolean isForCatalog(HttpRequest request) {
    return request.uri().startsWith("/iceberg");
  }

  /** The path is not decoded, as that may be what has failed. */
  private static IcebergCall icebergCall(HttpRequest request) {
    return new IcebergCall(
        request.method().name(),
        Uris.rawSegments(request.uri()).skip(1).toList(),
        request.headers().get(IcebergCall.KEY_HEADER));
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
