package dev.firth.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.Part;
import dev.firth.tables.ImportTables.State;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Copies an import's old files to new names before its commit.
 *
 * <p>An engine's search for orphans picks the old files that no version has, and deletes them
 * later. Nothing tells a node that one is under way. So a commit adds only files that are too young
 * to have been picked.
 */
final class Renewals {
  /** Half of the lowest age limit that Spark's procedure takes. The commit has the other half. */
  private static final long OLD_MS = 12 * 3_600_000;

  private static final int PARTS_AT_ONCE = 32;

  /**
   * Tells the collector what a commit has put in the place of the parts' own manifests and lists.
   *
   * @param of the {@link Mark#digestOf digest} of the parts as they were reported
   * @param nonces by part, the name of its new manifest and list of files
   */
  record Renewal(int format, String of, Map<Integer, String> nonces) implements Versioned {}

  private final Loop loop;
  private final Storage storage;
  private final ImportTables tables;
  private final Copier copier;
  private final PartCheck check;

  Renewals(Loop loop, Storage storage, ImportTables tables, Copier copier) {
    this.loop = loop;
    this.storage = storage;
    this.tables = tables;
    this.copier = copier;
    this.check = new PartCheck(storage);
  }

  /** Checks that every part is whole, and answers with the manifests to commit. */
  CompletableFuture<List<Part>> youngParts(Standing open, Progress progress) {
    return check
        .requireWhole(open, progress, this::isOld)
        .thenCompose(
            old -> old.isEmpty() ? completedFuture(progress.won()) : renew(open, progress, old));
  }

  /**
   * The nonces of the parts that the commit renewed. Answers with nothing unless the mark proves
   * that these are the parts which were committed.
   */
  CompletableFuture<Optional<Map<Integer, String>>> proven(Standing committed, Progress progress) {
    String reported = Mark.digestOf(progress.won());
    String marked = committed.mark().manifests();
    if (marked == null) {
      return completedFuture(Optional.empty());
    }
    if (marked.equals(reported)) {
      return completedFuture(Optional.of(Map.of()));
    }
    String key = key(committed.plan(), marked);
    return storage
        .get(key)
        .thenApply(
            found ->
                found
                    .map(blob -> Versioned.parse(key, blob, Renewal.class))
                    .filter(renewal -> renewal.of().equals(reported))
                    .map(Renewal::nonces));
  }

  private static String key(Plan plan, String digest) {
    return "imports/renewals/" + plan.nonce() + "/" + digest;
  }

  private boolean isOld(Listed object) {
    return loop.wallMs() - object.modifiedMs() > OLD_MS;
  }

  private CompletableFuture<List<Part>> renew(Standing open, Progress progress, List<Integer> old) {
    SortedMap<Integer, Part> parts = new TreeMap<>();
    progress.parts().forEach((part, record) -> parts.compute(part, (_, _) -> record.manifest()));
    Map<Integer, String> nonces = new TreeMap<>();
    // A caller that has waited too long asks another node, which then begins at other parts.
    List<Integer> shuffled = new ArrayList<>(old);
    Collections.shuffle(shuffled, loop.random());
    return Batched.each(
            shuffled,
            PARTS_AT_ONCE,
            part -> {
              OnePart one = new OnePart(open, part, requireNonNull(progress.parts().get(part)));
              nonces.put(part, one.nonce);
              return requireOpen(open.plan())
                  .thenCompose(_ -> one.renew())
                  .thenAccept(renewed -> parts.put(part, renewed));
            })
        .thenCompose(
            _ -> {
              List<Part> young = List.copyOf(parts.values());
              var renewal = new Renewal(Versioned.FORMAT, Mark.digestOf(progress.won()), nonces);
              return storage
                  .put(key(open.plan(), Mark.digestOf(young)), Json.write(renewal))
                  .thenApply(_ -> young);
            });
  }

