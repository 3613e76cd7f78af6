package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.StoreException;
import dev.firth.store.VersionPage;
import dev.firth.store.http.Reply;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Looks for the old versions of the objects under a prefix. */
record Versions(
    Function<S3Request, CompletableFuture<Reply>> send, String bucketPath, String prefix) {
  /**
   * Whether versioning is on, or was once. A store that will not tell is judged by one of its
   * objects, so a bucket without versioning needs no further right.
   */
  CompletableFuture<Boolean> mayExist(String key) {
    return send.apply(new S3Request(SdkHttpMethod.GET, bucketPath + "/").query("versioning", ""))
        .thenApply(
            reply -> !Outcomes.document(reply, "VersioningConfiguration").text("Status").isEmpty())
        .exceptionallyCompose(error -> isRefusal(error) ? hasVersionId(key) : failedFuture(error));
  }

  /** A store that refuses the listing may have versions of any age. */
  CompletableFuture<VersionPage> list(VersionPage.@Nullable Cursor after) {
    S3Request request =
        new S3Request(SdkHttpMethod.GET, bucketPath + "/")
            .query("versions", "")
            .query("encoding-type", "url")
            .query("prefix", prefix);
    if (after != null) {
      request.query("key-marker", after.key()).query("version-id-marker", after.versionId());
    }
    return send.apply(request)
        .thenApply(reply -> page(Outcomes.document(reply, "ListVersionsResult"), after))
        .exceptionallyCompose(
            error ->
                isRefusal(error)
                    ? completedFuture(new VersionPage(Long.MIN_VALUE, Map.of(), null))
                    : failedFuture(error));
  }

  private static boolean isRefusal(Throwable error) {
    return Futures.cause(error) instanceof StoreException e && !e.retry();
  }

  private CompletableFuture<Boolean> hasVersionId(String key) {
    return send.apply(new S3Request(SdkHttpMethod.HEAD, bucketPath + "/" + prefix + key))
        .thenApply(
            reply -> {
              Outcomes.requireSuccess(reply);
              return reply.headers().contains("x-amz-version-id");
            });
  }

  /** A key's entries come newest first, so each old version follows the one that replaced it. */
  private VersionPage page(Xml result, VersionPage.@Nullable Cursor after) {
    long previousMs = after == null ? 0 : after.modifiedMs();
    boolean renewable = after != null && after.renewable();
    long firstReplacedMs = Long.MAX_VALUE;
    Map<String, Long> undated = new HashMap<>();
    for (Xml entry : result.all("Version", "DeleteMarker")) {
      long ownMs = Instant.parse(entry.text("LastModified")).toEpochMilli();
      if (entry.name().equals("Version") && !entry.text("IsLatest").equals("true")) {
        firstReplacedMs = Math.min(firstReplacedMs, previousMs);
        if (renewable) {
          undated.put(decode(result, entry.text("Key")).substring(prefix.length()), ownMs);
        }
      }
      previousMs = ownMs;
      renewable = entry.text("VersionId").equals("null");
    }
    if (!result.text("IsTruncated").equals("true")) {
      return new VersionPage(firstReplacedMs, undated, null);
    }
    String key = decode(result, result.text("NextKeyMarker"));
    return new VersionPage(
        firstReplacedMs,
        undated,
        new VersionPage.Cursor(key, result.text("NextVersionIdMarker"), previousMs, renewable));
  }

  private static String decode(Xml result, String key) {
    return result.text("EncodingType").equals("url") ? URLDecoder.decode(key, UTF_8) : key;
  }
}
