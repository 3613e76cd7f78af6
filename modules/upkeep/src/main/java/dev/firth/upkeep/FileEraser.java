package dev.firth.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Gate;
import dev.firth.runtime.MemoryUse;
import dev.firth.store.Listed;
import dev.firth.tables.Definition;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Waves;
import dev.firth.tables.manifest.DeleteEntry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** Finds an erasure's rows in data files, and uploads copies without them. One serves a node. */
final class FileEraser {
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

  /** A {@link RecordCopier} holds its output on the heap, so one runs at a time. */
  private final Gate copying = new Gate(1);

  FileEraser(Context context, Merger merger) {
    this.context = context;
    this.merger = merger;
    long readBytes = Math.min(1 << 30, MemoryUse.ERASURES.limit(context.loop().heap().heapBytes()));
    this.source = new ParquetObject.Source(context, new MergeReads(context), new Gate(readBytes));
    // The reader copies what it has fetched.
    context.loop().heap().watch(MemoryUse.ERASURES, () -> 2 * source.memory().used());
  }

  /**
   * Whether a file that is in no version may have any of the rows. Position deletes count, since
   * the paths in them have partitions' values.
   */
  CompletableFuture<Boolean> holdsAny(Definition table, Listed object, ErasedRows rows) {
    return ParquetObject.open(
            source, table, context.storage().uri(object.key()), object.size(), Map.of())
        .thenCompose(
            file ->
                file.hasPositionDeletes()
                    ? completedFuture(true)
                    : rows.positionsIn(file, Long.MAX_VALUE)
                        .thenApply(positions -> !positions.isEmpty()));
  }

  /** Answers with nothing if the file has none of the rows. Uploads are added to the job's keys. */
  CompletableFuture<Optional<Replaced>> erase(
      Merger.Job job, LiveFile live, ErasedRows rows, List<DeleteEntry> deletes) {
    Definition table = job.table();
    DataFile data = live.file();
    return ParquetObject.open(
            source, table, data.location(), data.fileSizeInBytes(), constants(table, data))
        .thenCompose(
            file ->
                rows.positionsIn(file, live.sequence())
                    .thenCompose(
                        erased ->
                            erased.isEmpty()
                                ? completedFuture(Optional.empty())
                                : deletedPositions(table, live, deletes)
                                    .thenCompose(
                                        deleted -> replace(job, live, file, erased, deleted))
                                    .thenApply(Optional::of)));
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

  private CompletableFuture<List<NewFile>> copy(
      Merger.Job job, LiveFile live, ParquetObject file, BitSet omitted) {
    if (omitted.cardinality() == live.file().recordCount()) {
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
                    : copying.run(
                        1, () -> new RecordCopier(context, job, live.file()).copy(file, omitted)));
  }

  /** Delete files name a data file by its URI, so they would not apply to its copy. */
  private CompletableFuture<BitSet> deletedPositions(
      Definition table, LiveFile live, List<DeleteEntry> deletes) {
    String uri = live.file().location();
    Expression filter = Expressions.equal(MetadataColumns.DELETE_FILE_PATH.name(), uri);
    BitSet positions = new BitSet();
    return Waves.each(
            deletes.stream().filter(delete -> delete.mayApplyTo(uri, live.sequence())).toList(),
            1,
            delete ->
                ParquetObject.open(source, table, delete.uri(), delete.bytes(), Map.of())
                    .thenCompose(
                        file ->
                            file.scan(
                                POSITIONS,
                                filter,
                                (row, _) -> {
                                  long position = row.get(1, Long.class);
                                  if (uri.equals(row.get(0))
                                      && position < live.file().recordCount()) {
                                    positions.set((int) position);
                                  }
                                })))
        .thenApply(_ -> positions);
  }

  /** A file that an engine has added may leave out the columns of its identity partition. */
  private Map<Integer, Object> constants(Definition table, DataFile file) {
    Map<Integer, Object> values = new HashMap<>();
    PartitionSpec spec = table.specWithItsColumns(file.specId());
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField field = spec.fields().get(i);
      if (field.transform().isIdentity()
          && file.partition().get(i, Object.class) instanceof Object value) {
        values.put(
            field.sourceId(),
            IdentityPartitionConverters.convertConstant(
                spec.schema().findType(field.sourceId()), value));
      }
    }
    return values;
  }
}
