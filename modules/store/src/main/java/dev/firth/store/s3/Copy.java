package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.CopyPlan;
import dev.firth.store.StoreException;
import dev.firth.store.http.Reply;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One copy that the store makes for itself, if the source still has its ETag.
 *
 * @param source the bucket's name and the whole key
 */
record Copy(
    Router router,
    Encryption encryption,
    String bucketPath,
    String source,
    String etag,
    String key) {
  static final String SOURCE = "x-amz-copy-source";

  private static final long PATIENCE_MS = 12_000;

  /** A store may be silent until it has copied everything, at no less than 5 MB a second. */
  private static final long LEAST_BYTES_PER_MS = 5_000;

  /** One of thousands of parts often fails, which must not cost all the others. */
  private static final int PART_TRIES = 8;

  private static final long FIRST_PAUSE_MS = 50;

  CompletableFuture<Boolean> run(CopyPlan plan) {
    if (plan.parts() > 1) {
      return inParts(plan);
    }
    return send(encryption.askedOn(copying()), plan.bytes())
        .thenApply(
            reply -> {
              if (changed(reply)) {
                return false;
              }
              Outcomes.document(reply, "CopyObjectResult");
              return true;
            });
  }

  private CompletableFuture<Boolean> inParts(CopyPlan plan) {
    return send(encryption.askedOn(request(SdkHttpMethod.POST).query("uploads", "")), 0)
        .thenApply(r -> Outcomes.document(r, "InitiateMultipartUploadResult").text("UploadId"))
        .thenCompose(
            upload ->
                new Parts(plan, upload)
                    .copy()
                    .whenComplete(
                        (copied, error) -> {
                          if (error != null || !copied) {
                            abort(upload);
                          }
                        }));
  }

  /** Several lanes each take the next part, until none is left or one has failed. */
  private final class Parts {
    private final CopyPlan plan;
    private final String upload;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicReferenceArray<String> etags;

    Parts(CopyPlan plan, String upload) {
      this.plan = plan;
      this.upload = upload;
      this.etags = new AtomicReferenceArray<>(plan.parts());
    }

    CompletableFuture<Boolean> copy() {
      return Futures.map(
              IntStream.range(0, plan.atOnce()).boxed().toList(),
              _ -> lane().whenComplete((_, _) -> next.set(plan.parts())))
          .thenCompose(lanes -> lanes.contains(false) ? completedFuture(false) : complete());
    }

    private CompletableFuture<Boolean> lane() {
      int index = next.getAndIncrement();
      if (index >= plan.parts()) {
        return completedFuture(true);
      }
      return retrying(() -> part(index), 1, StoreException::retry)
          .thenCompose(copied -> copied ? lane() : completedFuture(false));
    }

    private CompletableFuture<Boolean> part(int index) {
      long start = index * plan.partBytes();
      long end = Math.min(plan.bytes(), start + plan.partBytes());
      S3Request part =
          copying()
              .query("uploadId", upload)
              .query("partNumber", Integer.toString(index + 1))
              .header(SOURCE + "-range", "bytes=" + start + "-" + (end - 1));
      return send(part, end - start)
          .thenApply(
              reply -> {
                if (changed(reply)) {
                  return false;
                }
                etags.set(index, Outcomes.document(reply, "CopyPartResult").text("ETag"));
                return true;
              });
    }

    private CompletableFuture<Boolean> complete() {
      Xml parts = new Xml("CompleteMultipartUpload");
      for (int i = 0; i < plan.parts(); i++) {
        parts.add(new Xml("Part").add("PartNumber", i + 1).add("ETag", etags.get(i)));
      }
      byte[] body = parts.document().getBytes(UTF_8);
      return retrying(
          () ->
              send(
                      request(SdkHttpMethod.POST)
                          .query("uploadId", upload)
                          .body(ByteBuffer.wrap(body)),
                      plan.partBytes())
                  .thenApply(reply -> Outcomes.document(reply, "CompleteMultipartUploadResult"))
                  .thenApply(_ -> true),
          1,
          StoreException::throttled);
    }
  }

  private static <T> CompletableFuture<T> retrying(
      Supplier<CompletableFuture<T>> request, int tries, Predicate<StoreException> worthIt) {
    return request
        .get()
        .exceptionallyCompose(
            error -> {
              if (tries == PART_TRIES
                  || !(Futures.cause(error) instanceof StoreException e && worthIt.test(e))) {
                return CompletableFuture.failedFuture(error);
              }
              Executor later =
                  CompletableFuture.delayedExecutor(FIRST_PAUSE_MS << tries, TimeUnit.MILLISECONDS);
              return Futures.enter(later, () -> retrying(request, tries + 1, worthIt));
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
