package dev.firth.standin.s3;

import dev.firth.standin.bucket.S3Error;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The S3 operations that the stand-in has. */
enum Operation {
  GET("get", false),
  HEAD("head", false),
  PUT("put", true),
  DELETE("delete", true),
  LIST("list", false),
  DELETE_MANY("delete", true),
  CREATE_UPLOAD("multipart", true),
  PUT_PART("put", true),
  COMPLETE_UPLOAD("multipart", true),
  ABORT_UPLOAD("multipart", true),
  TOUCH_BUCKET("head", false),
  LOCATE_BUCKET("get", false),
  LIST_BUCKETS("list", false);

  private static final Set<String> KNOWN_PARAMETERS =
      Set.of(
          "continuation-token",
          "delete",
          "delimiter",
          "encoding-type",
          "fetch-owner",
          "list-type",
          "location",
          "marker",
          "max-keys",
          "partNumber",
          "prefix",
          "start-after",
          "uploadId",
          "uploads",
          "x-id");

  final String countedAs;
  final boolean writes;

  Operation(String countedAs, boolean writes) {
    this.countedAs = countedAs;
    this.writes = writes;
  }

  /** Refuses what it does not know: a put of tags must never be taken for a put of the object. */
  static Operation of(Request request) {
    for (String parameter : request.query().keySet()) {
      if (!KNOWN_PARAMETERS.contains(parameter)) {
        throw S3Error.notImplemented("?" + parameter);
      }
    }
    String method = request.http().method().name();
    Operation operation =
        request.key().isEmpty() ? onBucket(method, request) : onObject(method, request);
    if (operation == null) {
      throw S3Error.notImplemented("this " + method + " request");
    }
    if (request.header(Copies.SOURCE) != null && !operation.storesBody()) {
      throw S3Error.notImplemented("a copy by this " + method + " request");
    }
    return operation;
  }

  boolean storesBody() {
    return this == PUT || this == PUT_PART;
  }

  private static @Nullable Operation onBucket(String method, Request request) {
    if (request.bucket().isEmpty()) {
      return method.equals("GET") ? LIST_BUCKETS : null;
    }
    return switch (method) {
      case "GET" -> request.has("uploads") ? null : request.has("location") ? LOCATE_BUCKET : LIST;
      case "HEAD", "PUT" -> TOUCH_BUCKET;
      case "POST" -> request.has("delete") ? DELETE_MANY : null;
      default -> null;
    };
  }

  private static @Nullable Operation onObject(String method, Request request) {
    if (request.has("uploadId")) {
      return switch (method) {
        case "PUT" -> PUT_PART;
        case "POST" -> COMPLETE_UPLOAD;
        case "DELETE" -> ABORT_UPLOAD;
        default -> null;
      };
    }
    if (request.has("partNumber")) {
      return null;
    }
    return switch (method) {
      case "GET" -> GET;
      case "HEAD" -> HEAD;
      case "PUT" -> PUT;
      case "DELETE" -> request.condition().isPresent() ? null : DELETE;
      case "POST" -> request.has("uploads") ? CREATE_UPLOAD : null;
      default -> null;
    };
  }
}
