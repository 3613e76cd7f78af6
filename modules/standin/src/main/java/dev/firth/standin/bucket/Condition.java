package dev.firth.standin.bucket;

import dev.firth.standin.disk.Entry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A request's If-Match and If-None-Match headers. */
public record Condition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
  public boolean isPresent() {
    return ifMatch != null || ifNoneMatch != null;
  }

  /** Throws unless the object may be read; tells whether the reader lacks this version. */
  public boolean checkRead(Entry current) {
    if (ifMatch != null && !matches(ifMatch, current)) {
      throw S3Error.preconditionFailed();
    }
    return ifNoneMatch == null || !matches(ifNoneMatch, current);
  }

  void checkWrite(@Nullable Entry current) {
    if (ifNoneMatch != null && !ifNoneMatch.equals("*")) {
      throw S3Error.notImplemented("If-None-Match on a write with anything but *");
    }
    if (current == null && ifMatch != null) {
      throw S3Error.noSuchKey();
    }
    if (current != null && !checkRead(current)) {
      throw S3Error.preconditionFailed();
    }
  }

  static boolean matches(String header, Entry entry) {
    return Arrays.stream(header.replace("\"", "").split(","))
        .map(String::strip)
        .anyMatch(etag -> etag.equals("*") || etag.equals(entry.etag()));
  }
}
