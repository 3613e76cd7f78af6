package dev.firth.tables.commit;

import dev.firth.runtime.Batched;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.Snapshot;

/** Reads what an engine's commit names. A file that is gone is a conflict, and no damage. */
public final class EngineManifests {
  private final Context context;

  public EngineManifests(Context context) {
    this.context = context;
  }

  public CompletableFuture<List<Manifest>> list(String uri) {
    return parse(uri, ManifestList::read);
  }

  /**
   * What {@code keep} makes of the entries of a data manifest, but for those of the files that only
   * stay. It runs off the loop. An entry takes kilobytes, so it should keep none.
   */
  <T> CompletableFuture<List<T>> changes(
      Definition table,
      Manifest manifest,
      BiFunction<EntryFormat.Status, Entry, Optional<T>> keep) {
    return parse(
        manifest.uri(),
        bytes -> {
          List<T> found = new ArrayList<>();
          EntryFormat.readAll(
              bytes,
              manifest,
              table.specWithItsColumns(manifest.specId()),
              (status, entry) -> {
                if (status != EntryFormat.Status.EXISTING) {
                  keep.apply(status, entry).ifPresent(found::add);
                }
              });
          return found;
        });
  }

  /** One of the data files that a snapshot removes, if any passes the test. */
  public CompletableFuture<Optional<Entry>> findRemoved(
      Definition table, Snapshot snapshot, Predicate<Entry> test) {
    return list(snapshot.manifestListLocation())
        .thenApply(
            all ->
                all.stream()
                    .filter(m -> m.snapshotId() == snapshot.snapshotId())
                    .filter(m -> !m.deletes() && m.deleted().files() > 0)
                    .toList())
        .thenCompose(own -> Batched.flatMap(own, Batched.FILES, m -> findRemoved(table, m, test)))
        .thenApply(found -> found.stream().findFirst());
  }

  private CompletableFuture<List<Entry>> findRemoved(
      Definition table, Manifest manifest, Predicate<Entry> test) {
    AtomicBoolean found = new AtomicBoolean();
    return changes(
        table,
        manifest,
        (status, entry) ->
            Optional.of(entry)
                .filter(
                    _ ->
                        status != EntryFormat.Status.ADDED
                            && test.test(entry)
                            && !found.getAndSet(true)));
  }

  /** The parser runs off the loop. */
  public <T> CompletableFuture<T> parse(String uri, Function<byte[], T> parser) {
    return context
        .heads()
        .enginesManifests()
        .read(
            context.storage().key(uri).orElseThrow(),
            found -> {
              byte[] bytes =
                  found
                      .orElseThrow(
                          () -> new FirthException(ErrorCode.CONFLICT, uri + " is gone. Try again"))
                      .bytes();
              return context.loop().compute(() -> parser.apply(bytes));
            });
  }
}
