package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.WriteFailedException;
import dev.firth.store.StoreException;
import dev.firth.store.s3.Xml;
import dev.firth.wire.FirthException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An answer. It is either sent or discarded, once. */
final class Response {
  private static final Logger LOG = LoggerFactory.getLogger(Response.class);

  private final HttpResponse head;
  private byte[] bytes = {};
  private @Nullable Download download;

  Response(int status) {
    head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
  }

  static Response xml(Xml document) {
    return new Response(200).body("application/xml", document.document().getBytes(UTF_8));
  }

  static Response json(Object value) {
    return new Response(200).body("application/json", Json.write(value));
  }

  static Response failure(Throwable failure) {
    S3Error error =
        switch (Futures.cause(failure)) {
          case S3Error known -> known;
          case StoreException peer -> S3Error.unavailable(String.valueOf(peer.getMessage()));
          case WriteFailedException disk -> S3Error.unavailable(String.valueOf(disk.getMessage()));
          case FirthException json -> S3Error.invalid(String.valueOf(json.getMessage()));
          case Throwable other -> {
            LOG.error("A request failed", other);
            yield new S3Error(500, "InternalError", other.toString());
          }
        };
    Xml document =
        new Xml("Error")
            .add("Code", error.code())
            .add("Message", String.valueOf(error.getMessage()));
    return new Response(error.status())
        .body("application/xml", document.document().getBytes(UTF_8));
  }

  static String quoted(String etag) {
    return '"' + etag + '"';
  }

  int status() {
    return head.status().code();
  }

  long bodyBytes() {
    return download == null ? bytes.length : download.length();
  }

  Response header(String name, Object value) {
    head.headers().set(name, value);
    return this;
  }

  Response body(Download body) {
    download = body;
    return header("Content-Length", body.length());
  }

  void send(Channel channel) {
    if (!HttpUtil.isContentLengthSet(head)) {
      header("Content-Length", bytes.length);
    }
    var _ = channel.write(head);
    try {
      var _ =
          download == null ? channel.write(Unpooled.wrappedBuffer(bytes)) : download.write(channel);
      channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(_ -> discard());
    } catch (IOException e) {
      LOG.error("Could not read an object", e);
      channel.close().addListener(_ -> discard());
    }
  }

  void discard() {
    if (download != null) {
      download.entry().release();
    }
  }

  private Response body(String type, byte[] body) {
    bytes = body;
    return header("Content-Type", type);
  }
}
