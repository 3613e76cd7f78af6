package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.CopyPlan;
import dev.firth.store.Listed;
import dev.firth.store.NetworkStore;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import dev.firth.store.VersionPage;
import dev.firth.store.http.Attempt;
import dev.firth.store.http.Connections;
import dev.firth.store.http.Reply;
import dev.firth.store.http.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.Md5Utils;

/** A store that speaks the S3 protocol. It repeats no request but for the parts of a copy. */
public final class S3Store implements NetworkStore, AutoCloseable {
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);
  private static final long PATIENCE_MS = 5_000;

  /** Lists and deletes of a thousand keys take S3 seconds. */
  private static final long BULK_PATIENCE_MS = 12_000;

  private final String root;
  private final String bucket;
  private final String bucketPath;
  private final String prefix;
  private final Encryption encryption;
  private final Connections connections;
  private final Router router;

  /** Copies hold their connections for seconds, and must leave the log its own. */
  private final Connections copyConnections;

  private final Router copyRouter;
  private final Attempt attempt;
  private volatile boolean bareEtags;
  private volatile boolean looksBeforeSwaps;
  private @Nullable EventLoopGroup ownGroup;

  public S3Store(S3Settings settings) {
    this(Transport.newGroup("s3", THREADS), settings);
  }

  /** Runs on the caller's event loops, which must outlive the store. */
  public S3Store(S3Settings settings, EventLoopGroup group) {
    prefix = settings.prefix();
    root = "s3://" + settings.bucket() + "/" + prefix;
    encryption = settings.encryption();
    bucket = settings.bucket();
    bucketPath = settings.bucketPath();
    connections = new Connections(group);
    copyConnections = new Connections(group);
    S3Caller caller = new S3Caller(group, connections, settings.region(), settings.credentials());
    router = new Router(settings.origin(), caller);
    copyRouter = new Router(settings.origin(), caller.over(copyConnections));
    attempt = Attempt.PLAIN;
  }

  private S3Store(S3Store shared, Attempt attempt) {
    this.prefix = shared.prefix;
    this.root = shared.root;
    this.encryption = shared.encryption;
    this.bucket = shared.bucket;
    this.bucketPath = shared.bucketPath;
    this.connections = shared.connections;
    this.copyConnections = shared.copyConnections;
    this.router = shared.router;
    this.copyRouter = shared.copyRouter;
    this.bareEtags = shared.bareEtags;
    this.looksBeforeSwaps = shared.looksBeforeSwaps;
    this.attempt = attempt;
  }

  private S3Store(EventLoopGroup ownGroup, S3Settings settings) {
    this(settings, ownGroup);
    this.ownGroup = ownGroup;
  }

  @Override
  public Store forTry(boolean newConnection, Runnable bodySent) {
    return new S3Store(this, new Attempt(newConnection, bodySent));
  }

  @Override
  public int processes() {
    return router.layout().endpoints().size();
  }

  @Override
  public int processOf(String key) {
    return router.layout().holder(prefix + key);
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    return send(key, request(SdkHttpMethod.GET, key)).thenApply(Outcomes::object);
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    String range =
        offset < 0
            ? "bytes=" + offset
            : "bytes=" + offset + "-" + (offset + Math.max(length, 1) - 1);
    return send(key, request(SdkHttpMethod.GET, key).header("Range", range))
        .thenCompose(
            reply ->
                reply.status() == 416
                    ? send(key, request(SdkHttpMethod.HEAD, key))
                        .thenApply(head -> Optional.of(Outcomes.description(head)))
                    : completedFuture(Outcomes.range(reply, offset, length)));
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return send(key, request(SdkHttpMethod.GET, key).header("If-None-Match", known.etag()))
        .thenApply(reply -> reply.status() == 304 ? Optional.of(known) : Outcomes.object(reply));
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    return upload(key, request(SdkHttpMethod.PUT, key), body).thenAccept(Outcomes::requireSuccess);
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, @Nullable String etag, ByteBuf body) {
    S3Request request = request(SdkHttpMethod.PUT, key);
    if (etag == null) {
      request.header("If-None-Match", "*");
    } else {
      request.header("If-Match", bareEtags ? etag.replace("\"", "") : etag);
    }
    body.retain();
    return (etag != null && looksBeforeSwaps ? exists(key) : completedFuture(true))
        .thenCompose(
            mayWin ->
                mayWin
                    ? upload(key, request, body)
                        .thenApply(reply -> Outcomes.conditionalPut(reply, etag != null))
                    : completedFuture(new PutResult.Lost()))
        .whenComplete((_, _) -> body.release())
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof StoreException e && e.retry()
                    ? completedFuture(PutResult.Unknown.after(e))
                    : CompletableFuture.failedFuture(error));
  }

  @Override
  public CompletableFuture<Boolean> copy(String from, String etag, long size, String to) {
    return copy(from, etag, size, to, CopyPlan.of(size).partBytes());
  }

  /** As {@link #copy(String, String, long, String)}, in parts of up to this size. */
  public CompletableFuture<Boolean> copy(
      String from, String etag, long size, String to, long partBytes) {
    return new Copy(
            copyRouter, encryption, bucketPath, bucket + "/" + prefix + from, etag, prefix + to)
        .run(new CopyPlan(size, partBytes));
  }

  @Override
  public CompletableFuture<List<Listed>> list(String under, String after) {
    S3Request first = listRequest(under, PAGE);
    return fillPage(
        under,
        after.isEmpty() ? first : first.query("start-after", prefix + after),
        new ArrayList<>());
  }

  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    if (keys.isEmpty()) {
      return Futures.done();
    }
    Xml batch = new Xml("Delete").add("Quiet", true);
    keys.forEach(key -> batch.add(new Xml("Object").add("Key", prefix + key)));
    byte[] body = batch.document().getBytes(UTF_8);
    S3Request request =
        new S3Request(SdkHttpMethod.POST, bucketPath + "/")
            .query("delete", "")
            .header("Content-MD5", Md5Utils.md5AsBase64(body))
            .body(ByteBuffer.wrap(body));
    return router
        .send(prefix + keys.getFirst(), request, BULK_PATIENCE_MS)
        .thenAccept(
            reply -> {
              List<Xml> errors = Outcomes.document(reply, "DeleteResult").all("Error");
              if (!errors.isEmpty()) {
                throw partFailure(errors, keys);
              }
            });
  }

  @Override
  public CompletableFuture<Boolean> isVersioned(String key) {
    return versions(key).mayExist(key);
  }

  @Override
  public CompletableFuture<VersionPage> listVersions(VersionPage.@Nullable Cursor after) {
    return versions("").list(after);
  }

  @Override
  public boolean unquoteEtags() {
    bareEtags = true;
    return true;
  }

  @Override
  public boolean lookBeforeSwaps() {
    looksBeforeSwaps = true;
    return true;
  }

  @Override
  public boolean swapsMayCreate() {
    return looksBeforeSwaps;
  }

  @Override
  public String root() {
    return root;
  }

  @Override
  public void close() {
    connections.close();
    copyConnections.close();
    if (ownGroup != null) {
      ownGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private Versions versions(String key) {
    return new Versions(
        request -> router.send(prefix + key, request, BULK_PATIENCE_MS), bucketPath, prefix);
  }

  private CompletableFuture<Boolean> exists(String key) {
    return getRange(key, 0, 1).thenApply(Optional::isPresent);
  }

  /** A failure that is final goes first. If a key is not understood, all count as failed. */
  private StoreException partFailure(List<Xml> errors, List<String> keys) {
    StoreException failure =
        errors.stream()
            .map(Outcomes::failure)
            .min(Comparator.comparing(StoreException::retry))
            .orElseThrow();
    Set<String> failed = errors.stream().map(error -> error.text("Key")).collect(toSet());
    List<String> left = keys.stream().filter(key -> failed.contains(prefix + key)).toList();
    return left.size() >= errors.size() ? failure.leaving(left) : failure;
  }

  /** S3 may cut a page short, while to our callers a short page is the last. */
  private CompletableFuture<List<Listed>> fillPage(
      String under, S3Request request, List<Listed> page) {
    return router
        .send(prefix + under, request, BULK_PATIENCE_MS)
        .thenCompose(
            reply -> {
              Xml result = Outcomes.document(reply, "ListBucketResult");
              boolean escaped = result.text("EncodingType").equals("url");
              result.all("Contents").forEach(item -> page.add(listed(item, escaped)));
              if (page.size() >= PAGE || !result.text("IsTruncated").equals("true")) {
                return completedFuture(page);
              }
              S3Request next =
                  listRequest(under, PAGE - page.size())
                      .query("continuation-token", result.text("NextContinuationToken"));
              return fillPage(under, next, page);
            });
  }

  private Listed listed(Xml item, boolean escaped) {
    String key = escaped ? URLDecoder.decode(item.text("Key"), UTF_8) : item.text("Key");
    return new Listed(
        key.substring(prefix.length()),
        Long.parseLong(item.text("Size")),
        Instant.parse(item.text("LastModified")).toEpochMilli(),
        item.text("ETag"));
  }

  private S3Request listRequest(String under, int limit) {
    return new S3Request(SdkHttpMethod.GET, bucketPath + "/")
        .query("list-type", "2")
        .query("encoding-type", "url")
        .query("max-keys", Integer.toString(limit))
        .query("prefix", prefix + under);
  }

  private CompletableFuture<Reply> upload(String key, S3Request request, ByteBuf body) {
    body.retain();
    encryption.askedOn(request).body(body);
    return router
        .padded(prefix + key, () -> request(SdkHttpMethod.HEAD, key))
        .thenCompose(padded -> send(key, request.padded(padded)))
        .whenComplete((_, _) -> body.release());
  }

  private S3Request request(SdkHttpMethod method, String key) {
    return new S3Request(method, bucketPath + "/" + prefix + key);
  }

  private CompletableFuture<Reply> send(String key, S3Request request) {
    return router.send(prefix + key, request.attempt(attempt), PATIENCE_MS);
  }
}
