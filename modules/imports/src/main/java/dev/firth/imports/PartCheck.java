package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks before a commit that what each part reported is still on the store. Nothing in the table
 * names those objects yet, so a search for orphans or a bucket's lifecycle rule may have taken
 * them. And a worker may have written a file again, and expect rows that the copy lacks.
 */
final class PartCheck {
  /**
   * Bounds the keys in the pages that are being listed. They are parsed on the threads that also
   * carry the log's puts, so more at once would delay acknowledgements.
   */
  private static final int FILES_AT_ONCE = 8 * Store.PAGE;

  private static final int PARTS_AT_ONCE = 256;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int WINDOWS_AT_ONCE = 8;

  private final Storage storage;
  private final Gate names = new Gate(FILES_AT_ONCE);
  private final Gate windows = new Gate(WINDOWS_AT_ONCE);

  PartCheck(Storage storage) {
    this.storage = storage;
  }

  /**
   * Fails with CONFLICT if an object is gone or changed. It costs two listings for each part.
   * Answers with the parts that would give the table a file which is {@code old}.
   */
  CompletableFuture<List<Integer>> requireWhole(
      Standing open, Progress progress, Predicate<Listed> old) {
    Set<Integer> found = new TreeSet<>();
    return Futures.each(
            progress.parts().entrySet().stream()
                .filter(part -> part.getValue().files() > 0)
                .toList(),
            entry -> {
              int part = entry.getKey();
              PartRecord record = entry.getValue();
              String kept = open.folderOf(part, record) + PartRecord.copyPrefix(record.attempt());
              return names
                  .run(
                      Math.clamp(record.files(), FILES_AT_ONCE / PARTS_AT_ONCE, Store.PAGE),
                      () -> requireWhole(open, part, record))
                  .thenAccept(
                      listed -> {
                        if (listed.stream()
                            .filter(one -> one.key().startsWith(kept))
                            .anyMatch(old)) {
                          found.add(part);
                        }
                      });
            })
        .thenApply(_ -> List.copyOf(found));
  }

  /** Checks one part, and answers with its objects. */
  CompletableFuture<List<Listed>> requireWhole(Standing open, int part, PartRecord record) {
    return list(open, part, record)
        .thenCompose(listed -> check(open, part, record, listed).thenApply(_ -> listed));
  }

  /** What nodes keep for a part, and what its winning attempt wrote. */
  CompletableFuture<List<Listed>> list(Standing open, int part, PartRecord record) {
    String won = open.partFolder(part) + record.attempt() + "/";
    return storage
        .list(open.folderOf(part, record))
        .thenCombine(
            record.isCopied() ? storage.list(won) : completedFuture(List.<Listed>of()),
            (kept, written) -> Stream.concat(kept.stream(), written.stream()).toList());
  }

  private CompletableFuture<Void> check(
      Standing open, int part, PartRecord record, List<Listed> listed) {
    String folder = open.folderOf(part, record);
    String won = open.partFolder(part) + record.attempt() + "/";
    String listKey = PartRecord.fileListKey(folder, record.nonce());
    Refusal refusal = new Refusal(open.plan().id(), part, storage);
    Map<String, String> etags = listed.stream().collect(toMap(Listed::key, Listed::etag));
    String manifest = PartRecord.manifestKey(folder, record.nonce());
    if (!etags.containsKey(manifest)) {
      throw refusal.gone(manifest);
    }
    // Mostly the folders hold just what was reported and copied, and nothing is read.
    Map<String, String> found =
        listed.stream()
            .filter(file -> file.key().startsWith(won))
            .collect(toMap(file -> storage.uri(file.key()), Listed::etag));
    String copied = folder + PartRecord.copyPrefix(record.attempt());
    List<String> copies =
        etags.keySet().stream()
            .filter(key -> key.startsWith(copied))
            .map(key -> key.substring(folder.length()))
            .toList();
    return PartRecord.digestOfEtags(found).equals(record.etags())
            && Report.digest(copies).equals(record.copies())
        ? Futures.done()
        : checkEach(won, folder, listKey, etags, refusal);
  }

  private CompletableFuture<Void> checkEach(
      String won, String folder, String listKey, Map<String, String> etags, Refusal refusal) {
    return storage
        .get(listKey)
        .thenApply(blob -> blob.orElseThrow(() -> refusal.gone(listKey)))
        .thenApply(blob -> Versioned.parse(listKey, blob, PartRecord.FileList.class))
        .thenCompose(
            list -> {
              Map<String, String> copyOfChanged = new TreeMap<>();
              for (int i = 0; i < list.names().size(); i++) {
                String key = won + list.names().get(i);
                String now = etags.get(key);
                if (now == null) {
                  throw refusal.gone(key);
                }
                String copy = list.copies() == null ? null : folder + list.copies().get(i);
                if (copy != null && !etags.containsKey(copy)) {
                  throw refusal.gone(copy);
                }
                // A restore can change every ETag, but mostly gives equal bytes equal ones.
                if (list.etags() != null
                    && copy != null
                    && !bare(list.etags().get(i)).equals(bare(now))
                    && !now.equals(etags.get(copy))) {
                  copyOfChanged.put(key, copy);
                }
              }
              CompletableFuture<Void> compared = Futures.done();
              for (Map.Entry<String, String> pair : copyOfChanged.entrySet()) {
                compared =
                    compared.thenCompose(
                        _ -> requireSame(pair.getKey(), pair.getValue(), 0, refusal));
              }
              return compared;
            });
  }

  /** Nothing short of all the bytes tells that the rows are the same, not even the footer. */
  private CompletableFuture<Void> requireSame(
      String key, String copy, long offset, Refusal refusal) {
    return windows
        .run(
            1,
            () ->
                Futures.both(
                    window(key, offset, refusal),
                    window(copy, offset, refusal),
                    (written, kept) -> {
                      if (written.objectSize() != kept.objectSize()
                          || !Arrays.equals(written.bytes(), kept.bytes())) {
                        throw refusal.of(key, "has been written again since it was reported");
                      }
                      return completedFuture(offset + WINDOW_BYTES < kept.objectSize());
                    }))
        .thenCompose(
            more -> more ? requireSame(key, copy, offset + WINDOW_BYTES, refusal) : Futures.done());
  }

  private CompletableFuture<Blob> window(String key, long offset, Refusal refusal) {
    return storage
        .getRange(key, offset, WINDOW_BYTES)
        .thenApply(blob -> blob.orElseThrow(() -> refusal.gone(key)));
  }

  /** Not every store quotes an ETag in a listing as it does in a header. */
  static String bare(String etag) {
    return etag.replace("\"", "");
  }

  record Refusal(String id, int part, Storage storage) {
    FirthException gone(String key) {
      return of(key, "is no longer on the store");
    }

    FirthException of(String key, String problem) {
      return new FirthException(
          ErrorCode.CONFLICT,
          "Import %s cannot commit: %s of part %d %s. Abort the import and start again, unless the store can restore the object"
              .formatted(id, storage.uri(key), part, problem));
    }
  }
}
