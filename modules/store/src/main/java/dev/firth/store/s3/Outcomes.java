package dev.firth.store.s3;

import dev.firth.store.Blob;
import dev.firth.store.PutResult;
import dev.firth.store.StoreException;
import dev.firth.store.http.Reply;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What S3's responses mean. */
final class Outcomes {
  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409);
  private static final Set<String> PASSING_CODES =
      Set.of(
          "BadDigest",
          "ExpiredToken",
          "IncompleteBody",
          "InternalError",
          "RequestTimeout",
          "RequestTimeTooSkewed",
          "TokenRefreshRequired");

  /** S3's, KMS's, and MinIO's. */
  private static final Set<String> THROTTLING_CODES =
      Set.of(
          "SlowDown",
          "ThrottlingException",
          "KMS.ThrottlingException",
          "SlowDownRead",
          "SlowDownWrite");

  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes [-\\d]+/(\\d{1,18})");

  private Outcomes() {}

  static Optional<Blob> object(Reply reply) {
    return switch (reply.status()) {
      case 200 -> Optional.of(new Blob(reply.body(), etag(reply), reply.body().length));
      case 206 -> Optional.of(new Blob(reply.body(), etag(reply), wholeSize(reply)));
      default -> {
        if (absent(reply)) {
          yield Optional.empty();
        }
        throw failure(reply);
      }
    };
  }

  /** Cuts a response to the range that was wanted, whether or not the store honoured it. */
  static Optional<Blob> range(Reply reply, long offset, int length) {
    return object(reply)
        .map(
            blob -> {
              int size = blob.bytes().length;
              int from =
                  reply.status() == 206
                      ? 0
                      : Math.clamp(offset < 0 ? size + offset : offset, 0, size);
              int to = Math.clamp((long) from + length, from, size);
              return to - from == size
                  ? blob
                  : new Blob(
                      Arrays.copyOfRange(blob.bytes(), from, to), blob.etag(), blob.objectSize());
            });
  }

  /** No bytes, with what a HEAD response says of the object. */
  static Blob description(Reply reply) {
    if (reply.status() != 200) {
      throw new StoreException("the object changed while it was read", true);
    }
    long size = Long.parseLong(reply.headers().get(HttpHeaderNames.CONTENT_LENGTH));
    return new Blob(new byte[0], etag(reply), size);
  }

  static PutResult conditionalPut(Reply reply, boolean ifMatch) {
    if (reply.status() == 200) {
      return new PutResult.Won(etag(reply));
    }
    if (reply.status() == 412 || (ifMatch && absent(reply))) {
      return new PutResult.Lost();
    }
    throw failure(reply);
  }

  static void requireSuccess(Reply reply) {
    if (reply.status() / 100 != 2) {
      throw failure(reply);
    }
  }

  /** A successful response's XML. S3 may put an error in a 200. */
  static Xml document(Reply reply, String root) {
    requireSuccess(reply);
    return Xml.parse(reply.body())
        .filter(xml -> xml.name().equals(root))
        .orElseThrow(() -> new StoreException("the response is not a " + root, true));
  }

  /** One key's failure in a batch delete. */
  static StoreException failure(Xml error) {
    return failure(error.text("Key") + ": " + describe(error), 200, error);
  }

  private static StoreException failure(Reply reply) {
    Xml error = error(reply);
    int status = reply.status();
    String region = reply.headers().get("x-amz-bucket-region");
    String hint = status == 301 && region != null ? " The bucket's region is " + region : "";
    return failure("HTTP " + status + " " + describe(error) + hint, status, error);
  }

  private static StoreException failure(String message, int status, Xml error) {
    if (status == 429 || THROTTLING_CODES.contains(error.text("Code"))) {
      return StoreException.slowDown(message);
    }
    return new StoreException(
        message,
        (status >= 500 && status != 501)
            || PASSING_STATUSES.contains(status)
            || PASSING_CODES.contains(error.text("Code")));
  }

  /** A 404 for a missing bucket, or from a proxy, says nothing about the key. */
  static boolean absent(Reply reply) {
    return reply.status() == 404 && error(reply).text("Code").equals("NoSuchKey");
  }

  private static Xml error(Reply reply) {
    return Xml.parse(reply.body()).orElseGet(() -> new Xml("Error"));
  }

  private static String describe(Xml error) {
    return (error.text("Code") + " " + error.text("Message")).strip();
  }

  private static String etag(Reply reply) {
    String etag = reply.headers().get(HttpHeaderNames.ETAG);
    if (etag == null) {
      throw new StoreException("the response has no ETag", true);
    }
    return etag;
  }

  private static long wholeSize(Reply reply) {
    Matcher range = CONTENT_RANGE.matcher(reply.headers().get(HttpHeaderNames.CONTENT_RANGE, ""));
    if (!range.matches()) {
      throw new StoreException("the response has no valid Content-Range", true);
    }
    return Long.parseLong(range.group(1));
  }
}
