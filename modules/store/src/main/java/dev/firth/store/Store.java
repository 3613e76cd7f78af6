package dev.firth.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The whole of what Firth asks of an object store. Each call is one attempt, with no retry; {@link
 * Storage} adds those. Keys are relative to the cluster's prefix.
 *
 * <p>Any thread may call, and futures complete on any thread. A future fails with a {@link
 * StoreException}. A body is read between its indexes, which are not moved; the store retains it
 * for as long as it needs it, and the caller's own reference is untouched.
 */
public interface Store {
  CompletableFuture<Optional<Blob>> get(String key);

  /** Reads a range, cut at the end of the object. A negative offset counts back from the end. */
  CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length);

  /** Like {@link #get}, but answers with {@code known} itself while the object is unchanged. */
  CompletableFuture<Optional<Blob>> refresh(String key, Blob known);

  CompletableFuture<Void> put(String key, ByteBuf body);

  /**
   * Puts if the object has this ETag or, when it is null, if there is no object. Fails only when
   * the request was refused for good; all other trouble is {@link PutResult.Unknown}.
   */
  CompletableFuture<PutResult> putIf(String key, @Nullable String etag, ByteBuf body);

  /**
   * Copies an object of this size to a key that is new, and answers false if the object is gone or
   * no longer has the ETag. A store that can copy for itself does so, without sending the bytes.
   */
  default CompletableFuture<Boolean> copy(String from, String etag, long size, String to) {
    return get(from)
        .thenCompose(
            found ->
                found
                    .filter(blob -> blob.etag().equals(etag))
                    .map(blob -> put(to, Unpooled.wrappedBuffer(blob.bytes())).thenApply(_ -> true))
                    .orElseGet(() -> CompletableFuture.completedFuture(false)));
  }

  /** Lists, in key order, up to {@link #PAGE} objects under a prefix that sort after a key. */
  CompletableFuture<List<Listed>> list(String prefix, String after);

  /**
   * Deletes up to {@link #PAGE} keys. Missing keys are no error. See {@link
   * StoreException#keysLeft}.
   */
  CompletableFuture<Void> delete(List<String> keys);

  /** Whether the bucket may keep old versions of objects. The key is that of any new object. */
  default CompletableFuture<Boolean> isVersioned(String key) {
    return CompletableFuture.completedFuture(false);
  }

  /** Looks through a page of all objects' versions. */
  default CompletableFuture<VersionPage> listVersions(VersionPage.@Nullable Cursor after) {
    return CompletableFuture.completedFuture(VersionPage.NONE);
  }

  /**
   * Makes conditional puts send their ETags without quotes, which Ceph's gateway needs. Answers
   * false if that means nothing to this store.
   */
  default boolean unquoteEtags() {
    return false;
  }

  /**
   * Makes each put with an ETag first see that its object exists, for stores that let {@code
   * If-Match} win on a missing key, as MinIO does. Answers false if this client cannot.
   */
  default boolean lookBeforeSwaps() {
    return false;
  }

  /** Whether a swap can still create an object, if that is lost just after the look. */
  default boolean swapsMayCreate() {
    return false;
  }

  /** How many processes the keys are spread over, if this client can tell. Otherwise 1. */
  default int processes() {
    return 1;
  }

  /** The number of the process that holds a key. */
  default int processOf(String key) {
    return 0;
  }

  /** The URI that keys are relative to, such as {@code s3://bucket/prefix/}. */
  String root();

  int PAGE = 1000;
}