  /** Ends the copying soon after an abort, or another node's commit. */
  private CompletableFuture<Void> requireOpen(Plan plan) {
    return tables
        .read(plan.request().tableName())
        .thenAccept(
            head -> {
              Mark mark = head.marks().get(plan.id());
              if (mark == null || mark.state() != State.OPEN) {
                throw new FirthException(ErrorCode.CONFLICT, "Import " + plan.id() + " is closed");
              }
            });
  }

  /** The renewal of one part. It takes over the young copies that other tries have made. */
  private final class OnePart {
    final String nonce = loop.nonce();
    private final Standing open;
    private final int part;
    private final PartRecord record;
    private final String folder;
    private final PartCheck.Refusal refusal;

    OnePart(Standing open, int part, PartRecord record) {
      this.open = open;
      this.part = part;
      this.record = record;
      this.folder = open.keptFolder(part);
      this.refusal = new PartCheck.Refusal(open.plan().id(), part, storage);
    }

    CompletableFuture<Part> renew() {
      String from = open.folderOf(part, record);
      String listKey = PartRecord.fileListKey(from, record.nonce());
      return Futures.both(
          storage.get(listKey).thenApply(blob -> blob.orElseThrow(() -> refusal.gone(listKey))),
          check.list(open, part, record),
          (blob, listed) -> {
            PartRecord.FileList list = Versioned.parse(listKey, blob, PartRecord.FileList.class);
            List<String> keys = list.keys(from, record.attempt());
            return copy(keys, listed).thenCompose(moved -> describe(list, keys, moved));
          });
    }

    /** Answers with the new keys by the old ones. */
    private CompletableFuture<Map<String, String>> copy(List<String> keys, List<Listed> listed) {
      Map<String, Listed> byKey = new HashMap<>();
      listed.forEach(object -> byKey.put(object.key(), object));
      List<Copier.Source> sources = new ArrayList<>();
      for (String key : keys) {
        Listed file = byKey.get(key);
        if (file == null) {
          throw refusal.gone(key);
        }
        // The new list can name only copies, and not the workers' files that 0.2.0 kept.
        if (isOld(file) || !record.isCopied()) {
          sources.add(new Copier.Source(storage.uri(key), file.etag(), file.size()));
        }
      }
      String prefix = folder + PartRecord.copyPrefix(record.attempt());
      List<Listed> young =
          listed.stream().filter(one -> one.key().startsWith(prefix) && !isOld(one)).toList();
      return copier
          .copy(sources, KeptCopies.renewing(prefix, young), new ReportProgress())
          .exceptionallyCompose(
              error ->
                  check
                      .requireWhole(open, part, record)
                      .thenCompose(_ -> failedFuture(passing(error))))
          .thenApply(
              copies -> {
                Map<String, String> moved = new HashMap<>();
                for (int i = 0; i < copies.size(); i++) {
                  moved.put(storage.key(sources.get(i).uri()).orElseThrow(), copies.get(i));
                }
                return moved;
              });
    }

    private CompletableFuture<Part> describe(
        PartRecord.FileList list, List<String> keys, Map<String, String> moved) {
      List<String> copies =
          keys.stream()
              .map(key -> moved.getOrDefault(key, key).substring(folder.length()))
              .toList();
      var renewed = new PartRecord.FileList(Versioned.FORMAT, list.names(), list.etags(), copies);
      Part old = requireNonNull(record.manifest());
      String oldKey = storage.key(old.manifest().uri()).orElseThrow();
      return tables
          .copyManifest(old, PartRecord.manifestKey(folder, nonce), moved)
          .thenCombine(
              storage.put(PartRecord.fileListKey(folder, nonce), Json.write(renewed)),
              (manifest, _) -> manifest.orElseThrow(() -> refusal.gone(oldKey)));
    }
  }

  /** The failure of a copy whose source has since been found whole. */
  private static FirthException passing(Throwable error) {
    return new FirthException(
        ErrorCode.UNAVAILABLE,
        "A copy failed. Commit again. " + Futures.cause(error).getMessage(),
        error);
  }
}
