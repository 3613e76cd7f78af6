package dev.firth.standin.s3;

import dev.firth.runtime.Futures;
import dev.firth.standin.bucket.Bucket;
import dev.firth.standin.bucket.Condition;
import dev.firth.standin.bucket.ContentHash;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.Disk;
import dev.firth.standin.disk.Entry;
import dev.firth.standin.disk.Upload;
import dev.firth.standin.group.Admission;
import dev.firth.standin.group.Group;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Brings the source of a copy onto this disk, from whichever process holds it. */
public final class Copies {
  static final String SOURCE = "x-amz-copy-source";

  private static final int PIECE_BYTES = 1 << 20;

  private record Wanted(String key, long offset, long length) {}

  /** Some bytes of an object, and its description. The ETag is null if there is no object. */
  private record Piece(
      @Nullable String etag, long size, Map<String, String> headers, byte[] bytes) {}

  private final Group group;
  private final Bucket bucket;
  private final Disk disk;
  private final Group.Call<Wanted, Piece> read;

  public Copies(Group group, Bucket bucket, Disk disk, Admission admission) {
    this.group = group;
    this.bucket = bucket;
    this.disk = disk;
    read =
        group.define(
            "read",
            Wanted.class,
            Piece.class,
            wanted -> admission.check().thenApply(_ -> readHere(wanted)));
  }

  /** A durable body with the bytes that the request names. The caller releases it. */
  CompletableFuture<Entry> fetch(Request request, Throttle throttle) {
    return Futures.enter(Thread::startVirtualThread, () -> transfer(request, throttle));
  }

  private CompletableFuture<Entry> transfer(Request request, Throttle throttle) {
    String key = sourceKey(request);
    Piece source = ask(new Wanted(key, 0, 0));
    String etag = source.etag();
    if (etag == null) {
      throw S3Error.noSuchKey();
    }
    Condition condition =
        new Condition(
            request.header(SOURCE + "-if-match"), request.header(SOURCE + "-if-none-match"));
    if (!condition.checkRead(new Entry(List.of(), etag, 0, Map.of()))) {
      throw S3Error.preconditionFailed();
    }
    Download.Range range =
        Download.range(source.size(), request.header(SOURCE + "-range"))
            .orElseGet(() -> new Download.Range(0, source.size()));
    if (range.length() > LocalRequests.MAX_PUT_BYTES) {
      throw S3Error.invalid("One request copies at most 5 GiB.");
    }
    ContentHash hash = new ContentHash();
    long zeros = Math.clamp(Entry.hollowBytes(source.headers()) - range.first(), 0, range.length());
    CompletableFuture<Void> due = after(throttle.copyMs(range.length()));
    Upload upload = disk.upload(zeros, range.length() - zeros);
    try {
      for (long done = zeros; done < range.length(); done += PIECE_BYTES) {
        long length = Math.min(PIECE_BYTES, range.length() - done);
        // A copy at full speed would take this process's CPU from the requests beside it.
        CompletableFuture<Void> paced = after(throttle.copyMs(length));
        Piece piece = ask(new Wanted(key, range.first() + done, length));
        if (!etag.equals(piece.etag())) {
          throw S3Error.preconditionFailed();
        }
        hash.update(ByteBuffer.wrap(piece.bytes()));
        upload.write(ByteBuffer.wrap(piece.bytes()));
        paced.join();
      }
    } catch (RuntimeException e) {
      upload.abort();
      throw e;
    }
    boolean replaces = "REPLACE".equals(request.header("x-amz-metadata-directive"));
    Map<String, String> headers = replaces ? request.storedHeaders() : source.headers();
    return upload
        .finish(hash.etag(1), Entry.withHollowBytes(headers, zeros))
        .thenCombine(due, (entry, _) -> entry);
  }

  private static CompletableFuture<Void> after(long ms) {
    return new CompletableFuture<Void>().completeOnTimeout(null, ms, TimeUnit.MILLISECONDS);
  }

  private static String sourceKey(Request request) {
    String path = "/" + String.valueOf(request.header(SOURCE)).replaceFirst("^/", "");
    Request source =
        Request.parse(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path));
    if (!source.bucket().equals(request.bucket()) || !source.query().isEmpty()) {
      throw S3Error.notImplemented("a copy from another bucket, or of a version");
    }
    if (request.header(SOURCE + "-if-modified-since") != null
        || request.header(SOURCE + "-if-unmodified-since") != null) {
      throw S3Error.notImplemented("a copy that depends on a time");
    }
    return source.key();
  }

  private Piece ask(Wanted wanted) {
    return group.ask(group.layout().holder(wanted.key()), read, wanted).join();
  }

  private Piece readHere(Wanted wanted) {
    Entry entry = bucket.find(wanted.key()).orElse(null);
    if (entry == null) {
      return new Piece(null, 0, Map.of(), new byte[0]);
    }
    try {
      byte[] bytes = new Download(entry, wanted.offset(), wanted.length()).bytes();
      return new Piece(entry.etag(), entry.size(), entry.headers(), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      entry.release();
    }
  }
}
