package dev.firth.cluster.flush;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.ParquetEncoder;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.tables.Flush;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.StreamTable;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;

/**
 * Uploads one flush's files. A file is encoded only when the node has a slot to upload it in, and
 * only its compressed manifest entry outlives the upload, and those go to the store too when they
 * pile up. So memory does not grow with the number of files. A flush asks for one batch of slots at
 * a time, so flushes take turns.
 *
 * <p>Nor does it grow with the nulls in the rows. Files that those make large wait for one of the
 * node's few turns, and each is stored before the next is encoded.
 */
final class FlushUpload {
  /** Enough files for their entries to compress well, and few enough to encode in a moment. */
  private static final int BATCH_FILES = 32;

  /** A file takes one more slot for each so many columns, since its footer grows with them. */
  private static final int COLUMNS_PER_SLOT = 256;

  /** One flush stores about so many files in the time of one put. */
  private static final int LEADING_BATCHES = 8;

  private static final long WATCH_MS = 500;

  /** A swollen file's pages, and the levels that its columns gather for their next ones. */
  private static final long SWOLLEN_HEAP_BYTES = 3 * ParquetEncoder.MOST_EXCESS_BYTES;

  private final Runnable afterEachFile;
  private final CompletableFuture<Void> leadingFilesStored;
  private final Context context;
  private final StreamTable table;
  private final PartitionSpec spec;
  private final String incarnation;
  private final List<CompletableFuture<List<Entries>>> batches = new ArrayList<>();
  private final StoredEntries stored;
  private final boolean storesEntries;
  private boolean failed;

  /** The incarnation is the one whose log holds the rows. */
  FlushUpload(
      Context context,
      StreamTable table,
      PartitionSpec spec,
      Flush.Range rows,
      String incarnation,
      Runnable afterEachFile,
      CompletableFuture<Void> leadingFilesStored) {
    this.afterEachFile = afterEachFile;
    this.leadingFilesStored = leadingFilesStored;
    this.context = context;
    this.table = table;
    this.spec = spec;
    this.storesEntries = context.streams().takesStoredEntries();
    this.stored = new StoredEntries(context.loop(), context.storage(), table.ref().uuid(), rows);
    this.incarnation = incarnation;
  }

  /** Uploads a batch whose first files are already encoded, without waiting for slots. */
  void add(List<EncodedFile> files, ParquetEncoder.Batch batch) {
    track(withRest(upload(files, () -> {}), batch));
  }

