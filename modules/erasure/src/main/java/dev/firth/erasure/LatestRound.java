package dev.firth.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.ObstacleException;
import dev.firth.erasure.LatestWinners.Winner;
import dev.firth.parquet.footer.Misfit;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.latest.LatestTables;
import dev.firth.tables.latest.SourceFiles;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/**
 * Makes the latest rows of one version of a source, from the last ones and the files that have come
 * and gone since. It finds where each key's latest row lies, and then copies those rows.
 *
 * <p>Every latest row remembers its file. If that has gone, and no new file has the same row or a
 * later one, then the key is looked for in the whole source.
 */
final class LatestRound {
  /** So many files are read at once, unless their columns are more than the second number. */
  private static final int LANES = 16;

  private static final int OPEN_COLUMNS = 2_048;

  /** Files are searched in slices of so many rows, or of a larger row group if that fits. */
  private static final int SLICE_ROWS = 1 << 17;

  private static final int SLICE_ROW_BYTES = 100;

  /** About how much more rows take in a round than in a file. */
  private static final int EXPANSION = 16;

  /**
   * What a node's rounds share.
   *
   * @param scans bounds the memory of the keys that have been read and not yet compared
   * @param maxBytes the most that one table's keys and uncompressed rows may take
   */
  record Tools(ParquetObject.Source files, Gate scans, long maxBytes) {}

  /** A file of the source or, without {@code source}, of the last version of the latest rows. */
  static final class Input {
    final String uri;
    final long bytes;
    final SourceFiles.@Nullable File source;

    Input(String uri, long bytes, SourceFiles.@Nullable File source) {
      this.uri = uri;
      this.bytes = bytes;
      this.source = source;
    }

    Input(SourceFiles.File file) {
      this(file.live().file().location(), file.live().file().fileSizeInBytes(), file);
    }
  }

  private final Tools tools;
  private final Context context;
  private final Definition table;
  private final int column;
  private final SourceFiles.Changes changes;
  private final BooleanSupplier wanted;
  private final List<Input> inputs = new ArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final LatestWinners winners;
  private final int lanes;
  private boolean failed;

  /** The memory that has been set aside for it. It fails as soon as it takes more. */
  private long claimedBytes;

  private final AtomicLong peakBytes = new AtomicLong();

  /** {@code keptBytes} has the sizes of the last version's files, if the changes are since that. */
  LatestRound(
      Tools tools,
      LatestTables.Source source,
      List<Long> keptBytes,
      SourceFiles.Changes changes,
      BooleanSupplier wanted) {
    this.tools = tools;
    this.context = tools.files.context();
    this.table = source.table();
    this.column = source.kept().column();
    this.changes = changes;
    this.wanted = wanted;
    this.winners = new LatestWinners(context.loop(), table, column, this::charge);
    this.lanes = Math.clamp(OPEN_COLUMNS / (1 + StreamLayout.columns(table.schema())), 1, LANES);
    for (long bytes : keptBytes) {
      inputs.add(new Input(source.kept().fileUri(inputs.size()), bytes, null));
    }
    changes.added().forEach(file -> inputs.add(new Input(file)));
  }

  /** Only a first guess, since keys take the same memory however well they compress. */
  long likelyBytes() {
    return Math.min(tools.maxBytes, EXPANSION * inputs.stream().mapToLong(in -> in.bytes).sum());
  }

  long peakBytes() {
    return peakBytes.get();
  }

  CompletableFuture<List<LatestTables.Output>> run(SourceFiles listing, long claimedBytes) {
    this.claimedBytes = claimedBytes;
    LatestWriter writer = new LatestWriter(context.loop(), table, lanes, this::charge);
    return inLanes(inputs, (input, _) -> search(input, _ -> true))
        .thenCompose(_ -> context.loop().background(() -> winners.removeFrom(changes.removed())))
        .thenCompose(lost -> lost.isEmpty() ? Futures.done() : searchAgain(listing, lost))
        .thenCompose(_ -> context.loop().background(winners::byInput))
        .thenCompose(
            found ->
                inLanes(
                    found.keySet(),
                    (input, lane) ->
                        open(
                            input,
                            file -> writer.copy(lane, file, requireNonNull(found.get(input))))))
        .thenCompose(_ -> context.loop().background(writer::finish));
  }

