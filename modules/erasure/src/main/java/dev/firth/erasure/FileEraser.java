package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.FailedCompactionFiles;
import dev.firth.compaction.MergeReads;
import dev.firth.compaction.Merger;
import dev.firth.compaction.ObstacleException;
import dev.firth.parquet.footer.FooterMetrics;
import dev.firth.parquet.pages.PageReads;
import dev.firth.parquet.standard.FileLayout;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.store.Listed;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.follow.RemovedFiles;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.DeleteEntry;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Finds an erasure's rows in data files, and uploads copies without them. One serves a node. */
final class FileEraser {
  private static final long MAX_COPY_BYTES = 512 << 20;

  private static final Schema POSITIONS =
      new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

  /**
   * The files that take the place of one. There are none if it has no other rows.
   *
   * @param rows how many were erased, without those that a delete file had hidden already
   */
  record Replaced(LiveFile original, List<NewFile> copies, long rows) {}

  private final Context context;
  private final Merger merger;
  private final ParquetObject.Source source;

  /** A delete file is opened while its data file is, so the two must not wait for the same room. */
  private final ParquetObject.Source sourceOfDeletes;

  /** A {@link FileCopier} holds its output on the heap, so one runs at a time. */
  private final Gate copying = new Gate(1);

  private final long copyBytes;

  FileEraser(Context context, Merger merger) {
    this.context = context;
    this.merger = merger;
    long heapBytes = context.loop().heap().heapBytes();
    this.copyBytes = Math.min(MAX_COPY_BYTES, MemoryUse.ERASURES.limit(heapBytes));
    MergeReads reads = new MergeReads(context);
    PageReads pages = new PageReads(context.loop(), MemoryUse.ERASURES, heapBytes);
    this.source = new ParquetObject.Source(context, reads, pages, new Gate(copyBytes / 2));
    this.sourceOfDeletes = new ParquetObject.Source(context, reads, pages, new Gate(copyBytes / 8));
  }

  /** Retention's reads share the memory of erasures. */
  FileAges ages(FailedCompactionFiles leftovers) {
    return new FileAges(context, source, this, leftovers);
  }

  /**
   * Whether a file that is in no version may have any of the rows. Position deletes count, since
   * the paths in them have partitions' values.
   */
  CompletableFuture<Boolean> holdsAny(Listed object, ErasedRows rows) {
    return ParquetObject.use(
        source,
        context.storage().uri(object.key()),
        object.size(),
        file ->
            file.hasPositionDeletes()
                ? completedFuture(true)
                : rows.positionsIn(file, Map.of(), Long.MAX_VALUE)
                    .thenCompose(
                        sure ->
                            sure.isEmpty()
                                ? rows.doubtfulIn(file, Long.MAX_VALUE)
                                : completedFuture(sure))
                    .thenApply(positions -> !positions.isEmpty()));
  }

  /** Whether a file of position deletes has more than their paths and positions. */
  CompletableFuture<Boolean> holdsValues(DeleteEntry delete) {
    return ParquetObject.use(
        sourceOfDeletes,
        delete.uri(),
        delete.bytes(),
        file ->
            completedFuture(
                file.schema().getFirst().getNum_children() > POSITIONS.columns().size()));
  }

  <T> CompletableFuture<T> open(
      RemovedFiles.File file, Function<ParquetObject, CompletableFuture<T>> work) {
    return ParquetObject.use(source, file.uri(), file.bytes(), work);
  }

  /** Uploads a copy of a node's file that is for no version, and answers with its size. */
  CompletableFuture<Long> copyTo(
      String key,
      Definition table,
      RemovedFiles.File original,
      ParquetObject file,
      BitSet omitted) {
    return context
        .loop()
        .background(() -> file.asStoredFile().orElseThrow())
        .thenCompose(stored -> merger.copyTo(key, table, original, stored, omitted));
  }

  /**
   * A row that a delete file hides may be the logged form of one that an update has made match. So
   * such rows leave the table's files, and the {@link FollowerCopies} decide whether they stay.
   */
  boolean mayHideLoggedRows(Definition table, LiveFile live, List<DeleteEntry> deletes) {
    String uri = live.file().location();
    return DataKey.parse(context.storage().uri(table.dataPrefix()), uri).isPresent()
        && deletes.stream().anyMatch(delete -> delete.mayApplyTo(uri, live.sequence()));
  }

