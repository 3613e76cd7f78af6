package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks before a commit that what each part reported is still on the store. Nothing in the table
 * names those objects yet, so a search for orphans or a bucket's lifecycle rule may have taken
 * them.
 */
final class PartCheck {
  /** Bounds the names that are held in memory. */
  private static final int FILES_AT_ONCE = 100_000;

  private static final int PARTS_AT_ONCE = 256;

  private final Storage storage;
  private final Gate names = new Gate(FILES_AT_ONCE);

  PartCheck(Storage storage) {
    this.storage = storage;
  }

  /** Fails with CONFLICT if an object is gone. It costs a listing for each part. */
  CompletableFuture<Void> requireWhole(Standing open, Progress progress) {
    return Futures.each(
        progress.parts().entrySet().stream().filter(part -> part.getValue().files() > 0).toList(),
        part ->
            names.run(
                Math.max(part.getValue().files(), FILES_AT_ONCE / PARTS_AT_ONCE),
                () -> check(open, part.getKey(), part.getValue())));
  }

  private CompletableFuture<Void> check(Standing open, int part, PartRecord record) {
    String folder = open.partFolder(part);
    return storage
        .list(folder)
        .thenCompose(
            listed -> {
              Set<String> present = listed.stream().map(Listed::key).collect(Collectors.toSet());
              return needed(folder, record, present)
                  .thenApply(keys -> keys.filter(key -> !present.contains(key)).findFirst());
            })
        .thenAccept(
            gone -> {
              if (gone.isPresent()) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    ("Import %s cannot commit: %s of part %d is no longer on the store. Restore it,"
                            + " or abort the import and start again")
                        .formatted(open.plan().id(), storage.uri(gone.get()), part));
              }
            });
  }

  /**
   * The keys that must be looked for. Mostly the attempt's folder holds just the reported files, as
   * the record's digest shows, and then the list of their names need not be read.
   */
  private CompletableFuture<Stream<String>> needed(
      String folder, PartRecord record, Set<String> present) {
    String won = folder + record.attempt() + "/";
    Stream<String> manifest = Stream.of(PartRecord.manifestKey(folder, record.nonce()));
    List<String> found =
        present.stream().filter(key -> key.startsWith(won)).map(storage::uri).toList();
    if (Report.digest(found).equals(record.digest())) {
      return completedFuture(manifest);
    }
    String listKey = PartRecord.fileListKey(folder, record.nonce());
    return storage
        .get(listKey)
        .thenApply(
            list ->
                list.map(blob -> Versioned.parse(blob, PartRecord.FileList.class).names())
                    .map(files -> Stream.concat(manifest, files.stream().map(won::concat)))
                    .orElseGet(() -> Stream.of(listKey)));
  }
}
