package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The objects under {@code imports/inputs/}. See {@link PinnedInputs}. */
final class InputPages {
  static final String INPUTS = "imports/inputs/";
  private static final String ERASED = "imports/erased-inputs/";
  private static final long BYTES_AT_ONCE = 32 << 20;

  /** About what a page takes while its tree of JSON is in memory. */
  private static final long PARSED_BYTES_PER_BYTE = 6;

  /** What an erasure leaves of a page. */
  private record Erased(int format, List<SourceFile> files) implements Versioned {}

  private final Loop loop;
  private final Storage storage;

  /** A page that no plan has yet is of unknown size, so plans take turns to read one. */
  private final Gate scans = new Gate(1);

  private long bytesInFlight;

  InputPages(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
    loop.heap().watch(MemoryUse.CALLS, () -> bytesInFlight);
  }

  /** Answers with the page's name. That is its digest, so storing it again only mends damage. */
  CompletableFuture<String> put(byte[] page) {
    return loop.serve(() -> PinnedInputs.digestOf(page))
        .thenCompose(name -> put(INPUTS + name, null, page).thenApply(_ -> name));
  }

  private CompletableFuture<Void> put(String key, @Nullable String etag, byte[] page) {
    return storage
        .swap(key, etag, page)
        .thenCompose(
            swap -> {
              Blob stored = swap.current().orElseThrow(() -> DamagedException.missing(key));
              return Arrays.equals(stored.bytes(), page)
                  ? Futures.done()
                  : put(key, stored.etag(), page);
            });
  }

  /** Stores inputs, unless they came as stored pages. */
  CompletableFuture<Void> store(GivenInputs given) {
    return given instanceof GivenInputs.Inline(byte[] array)
        ? put(array).thenAccept(_ -> {})
        : Futures.done();
  }

  /** Checks that inputs fit a plan, and describes them. It stores nothing. */
  CompletableFuture<PinnedInputs> pin(GivenInputs given, InputScan scan) {
    return switch (given) {
      case GivenInputs.Inline(byte[] array) -> loop.serve(() -> scan.add(array).finish());
      case GivenInputs.Paged(List<String> names) -> {
        CompletableFuture<InputScan> scanned = completedFuture(scan);
        for (String name : names) {
          scanned = scanned.thenCompose(soFar -> scans.run(1, () -> addStored(soFar, name)));
        }
        yield scanned.thenApply(InputScan::finish);
      }
    };
  }

  /** One part's JSON value. */
  CompletableFuture<byte[]> value(PinnedInputs inputs, int part) {
    return read(
        inputs.pageOf(part).digest(),
        inputs.start(part),
        inputs.length(part),
        read -> inputs.isValue(part, read));
  }

  /** The JSON array that is one of the pages, by its number. */
  CompletableFuture<byte[]> page(PinnedInputs inputs, int page) {
    String name = inputs.allPages().get(page).digest();
    return read(name, 0, inputs.pageLength(page), isPage(name));
  }

  /** The files that a page names. After an erasure they have hashes for names. */
  CompletableFuture<List<SourceFile>> files(PinnedInputs inputs, int page) {
    String key = ERASED + inputs.allPages().get(page).digest();
    return page(inputs, page)
        .thenCompose(array -> loop.serve(() -> SourceFile.inInputs(array)))
        .exceptionallyCompose(
            Futures.catching(
                ErrorCode.NOT_FOUND,
                _ ->
                    storage
                        .get(key)
                        .thenApply(found -> found.orElseThrow(() -> DamagedException.missing(key)))
                        .thenCompose(
                            blob ->
                                loop.serve(
                                    () -> Versioned.parse(key, blob, Erased.class).files()))));
  }

  /** Stores what a rollback needs of a page that an erasure is about to delete. */
  CompletableFuture<Void> keepHashes(String name) {
    return storage
        .get(INPUTS + name)
        .thenCompose(found -> loop.background(() -> found.map(Blob::bytes).filter(isPage(name))))
        .thenCompose(
            sound ->
                sound.isEmpty()
                    ? Futures.done()
                    : loop.background(() -> erased(sound.get()))
                        .thenCompose(bytes -> storage.put(ERASED + name, bytes)));
  }

  CompletableFuture<Void> delete(List<String> names) {
    return storage.delete(names.stream().map(name -> INPUTS + name).toList());
  }

  private static byte[] erased(byte[] page) throws IOException {
    return Json.write(
        new Erased(
            Versioned.FORMAT, SourceFile.inInputs(page).stream().map(SourceFile::hashed).toList()));
  }

  private CompletableFuture<Blob> explainAbsence(String name) {
    return storage
        .listPage(ERASED + name, "")
        .thenCompose(
            erased ->
                failedFuture(
                    erased.isEmpty()
                        ? DamagedException.missing(INPUTS + name)
                        : new FirthException(
                            ErrorCode.NOT_FOUND,
                            "An erasure has removed this import's list of inputs")));
  }

  private CompletableFuture<InputScan> addStored(InputScan scan, String name) {
    return storage
        .get(INPUTS + name)
        .thenApply(
            found ->
                found.orElseThrow(
                    () ->
                        new FirthException(
                            ErrorCode.INVALID, "There is no page of inputs named " + name)))
        .thenCompose(blob -> verified(name, blob.bytes(), isPage(name)))
        .thenCompose(page -> parse(scan, page));
  }

  /** The page was parsed when it came, so it takes no more than a call may. */
  private CompletableFuture<InputScan> parse(InputScan scan, byte[] page) {
    HeapBudget heap = loop.heap();
    long bytes =
        Math.min(PARSED_BYTES_PER_BYTE * page.length, MemoryUse.CALLS.limit(heap.heapBytes()));
    return heap.runWhenRoom(loop, MemoryUse.CALLS, bytes, () -> loop.serve(() -> scan.add(page)));
  }

  /** A read that finds no room is refused, since it would keep others waiting behind it. */
  private CompletableFuture<byte[]> read(
      String name, int start, int length, Predicate<byte[]> isSound) {
    if (bytesInFlight > 0 && bytesInFlight + length > BYTES_AT_ONCE) {
      throw new FirthException(
          ErrorCode.OVERLOADED, "This node is busy reading inputs. Ask again, here or on another");
    }
    bytesInFlight += length;
    return storage
        .getRange(INPUTS + name, start, length)
        .thenCompose(blob -> blob.isPresent() ? completedFuture(blob.get()) : explainAbsence(name))
        .thenCompose(blob -> verified(name, blob.bytes(), isSound))
        .whenComplete(
            (_, error) -> {
              bytesInFlight -= length;
              storage.damage().report(null, error);
            });
  }

  private CompletableFuture<byte[]> verified(String name, byte[] read, Predicate<byte[]> isSound) {
    return loop.serve(
        () -> {
          if (!isSound.test(read)) {
            throw DamagedException.corrupt(INPUTS + name, "it is not what was planned");
          }
          return read;
        });
  }

  private static Predicate<byte[]> isPage(String name) {
    return read -> name.equals(PinnedInputs.digestOf(read));
  }
}