  /** Answers with nothing if the file can stay. Uploads are added to the job's keys. */
  CompletableFuture<Optional<Replaced>> erase(
      Merger.Job job, LiveFile live, ErasedRows rows, List<DeleteEntry> deletes) {
    Definition table = job.table();
    DataFile data = live.file();
    Map<Integer, Object> constants = constants(table, data);
    boolean mayHide = mayHideLoggedRows(table, live, deletes);
    if (!mayHide && !rows.mayHave(constants) && !rows.mayDoubt(constants)) {
      return completedFuture(Optional.empty());
    }
    boolean byEngine = isEngines(context, table, data);
    return ParquetObject.use(
        source,
        data.location(),
        data.fileSizeInBytes(),
        file ->
            context
                .loop()
                .background(
                    () -> {
                      if (byEngine) {
                        rows.requireDroppedColumnsIn(file, data.location());
                      }
                      return file;
                    })
                .thenCompose(_ -> rows.positionsIn(file, constants, live.sequence()))
                .thenCompose(
                    erased ->
                        rows.doubtfulIn(file, live.sequence())
                            .thenCompose(
                                doubtful ->
                                    erased.isEmpty() && doubtful.isEmpty() && !mayHide
                                        ? completedFuture(Optional.empty())
                                        : deletedPositions(sourceOfDeletes, live, deletes)
                                            .thenCompose(
                                                deleted -> {
                                                  requireNoDoubt(data, doubtful, erased, deleted);
                                                  return erased.isEmpty() && deleted.isEmpty()
                                                      ? completedFuture(Optional.<Replaced>empty())
                                                      : replace(job, live, file, erased, deleted)
                                                          .thenApply(Optional::of);
                                                }))));
  }

  static boolean isEngines(Context context, Definition table, DataFile data) {
    return Stream.of(table.dataPrefix(), Keys.imported(table.ref().uuid()))
        .noneMatch(prefix -> data.location().startsWith(context.storage().uri(prefix)));
  }

  /** Uploads what position deletes leave of a file, which may be nothing. */
  CompletableFuture<List<NewFile>> copyWithoutDeleted(
      Merger.Job job, LiveFile live, List<DeleteEntry> deletes) {
    return ParquetObject.use(
        source,
        live.file().location(),
        live.file().fileSizeInBytes(),
        file ->
            deletedPositions(sourceOfDeletes, live, deletes)
                .thenCompose(gone -> copy(job, live, file, gone)));
  }

  /** A doubtful row may as well be another's, so a person decides. */
  private static void requireNoDoubt(
      DataFile data, BitSet doubtful, BitSet erased, BitSet deleted) {
    long count = doubtful.stream().filter(row -> !erased.get(row) && !deleted.get(row)).count();
    if (count > 0) {
      throw new ObstacleException(
          "%s has %d rescued row(s) that are not proven to be another's. Look at their _bad_row or _rescued, and delete them. An erasure of '_bad_reason is not null' takes all bad rows, and one by _bucket and _offset takes any row"
              .formatted(data.location(), count));
    }
  }

  private CompletableFuture<Replaced> replace(
      Merger.Job job, LiveFile live, ParquetObject file, BitSet erased, BitSet deleted) {
    String uri = live.file().location();
    if (!Keys.isUnder(context.storage().uri(job.table().prefix()), uri)) {
      throw new ObstacleException(
          uri
              + " has such rows, and Firth deletes nothing outside the table's folder. Take it out of the table and delete it");
    }
    BitSet omitted = (BitSet) erased.clone();
    omitted.or(deleted);
    return copy(job, live, file, omitted)
        .thenApply(
            copies -> new Replaced(live, copies, omitted.cardinality() - deleted.cardinality()));
  }

  CompletableFuture<List<NewFile>> copy(
      Merger.Job job, LiveFile live, ParquetObject file, BitSet omitted) {
    if (omitted.cardinality() == file.rows()) {
      return completedFuture(List.of());
    }
    boolean streamed =
        live.file().location().startsWith(context.storage().uri(job.table().dataPrefix()));
    return context
        .loop()
        .background(file::asStoredFile)
        .thenCompose(
            own ->
                streamed && own.isPresent()
                    ? merger.copyWithout(job, live, own.get(), omitted).thenApply(List::of)
                    : copying.run(1, () -> copyForeign(job, live.file(), file, omitted)));
  }

