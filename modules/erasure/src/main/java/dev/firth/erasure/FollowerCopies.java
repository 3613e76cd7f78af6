package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.ObstacleException;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.tables.follow.RemovedFiles;
import dev.firth.tables.follow.RemovedFiles.File;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One erasure's copies, for followers, of the files that engines or retention have removed.
 *
 * <p>An engine's update can make a row meet the condition, though its logged form does not. So the
 * copies count only if each erased row in an engine's file is, by its bucket and offset, one that
 * they leave out. An update can also do the opposite, so no row that they leave out may still be in
 * the table.
 */
final class FollowerCopies implements RemovedFiles.Copier {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerCopies.class);

  /** Each takes about 100 bytes. */
  private static final long MAX_PLACES = Runtime.getRuntime().maxMemory() / 8_192;

  private record Place(int bucket, long offset) {}

  private final ErasureTools tools;
  private final Context context;
  private final Definition table;
  private final Supplier<ErasedRows> condition;
  private final List<String> keys = new ArrayList<>();
  private final Map<File, File> copies = new HashMap<>();

  /** The erased rows of engines' files whose logged form has not been left out yet. */
  private final Set<Place> untraced = new HashSet<>();

  /** The rows that are left out, though no engine's form of them is erased. */
  private final Set<Place> onlyAsLogged = new HashSet<>();

  FollowerCopies(ErasureTools tools, Definition table, Supplier<ErasedRows> condition) {
    this.tools = tools;
    this.context = tools.context();
    this.table = table;
    this.condition = condition;
  }

  @Override
  public CompletableFuture<Optional<Map<File, File>>> copy(RemovedFiles files) {
    return Batched.each(files.rewritten(), 1, this::noteErased)
        .thenCompose(_ -> Batched.each(files.logged(), 1, file -> copyFile(file, files.floors())))
        .thenCompose(
            _ ->
                onlyAsLogged.isEmpty() ? completedFuture(List.<File>of()) : files.remaining().get())
        .thenCompose(remaining -> Batched.each(remaining, Batched.FILES, this::requireNoneLeftOut))
        .thenApply(
            _ -> {
              if (!untraced.stream().allMatch(place -> isBelow(files.floors(), place))) {
                throw new ObstacleException("An erased row's logged form was not found");
              }
              return Optional.of(copies);
            })
        .exceptionallyCompose(
            Futures.catching(
                ObstacleException.class,
                doubt -> {
                  LOG.warn(
                      "Followers of {} will lose old offsets: {}", table.ref(), doubt.getMessage());
                  abandon();
                  return completedFuture(Optional.empty());
                }));
  }

  /** Hands the copies to the collector, which spares them if a root names them after all. */
  void abandon() {
    tools.leftovers().add(table.ref(), List.copyOf(keys));
    keys.clear();
  }

  private CompletableFuture<Void> noteErased(File rewritten) {
    return ifByEngine(
        rewritten,
        file ->
            erasedIn(rewritten, file)
                .thenCompose(erased -> places(file, erased, (place, _) -> note(place))));
  }

  /** A follower would take the gap for an erased row. A row without an offset may be any. */
  private CompletableFuture<Void> requireNoneLeftOut(File remaining) {
    ObjIntConsumer<Place> check =
        (place, _) -> {
          if (onlyAsLogged.size() > MAX_PLACES || onlyAsLogged.contains(place)) {
            throw new ObstacleException(
                "An engine may have changed a row so that it is not erased");
          }
        };
    return ifByEngine(remaining, file -> places(file, file.positions(), check));
  }

  private CompletableFuture<Void> ifByEngine(
      File rewritten, Function<ParquetObject, CompletableFuture<Void>> work) {
    boolean namedByNode =
        DataKey.parse(context.storage().uri(table.dataPrefix()), rewritten.uri()).isPresent();
    return tools
        .eraser()
        .open(
            rewritten,
            file ->
                namedByNode && file.asStoredFile().isPresent() ? Futures.done() : work.apply(file));
  }

  private void note(Place place) {
    if (untraced.add(place) && untraced.size() > MAX_PLACES) {
      throw new ObstacleException("Engines have rewritten too many of the erased rows");
    }
  }

  private CompletableFuture<Void> copyFile(File logged, List<Long> floors) {
    return tools
        .eraser()
        .open(
            logged,
            file ->
                erasedIn(logged, file)
                    .thenCompose(erased -> omittedFrom(file, erased, floors))
                    .thenCompose(
                        omitted ->
                            omitted.cardinality() == file.rows()
                                ? Futures.done()
                                : upload(logged, file, omitted)));
  }

  private CompletableFuture<BitSet> omittedFrom(
      ParquetObject file, BitSet erased, List<Long> floors) {
    BitSet omitted = new BitSet();
    return places(
            file,
            file.positions(),
            (place, position) -> {
              if (erased.get(position) || isBelow(floors, place)) {
                omitted.set(position);
                if (!untraced.remove(place)
                    && !isBelow(floors, place)
                    && onlyAsLogged.size() <= MAX_PLACES) {
                  onlyAsLogged.add(place);
                }
              } else if (untraced.contains(place)) {
                throw new ObstacleException("An engine has changed a row so that it is erased");
              }
            })
        .thenApply(_ -> omitted);
  }

  private CompletableFuture<Void> upload(File logged, ParquetObject file, BitSet omitted) {
    String key = Keys.followed(table.ref().uuid()) + context.loop().nonce() + ".parquet";
    keys.add(key);
    return tools
        .eraser()
        .copyTo(key, table, logged, file, omitted)
        .thenAccept(bytes -> copies.put(logged, new File(context.storage().uri(key), bytes)));
  }

  private CompletableFuture<BitSet> erasedIn(File named, ParquetObject file) {
    ErasedRows rows = condition.get();
    rows.requireDroppedColumnsIn(file, named.uri());
    return rows.positionsIn(file, Map.of(), Long.MAX_VALUE)
        .thenCompose(
            erased ->
                rows.doubtfulIn(file, Long.MAX_VALUE)
                    .thenApply(
                        doubtful -> {
                          doubtful.andNot(erased);
                          if (!doubtful.isEmpty()) {
                            throw new ObstacleException("A rescued row that was deleted may match");
                          }
                          return erased;
                        }));
  }

  /** Passes on, off the loop, the bucket and offset at each of the positions. */
  private CompletableFuture<Void> places(
      ParquetObject file, BitSet positions, ObjIntConsumer<Place> action) {
    RowBuckets buckets = new RowBuckets(Limits.BUCKETS);
    return scan(
            file,
            StreamLayout.BUCKET_COLUMN,
            positions,
            (bucket, at) -> buckets.set(at, bucket.intValue()))
        .thenCompose(
            _ ->
                scan(
                    file,
                    StreamLayout.OFFSET_COLUMN,
                    positions,
                    (offset, at) ->
                        action.accept(new Place(buckets.get(at), offset.longValue()), at)));
  }

  private CompletableFuture<Void> scan(
      ParquetObject file, String column, BitSet positions, ObjIntConsumer<Number> action) {
    return file.scan(
        table.schema().select(column),
        FileFields.mappingOf(table),
        table.schema().findField(column).fieldId(),
        positions,
        (value, position) -> {
          if (!(value instanceof Number number)) {
            throw new ObstacleException("An engine has written a row without its offset");
          }
          action.accept(number, position);
        });
  }

  private static boolean isBelow(List<Long> floors, Place place) {
    return place.bucket < floors.size() && place.offset < floors.get(place.bucket);
  }
}
