package dev.firth.tables.follow;

import dev.firth.parquet.StoredFile.Range;
import dev.firth.rows.FlushReader.Fetched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fetches and parses the files of a table's history, at readers' priority. The collector may delete
 * one at any time after its snapshot has expired, so a missing file is not reported as damage.
 */
final class FileReads {
  /** Leaves connections to the store for the log and for flushes. */
  private static final int REQUESTS = 128;

  private final Loop loop;
  private final Storage storage;
  private final Gate requests = new Gate(REQUESTS);

  FileReads(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage.at(Priority.READER);
  }

  /** Whether a file was missing or could not be decoded, though the store answered. */
  static boolean isUnreadable(Throwable error) {
    return Futures.cause(error) instanceof FirthException e && e.code() == ErrorCode.INTERNAL;
  }

  Optional<String> key(String uri) {
    return storage.key(uri);
  }

  /** The size need only be near. */
  CompletableFuture<byte[]> whole(String key, long bytes) {
    return requests.run(1, () -> storage.get(key, bytes)).thenApply(found -> bytes(key, found));
  }

  CompletableFuture<Fetched> range(String key, Range range) {
    return requests
        .run(1, () -> storage.getRange(key, range.position(), range.length()))
        .thenApply(found -> new Fetched(bytes(key, found), range.position()));
  }

  /** Throws TOO_LARGE if reading a file takes more memory than this node could ever spare. */
  void requireRoom(String key, long bytes) {
    if (bytes > loop.heap().largestWorkBytes()) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "Reading %s takes %d MiB of heap, and this node can spare %d. Use a node with more --memory."
              .formatted(storage.uri(key), bytes >> 20, loop.heap().largestWorkBytes() >> 20));
    }
  }

  /** Runs a parser off the loop, and names the file in its failure. */
  <T> CompletableFuture<T> parse(String key, Supplier<T> parser) {
    return loop.serve(
        () -> {
          try {
            return parser.get();
          } catch (RuntimeException e) {
            throw new FirthException(
                ErrorCode.INTERNAL, storage.uri(key) + " cannot be decoded: " + e);
          }
        });
  }

  private byte[] bytes(String key, Optional<Blob> found) {
    return found
        .orElseThrow(
            () ->
                new FirthException(
                    ErrorCode.INTERNAL, storage.uri(key) + " is missing from the store"))
        .bytes();
  }
}
