package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.firth.standin.bucket.Condition;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.Entry;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The head of a path-style request. */
record Request(HttpRequest http, String path, Map<String, List<String>> query) {
  private static final int MAX_KEY_BYTES = 1024;
  private static final int MAX_PARAMETERS = 64;
  private static final long MAX_HOLLOW_BYTES = 5L << 40;
  private static final Set<String> STORED_HEADERS =
      Set.of("cache-control", "content-disposition", "content-language", "content-type");

  static Request parse(HttpRequest http) {
    try {
      QueryStringDecoder uri =
          new QueryStringDecoder(http.uri(), UTF_8, true, MAX_PARAMETERS, true);
      if (!uri.path().startsWith("/")) {
        throw new IllegalArgumentException("it must start with a slash");
      }
      return new Request(http, uri.path(), uri.parameters());
    } catch (IllegalArgumentException e) {
      throw new S3Error(400, "InvalidURI", "The request's path is malformed: " + e.getMessage());
    }
  }

  String bucket() {
    int slash = path.indexOf('/', 1);
    return path.substring(1, slash < 0 ? path.length() : slash);
  }

  /** Empty when the request is about the bucket. */
  String key() {
    int slash = path.indexOf('/', 1);
    return slash < 0 ? "" : checkKey(path.substring(slash + 1));
  }

  static String checkKey(String key) {
    if (ByteBufUtil.utf8Bytes(key) > MAX_KEY_BYTES) {
      throw new S3Error(400, "KeyTooLongError", "A key may have at most 1,024 bytes.");
    }
    return key;
  }

  @Nullable String header(String name) {
    return http.headers().get(name);
  }

  boolean has(String parameter) {
    return query.containsKey(parameter);
  }

  /** Empty when it is absent. */
  String parameter(String name) {
    return has(name) ? requireNonNull(query.get(name)).getFirst() : "";
  }

  Condition condition() {
    return new Condition(header("if-match"), header("if-none-match"));
  }

  /** The headers that are kept with an object and returned with it. */
  Map<String, String> storedHeaders() {
    Map<String, String> stored = new HashMap<>();
    for (Map.Entry<String, String> header : http.headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (STORED_HEADERS.contains(name) || name.startsWith("x-amz-meta-")) {
        stored.put(name, header.getValue());
      }
    }
    String hollow = header(Entry.HOLLOW);
    long zeros = hollow == null ? 0 : number(Entry.HOLLOW, hollow);
    if (zeros > MAX_HOLLOW_BYTES) {
      throw S3Error.invalid("An object has at most 5 TiB.");
    }
    return Entry.withHollowBytes(stored, zeros);
  }

  static long number(String name, @Nullable String text) {
    try {
      long number = Long.parseLong(String.valueOf(text));
      if (number >= 0) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw S3Error.invalid(name + " must be a whole number.");
    }
    throw S3Error.invalid(name + " must not be negative.");
  }
}
