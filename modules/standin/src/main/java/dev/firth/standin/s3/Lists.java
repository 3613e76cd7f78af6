package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.standin.bucket.Listing;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.group.WholeBucket;
import dev.firth.store.s3.Xml;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** ListObjects, in both versions. */
final class Lists {
  private static final int MAX_KEYS = 1000;
  static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final Request request;
  private final int maxKeys;

  private Lists(Request request) {
    this.request = request;
    this.maxKeys =
        request.has("max-keys")
            ? (int) Math.min(MAX_KEYS, Request.number("max-keys", request.parameter("max-keys")))
            : MAX_KEYS;
  }

  static CompletableFuture<Response> answer(Request request, WholeBucket bucket) {
    Lists list = new Lists(request);
    // One item more than is wanted shows whether the list goes on.
    Listing listing =
        new Listing(
            request.parameter("prefix"),
            request.parameter("delimiter"),
            list.after(),
            list.maxKeys + 1);
    return bucket.list(listing).thenApply(page -> Response.xml(list.document(page.items())));
  }

  private String after() {
    if (!request.has("continuation-token")) {
      return request.parameter(request.has("list-type") ? "start-after" : "marker");
    }
    try {
      return new String(
          Base64.getUrlDecoder().decode(request.parameter("continuation-token")), UTF_8);
    } catch (IllegalArgumentException e) {
      throw S3Error.invalid("The continuation token is not one that this store gave.");
    }
  }

  private Xml document(List<Listing.Item> found) {
    List<Listing.Item> items = found.subList(0, Math.min(found.size(), maxKeys));
    boolean truncated = maxKeys > 0 && found.size() > maxKeys;
    Xml result =
        new Xml("ListBucketResult")
            .add("Name", request.bucket())
            .add("Prefix", escaped(request.parameter("prefix")))
            .add("MaxKeys", maxKeys)
            .add("KeyCount", items.size())
            .add("IsTruncated", truncated);
    if (request.has("delimiter")) {
      result.add("Delimiter", escaped(request.parameter("delimiter")));
    }
    if (request.has("encoding-type")) {
      result.add("EncodingType", "url");
    }
    if (truncated && request.has("list-type")) {
      byte[] last = items.getLast().key().getBytes(UTF_8);
      result.add("NextContinuationToken", Base64.getUrlEncoder().encodeToString(last));
    } else if (truncated) {
      result.add("NextMarker", escaped(items.getLast().key()));
    }
    items.stream()
        .sorted(Comparator.comparing(item -> item.etag() == null))
        .forEach(item -> result.add(element(item)));
    return result;
  }

  private Xml element(Listing.Item item) {
    if (item.etag() == null) {
      return new Xml("CommonPrefixes").add("Prefix", escaped(item.key()));
    }
    return new Xml("Contents")
        .add("Key", escaped(item.key()))
        .add("LastModified", TIME.format(Instant.ofEpochMilli(item.modifiedMs())))
        .add("ETag", Response.quoted(item.etag()))
        .add("Size", item.size())
        .add("StorageClass", "STANDARD");
  }

  private String escaped(String text) {
    return request.has("encoding-type") ? SdkHttpUtils.urlEncodeIgnoreSlashes(text) : text;
  }
}
