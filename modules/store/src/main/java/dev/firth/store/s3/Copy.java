package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.http.Reply;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One copy that the store makes for itself, if the source still has its ETag.
 *
 * @param source the bucket's name and the whole key
 */
record Copy(Router router, String bucketPath, String source, String etag, String key) {
  static final String SOURCE = "x-amz-copy-source";

  private static final long PATIENCE_MS = 12_000;

  /** A store may be silent until it has copied everything, at no less than 5 MB a second. */
  private static final long LEAST_BYTES_PER_MS = 5_000;

  CompletableFuture<Boolean> run(long size, long partBytes) {
    if (size > partBytes) {
      return inParts(size, partBytes);
    }
    return send(copying(), size)
        .thenApply(
            reply -> {
              if (changed(reply)) {
                return false;
              }
              Outcomes.document(reply, "CopyObjectResult");
              return true;
            });
  }

  private CompletableFuture<Boolean> inParts(long size, long partBytes) {
    return send(request(SdkHttpMethod.POST).query("uploads", ""), 0)
        .thenApply(r -> Outcomes.document(r, "InitiateMultipartUploadResult").text("UploadId"))
        .thenCompose(
            upload ->
                partsFrom(0, size, partBytes, upload, new Xml("CompleteMultipartUpload"))
                    .whenComplete(
                        (copied, error) -> {
                          if (error != null || !copied) {
                            abort(upload);
                          }
                        }));
  }

  private CompletableFuture<Boolean> partsFrom(
      long start, long size, long partBytes, String upload, Xml parts) {
    if (start == size) {
      S3Request complete =
          request(SdkHttpMethod.POST)
              .query("uploadId", upload)
              .body(ByteBuffer.wrap(parts.document().getBytes(UTF_8)));
      return send(complete, partBytes)
          .thenApply(reply -> Outcomes.document(reply, "CompleteMultipartUploadResult"))
          .thenApply(_ -> true);
    }
    long end = Math.min(size, start + partBytes);
    long number = start / partBytes + 1;
    S3Request part =
        copying()
            .query("uploadId", upload)
            .query("partNumber", Long.toString(number))
            .header(SOURCE + "-range", "bytes=" + start + "-" + (end - 1));
    return send(part, end - start)
        .thenCompose(
            reply -> {
              if (changed(reply)) {
                return completedFuture(false);
              }
              String made = Outcomes.document(reply, "CopyPartResult").text("ETag");
              parts.add(new Xml("Part").add("PartNumber", number).add("ETag", made));
              return partsFrom(end, size, partBytes, upload, parts);
            });
  }

  private void abort(String upload) {
    Futures.logFailure(
        send(request(SdkHttpMethod.DELETE).query("uploadId", upload), 0),
        "Aborting the copy to " + key);
  }

  private static boolean changed(Reply reply) {
    return reply.status() == 412 || Outcomes.absent(reply);
  }

  private S3Request copying() {
    return request(SdkHttpMethod.PUT)
        .header(SOURCE, SdkHttpUtils.urlEncodeIgnoreSlashes("/" + source))
        .header(SOURCE + "-if-match", etag);
  }

  private S3Request request(SdkHttpMethod method) {
    return new S3Request(method, bucketPath + "/" + key);
  }

  private CompletableFuture<Reply> send(S3Request request, long bytes) {
    return router.send(key, request, PATIENCE_MS + bytes / LEAST_BYTES_PER_MS);
  }
}
