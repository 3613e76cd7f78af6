package dev.firth.tables.catalog;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.store.Storage;
import dev.firth.tables.commit.Context;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Sidecars;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;

/**
 * Checks the files of the snapshots that an engine's commit adds. Every later commit builds on a
 * snapshot's manifest list, so a bad one would stop the table. It also stores their checksums.
 */
final class AddedSnapshots {
  /** Any node can read a file of this size, however little it caches. */
  private static final long LEAST_FILE_LIMIT = 64 << 20;

  /** Upkeep holds about this much for each file of a manifest, however well that compresses. */
  private static final long ENTRY_BYTES = 512;

  /** More than fit in 8 MB, at which Iceberg's Java library starts another manifest. */
  private static final long LEAST_ENTRY_LIMIT = 1 << 19;

  private record Read<T>(T parsed, CompletableFuture<Void> recorded) {}

  private final Context context;
  private final Storage storage;
  private final String prefix;
  private final BiConsumer<Manifest, byte[]> reader;

  /** The folders of other tables in which the commit adds files. */
  private final Set<String> lenders = new HashSet<>();

  private AddedSnapshots(Context context, UUID table, BiConsumer<Manifest, byte[]> reader) {
    this.reader = reader;
    this.context = context;
    this.storage = context.storage();
    this.prefix = storage.uri(Keys.table(table));
  }

  /** The reader gets each manifest that the commit has written, off the loop. */
  static CompletableFuture<Void> check(
      Context context, UUID table, OutsideCommit commit, BiConsumer<Manifest, byte[]> reader) {
    AddedSnapshots checks = new AddedSnapshots(context, table, reader);
    return Batched.each(commit.addedSnapshots(), Batched.FILES, checks::check)
        .thenCompose(_ -> checks.refuseBorrowing());
  }

  private CompletableFuture<Void> check(Snapshot snapshot) {
    String uri = snapshot.manifestListLocation();
    if (uri == null || !Keys.isUnder(prefix, uri) || Keys.isMeta(uri)) {
      throw invalid(
          "A snapshot's manifest list must lie under " + prefix + "metadata/, not at " + uri);
    }
    return read(
        uri,
        "manifest list",
        ManifestList::read,
        all -> Batched.each(all, Batched.FILES, manifest -> check(snapshot, manifest)));
  }

  private CompletableFuture<Void> check(Snapshot snapshot, Manifest manifest) {
    if (!Keys.isUnder(prefix, manifest.uri())) {
      throw invalid("The manifest " + manifest.uri() + " must lie under " + prefix);
    }
    if (manifest.snapshotId() != snapshot.snapshotId()) {
      return Futures.done();
    }
    long mostFiles = Math.max(LEAST_ENTRY_LIMIT, context.memoryBytes() / ENTRY_BYTES);
    if (manifest.liveFiles() > mostFiles) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "%s lists %d files, and this node has memory for %d in one manifest. Commit fewer files at a time, or give the nodes more memory"
              .formatted(manifest.uri(), manifest.liveFiles(), mostFiles));
    }
    return read(
        manifest.uri(),
        "manifest",
        file -> {
          reader.accept(manifest, file);
          return manifest.added().files() == 0 ? Set.<String>of() : otherFolders(file);
        },
        folders -> {
          lenders.addAll(folders);
          return Futures.done();
        });
  }

  private Set<String> otherFolders(byte[] manifest) {
    Set<String> folders = new HashSet<>();
    EntryFormat.forEachLiveUri(
        manifest,
        written -> {
          // Hadoop's readers write s3a for the same object.
          String uri = written.replaceFirst("^s3[an]:", "s3:");
          if (!uri.startsWith(prefix)) {
            storage.key(uri).flatMap(Keys::tableFolder).ifPresent(folders::add);
          }
        });
    return folders;
  }

  /** A table deletes the files that it no longer needs, and cannot know that another has them. */
  private CompletableFuture<Void> refuseBorrowing() {
    if (lenders.isEmpty()) {
      return Futures.done();
    }
    return context
        .heads()
        .listing()
        .names(Keys.HEADS, head -> head.deletesIn().map(Keys::table).anyMatch(lenders::contains))
        .thenAccept(
            owners -> {
              if (!owners.isEmpty()) {
                throw invalid(
                    "The commit adds files of another table, which will delete them. Copy their rows instead");
              }
            });
  }

  /** The checksum is stored beside the next step, as an engine's retry has little time. */
  private <T> CompletableFuture<Void> read(
      String uri,
      String kind,
      Function<byte[], T> parser,
      Function<T, CompletableFuture<Void>> next) {
    String key = storage.key(uri).orElseThrow();
    return context
        .heads()
        .enginesManifests()
        .read(
            key,
            Math.max(LEAST_FILE_LIMIT, context.memoryBytes()),
            found -> {
              byte[] file =
                  found
                      .orElseThrow(() -> invalid("The " + kind + " " + uri + " does not exist"))
                      .bytes();
              return context
                  .loop()
                  .compute(() -> parse(uri, kind, file, parser))
                  .thenApply(parsed -> new Read<>(parsed, Sidecars.record(storage, key, file)));
            })
        .thenCompose(read -> CompletableFuture.allOf(read.recorded(), next.apply(read.parsed())));
  }

  private static <T> T parse(String uri, String kind, byte[] file, Function<byte[], T> parser) {
    try {
      return parser.apply(file);
    } catch (RuntimeException e) {
      throw new FirthException(
          ErrorCode.INVALID, uri + " is not a " + kind + " of format 2: " + e.getMessage(), e);
    }
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