  private CompletableFuture<List<NewFile>> copyForeign(
      Merger.Job job, DataFile original, ParquetObject file, BitSet omitted) {
    Loop loop = context.loop();
    BitSet kept = file.positions();
    kept.andNot(omitted);
    List<Schema> schemas =
        job.table().schemas().values().stream()
            .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
            .toList();
    List<NewFile> copies = new ArrayList<>();
    Supplier<CompletableFuture<Void>> copy =
        () ->
            loop.background(
                    () ->
                        FileFields.select(
                            file.schema(), schemas, FileFields.mappingOf(job.table()), _ -> true))
                .thenCompose(
                    columns ->
                        new FileCopier(
                                loop,
                                file,
                                columns,
                                kept,
                                copyBytes,
                                layout -> upload(job, original, layout).thenAccept(copies::add))
                            .copy(original.fileSizeInBytes()));
    return loop.heap()
        .runWhenRoom(loop, MemoryUse.ERASURES, copyBytes, copy)
        .thenApply(_ -> copies);
  }

  /** The name marks the file as full, since compaction reads only what Firth's encoder wrote. */
  private CompletableFuture<NewFile> upload(Merger.Job job, DataFile original, FileLayout copy) {
    String key = DataKey.fresh(job.table().dataPrefix(), context.loop(), job.incarnation(), true);
    job.keys().add(key);
    return context
        .loop()
        .background(() -> Unpooled.wrappedBuffer(copy.bytes().toArray(ByteBuffer[]::new)))
        .thenCompose(
            bytes -> {
              NewFile entry =
                  entry(
                      job.table(),
                      original,
                      context.storage().uri(key),
                      bytes.readableBytes(),
                      copy.footer());
              return context.storage().put(key, bytes).thenApply(_ -> entry);
            });
  }

  private static NewFile entry(
      Definition table, DataFile original, String uri, long size, FileMetaData footer) {
    PartitionSpec spec = table.specWithItsColumns(original.specId());
    return NewFile.of(
        spec,
        DataFiles.builder(spec)
            .withPath(uri)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(size)
            .withPartition(original.partition())
            .withMetrics(FooterMetrics.of(footer, table.schema()))
            .withSplitOffsets(
                footer.getRow_groups().stream().map(RowGroup::getFile_offset).toList())
            .build());
  }

  /** Delete files name a data file by its URI, so they would not apply to its copy. */
  static CompletableFuture<BitSet> deletedPositions(
      ParquetObject.Source source, LiveFile live, List<DeleteEntry> deletes) {
    DataFile data = live.file();
    BitSet positions = new BitSet();
    return Batched.each(
            deletes.stream()
                .filter(delete -> delete.mayApplyTo(data.location(), live.sequence()))
                .toList(),
            1,
            delete ->
                ParquetObject.use(
                    source,
                    delete.uri(),
                    delete.bytes(),
                    file -> addDeleted(file, data, positions)))
        .thenApply(_ -> positions);
  }

  private static CompletableFuture<Void> addDeleted(
      ParquetObject deletes, DataFile data, BitSet positions) {
    BitSet applying = new BitSet();
    return deletes
        .scan(
            POSITIONS,
            null,
            MetadataColumns.DELETE_FILE_PATH.fieldId(),
            deletes.positions(),
            (path, row) -> applying.set(row, data.location().equals(path)))
        .thenCompose(
            _ ->
                deletes.scan(
                    POSITIONS,
                    null,
                    MetadataColumns.DELETE_FILE_POS.fieldId(),
                    applying,
                    (value, _) -> {
                      if (value instanceof Long position && position < data.recordCount()) {
                        positions.set(position.intValue());
                      }
                    }));
  }

  /** A file that an engine has added may leave out the columns of its identity partition. */
  static Map<Integer, Object> constants(Definition table, DataFile file) {
    Map<Integer, Object> values = new HashMap<>();
    PartitionSpec spec = table.specWithItsColumns(file.specId());
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField field = spec.fields().get(i);
      if (field.transform().isIdentity()
          && file.partition().get(i, Object.class) instanceof Object value) {
        values.put(field.sourceId(), value);
      }
    }
    return values;
  }
}