  /** A key has no row after the one that it has lost, so retention leaves few files to read. */
  private CompletableFuture<Void> searchAgain(SourceFiles listing, Map<Object, Winner> lost) {
    long highest = lost.values().stream().mapToLong(Winner::order).max().orElseThrow();
    context.count("latest_searches", 1);
    return listing
        .current(file -> lowestOrder(file.live().file()) <= highest)
        .thenCompose(
            files ->
                inLanes(
                    files.stream().map(Input::new).toList(),
                    (input, _) -> search(input, lost::containsKey)));
  }

  /** An engine's bounds may be false. */
  private long lowestOrder(DataFile file) {
    Map<Integer, ByteBuffer> bounds = file.lowerBounds();
    return bounds != null
            && bounds.get(column) instanceof ByteBuffer bound
            && !FileEraser.isEngines(context, table, file)
        ? LatestWinners.order(Conversions.fromByteBuffer(table.schema().findType(column), bound))
        : Long.MIN_VALUE;
  }

  private CompletableFuture<Void> search(Input input, Predicate<Object> keys) {
    return deleted(input)
        .thenCompose(deleted -> open(input, file -> search(input, file, deleted, keys)));
  }

  private CompletableFuture<Void> search(
      Input input, ParquetObject file, BitSet deleted, Predicate<Object> keys) {
    int group = file.groups().stream().mapToInt(ParquetObject.Group::rows).max().orElse(0);
    int slice = (int) Math.max(SLICE_ROWS, Math.min(group, tools.scans.limit() / SLICE_ROW_BYTES));
    return Batched.each(
        IntStream.iterate(0, from -> from < file.rows(), from -> from + slice).boxed().toList(),
        1,
        from -> {
          int count = Math.min(slice, file.rows() - from);
          BitSet rows = new BitSet();
          rows.set(from, from + count);
          rows.andNot(deleted);
          return tools
              .files
              .pages()
              .withRoom(
                  tools.scans,
                  (long) count * SLICE_ROW_BYTES,
                  () -> winners.search(input, file, rows, keys));
        });
  }

  /**
   * Readers take a column that an engine's file, or its copy, lacks from its identity partition.
   */
  private CompletableFuture<Void> open(
      Input input, Function<ParquetObject, CompletableFuture<Void>> work) {
    return ParquetObject.use(
        tools.files,
        input.uri,
        input.bytes,
        file -> {
          if (input.source != null) {
            Set<Integer> ids = FileEraser.constants(table, input.source.live().file()).keySet();
            ids.removeIf(id -> table.schema().findField(id) == null);
            if (!ids.isEmpty() && countStored(file, ids) < ids.size()) {
              throw new Misfit("it lacks a column that it is partitioned by");
            }
          }
          return work.apply(file);
        });
  }

  private int countStored(ParquetObject file, Set<Integer> ids) {
    return FileFields.select(
            file.schema(), List.of(table.schema()), FileFields.mappingOf(table), ids::contains)
        .leaves()
        .size();
  }

  private CompletableFuture<BitSet> deleted(Input input) {
    SourceFiles.File file = input.source;
    if (file == null) {
      return completedFuture(new BitSet());
    } else if (file.deletes().stream().anyMatch(DeleteEntry::byEquality)) {
      throw new ObstacleException(
          "Equality deletes may apply to %s. Have an engine rewrite the data files without them"
              .formatted(input.uri));
    }
    return FileEraser.deletedPositions(tools.files, file.live(), file.deletes());
  }

  /** Works through files, one at a time in each lane, whose number is passed along. */
  private CompletableFuture<Void> inLanes(
      Iterable<Input> files, BiFunction<Input, Integer, CompletableFuture<Void>> work) {
    Iterator<Input> left = files.iterator();
    return Futures.each(IntStream.range(0, lanes).boxed().toList(), lane -> next(left, lane, work));
  }

  private CompletableFuture<Void> next(
      Iterator<Input> left, int lane, BiFunction<Input, Integer, CompletableFuture<Void>> work) {
    if (failed || !left.hasNext()) {
      return Futures.done();
    } else if (!wanted.getAsBoolean()) {
      return failedFuture(new FirthException(ErrorCode.UNAVAILABLE, "Another node tends it now"));
    }
    return completedFuture(left.next())
        .thenCompose(input -> work.apply(input, lane))
        .whenComplete((_, error) -> failed |= error != null)
        .thenCompose(_ -> next(left, lane, work));
  }

  /** Any thread may call. */
  private void charge(long bytes) {
    if (peakBytes.accumulateAndGet(usedBytes.addAndGet(bytes), Math::max) > claimedBytes) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "They take over %d MiB, which is all that this node has for them"
              .formatted(claimedBytes >> 20));
    }
  }
}
