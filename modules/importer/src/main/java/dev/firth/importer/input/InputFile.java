package dev.firth.importer.input;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One version of a file.
 *
 * @param uri an absolute path, or an {@code s3://} URI
 * @param etag of an object. Its time does not tell versions apart: S3 gives that in seconds, and
 *     dates an upload in parts by its start. Null on a disk, and in the plans of earlier releases.
 * @param resolved the path that links lead to, if it is another. A table remembers the file by it.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record InputFile(
    String uri, long size, long modifiedMs, @Nullable String etag, @Nullable String resolved) {
  public InputFile(String uri, long size, long modifiedMs, @Nullable String etag) {
    this(uri, size, modifiedMs, etag, null);
  }

  public InputFile withResolved(@Nullable String path) {
    return new InputFile(uri, size, modifiedMs, etag, uri.equals(path) ? null : path);
  }

  public Range whole() {
    return new Range(this, 0, size);
  }

  /** Whether the file that is there now is this version. */
  public boolean isStill(InputFile now) {
    return size == now.size
        && modifiedMs == now.modifiedMs
        && (etag == null || etag.equals(now.etag));
  }
}