  /**
   * Encodes and uploads the files from this number on. Answers with all the flush's entries, and
   * neither succeeds nor fails while the encoder is still in use.
   */
  CompletableFuture<List<Entries>> finish(ParquetEncoder encoder, int from) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    start(encoder, from, started);
    return started
        .thenCompose(_ -> Futures.map(batches, batch -> batch))
        .thenApply(
            all ->
                Stream.concat(all.stream().flatMap(List::stream), stored.held().stream()).toList())
        .whenComplete((_, _) -> leadingFilesStored.complete(null));
  }

  private void start(ParquetEncoder encoder, int from, CompletableFuture<Void> started) {
    if (from < encoder.files() && hasStopped()) {
      track(stopped());
    }
    if (from == encoder.files() || failed) {
      started.complete(null);
      return;
    }
    int slotsPerFile = 1 + encoder.columns() / COLUMNS_PER_SLOT;
    int to = Math.min(encoder.files(), from + Math.ceilDiv(BATCH_FILES, slotsPerFile));
    int slots = (to - from) * slotsPerFile;
    Futures.on(
        context.uploadSlots().acquire(slots),
        _ -> {
          track(encodeAndUpload(encoder, from, to, slotsPerFile));
          start(encoder, to, started);
        },
        started::completeExceptionally);
  }

  /** Each file gives its slots back as soon as it is stored, so a slow put holds up no other. */
  private CompletableFuture<List<Entries>> encodeAndUpload(
      ParquetEncoder encoder, int from, int to, int slotsPerFile) {
    ByteBufAllocator allocator = context.allocator();
    int[] held = {to - from};
    Runnable releaseOne =
        () -> {
          if (held[0] > 0) {
            held[0]--;
            context.uploadSlots().release(slotsPerFile);
            afterEachFile.run();
          }
        };
    Runnable releaseAll = () -> IntStream.range(0, held[0]).forEach(_ -> releaseOne.run());
    ParquetEncoder.Batch batch = encoder.batch(from, to);
    CompletableFuture<List<Entries>> first =
        context
            .loop()
            .bulk(() -> batch.first(allocator))
            .thenCompose(files -> upload(files, releaseOne))
            .whenComplete((_, _) -> releaseAll.run());
    watch(first, releaseAll);
    return withRest(first, batch);
  }

  /** Follows a batch's first files with those that have swollen, if there are any. */
  private CompletableFuture<List<Entries>> withRest(
      CompletableFuture<List<Entries>> first, ParquetEncoder.Batch batch) {
    return first.thenCompose(
        entries ->
            batch.hasMore()
                ? context.swollenBatches().acquire(1).thenCompose(_ -> takeTurn(batch, entries))
                : first);
  }

  private CompletableFuture<List<Entries>> takeTurn(
      ParquetEncoder.Batch batch, List<Entries> entries) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Futures.on(ended, _ -> context.swollenBatches().release(1), _ -> {});
    CompletableFuture<List<Entries>> all =
        uploadRest(batch, new ArrayList<>(entries)).whenComplete((_, _) -> ended.complete(null));
    watch(all, () -> ended.complete(null));
    return all;
  }

  private CompletableFuture<List<Entries>> uploadRest(
      ParquetEncoder.Batch batch, List<Entries> entries) {
    if (!batch.hasMore()) {
      return completedFuture(entries);
    } else if (failed || hasStopped()) {
      return stopped();
    }
    ByteBufAllocator allocator = context.allocator();
    CompletableFuture<List<EncodedFile>> encoding =
        context.loop().bulk(() -> batch.next(allocator));
    return context
        .loop()
        .heap()
        .count(MemoryUse.FLUSHES, SWOLLEN_HEAP_BYTES, encoding)
        .thenCompose(files -> upload(files, () -> {}))
        .thenAccept(entries::addAll)
        .thenCompose(_ -> uploadRest(batch, entries));
  }

  /** The puts of an unwritable table fail only after 30 s, and other tables need the slots. */
  private void watch(CompletableFuture<?> batch, Runnable release) {
    if (!batch.isDone() && unwritable()) {
      release.run();
    } else if (!batch.isDone()) {
      context.life().after(WATCH_MS, () -> watch(batch, release));
    }
  }

  private boolean hasStopped() {
    return context.life().over() || unwritable();
  }

  private static <T> CompletableFuture<T> stopped() {
    return failedFuture(new FirthException(ErrorCode.UNAVAILABLE, "Flushing has stopped"));
  }

  private boolean unwritable() {
    return context.storage().stuckPuts().excuses(table.dataPrefix());
  }

  private void track(CompletableFuture<List<Entries>> uploaded) {
    CompletableFuture<List<Entries>> batch =
        storesEntries ? uploaded.thenCompose(stored::add) : uploaded;
    batches.add(batch);
    Futures.on(batch, _ -> {}, _ -> failed = true);
    if (batches.size() == LEADING_BATCHES) {
      Futures.on(Futures.each(batches, each -> each), leadingFilesStored::complete, _ -> {});
    }
  }

  private CompletableFuture<List<Entries>> upload(List<EncodedFile> files, Runnable afterEach) {
    if (files.isEmpty()) {
      return completedFuture(List.of());
    }
    List<String> keys = files.stream().map(_ -> freshKey()).toList();
    CompletableFuture<Entries> entries = describe(files, keys);
    CompletableFuture<List<String>> stored =
        Futures.map(
            IntStream.range(0, files.size()).boxed().toList(),
            i -> put(keys.get(i), files.get(i)).whenComplete((_, _) -> afterEach.run()));
    return Futures.both(
            stored, entries, (landed, _) -> landed.equals(keys) ? entries : describe(files, landed))
        .thenApply(List::of);
  }

  private CompletableFuture<Entries> describe(List<EncodedFile> files, List<String> keys) {
    List<String> uris = keys.stream().map(context.storage()::uri).toList();
    return context.loop().compute(() -> entries(spec, files, uris));
  }

  private String freshKey() {
    return context
        .storage()
        .quickName(() -> DataKey.fresh(table.dataPrefix(), context.loop(), incarnation, false));
  }

  private CompletableFuture<String> put(String key, EncodedFile file) {
    context.counters().add(Counters.Name.FLUSHED_FILES, 1);
    context.counters().add(Counters.Name.FLUSHED_BYTES, file.size());
    return context
        .storage()
        .putUnderAny(key, this::freshKey, file.bytes())
        .whenComplete((_, _) -> file.bytes().release());
  }

  private static Entries entries(PartitionSpec spec, List<EncodedFile> files, List<String> uris) {
    DataFiles.Builder builder = DataFiles.builder(spec);
    List<DataFile> described = new ArrayList<>(files.size());
    for (int i = 0; i < files.size(); i++) {
      described.add(files.get(i).at(uris.get(i), builder));
    }
    return Entries.of(spec, described);
  }
}
