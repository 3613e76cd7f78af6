package dev.firth.upkeep;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.Conditions;
import dev.firth.tables.Definition;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.SoundBounds;
import dev.firth.tables.rules.StreamRules;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.types.TypeUtil;

/**
 * The rows that an erasure removes: those that meet its condition, unless they were streamed after
 * its cut. So a sender that goes on writing cannot keep it from ending. Safe for any thread.
 */
final class ErasedRows {
  private final Definition table;
  private final long cutSequence;

  /** Empty if the table takes no streams. */
  private final List<Long> ends;

  private final Conditions conditions;
  private final Schema columns;
  private final InclusiveMetricsEvaluator bounds;

  ErasedRows(Definition table, List<Conditions.Term> terms, Erasure.Cut cut) {
    this.table = table;
    this.cutSequence = cut.sequence();
    boolean streamsSinceCut =
        cut.offsets().isEmpty() && StreamRules.buckets(table.properties()) > 0;
    this.ends = streamsSinceCut ? List.of(0L) : cut.offsets();
    Set<Integer> ids = new HashSet<>();
    for (Conditions.Term term : terms) {
      ids.add(term.fieldId());
      if (term.operation() == Expression.Operation.IS_NULL
          && table.schema().findField(term.fieldId()) == null) {
        throw new ObstacleException(
            "A column that is tested for null has been dropped, so every row of a later file would match. Cancel the erasure");
      }
    }
    if (!ends.isEmpty()) {
      table.schema().columns().stream()
          .filter(StreamLayout::isPosition)
          .forEach(column -> ids.add(column.fieldId()));
    }
    this.columns =
        table.schemas().values().stream()
            .filter(schema -> schema.idToName().keySet().containsAll(ids))
            .max(Comparator.comparingInt(Schema::schemaId))
            .map(schema -> TypeUtil.select(schema, ids))
            .orElseThrow(
                () -> new ObstacleException("The table has lost a column of the condition"));
    this.conditions = Conditions.of(columns, terms);
    this.bounds = new InclusiveMetricsEvaluator(columns, conditions.filter());
  }

  /** False only if the file's bounds show that it has none of the rows. */
  boolean mayBeIn(LiveFile live) {
    Entry entry = new Entry(0, live.sequence(), live.sequence(), live.file());
    return bounds.eval(
        SoundBounds.of(entry, columns, table.specWithItsColumns(live.file().specId())).file());
  }

  /** The positions of the rows in a file of this sequence number. */
  CompletableFuture<BitSet> positionsIn(ParquetObject file, long sequence) {
    Predicate<StructLike> matches = conditions.matcher(columns);
    Predicate<StructLike> erased =
        sequence <= cutSequence || ends.isEmpty() ? matches : matches.and(beforeCut());
    InternalRecordWrapper comparable = new InternalRecordWrapper(columns.asStruct());
    BitSet positions = new BitSet();
    return file.scan(
            columns,
            conditions.filter(),
            (row, position) -> positions.set(position, erased.test(comparable.wrap(row))))
        .thenApply(_ -> positions);
  }

  /** After a doubling, bucket b + N goes on from the offset at which b ended. */
  private Predicate<StructLike> beforeCut() {
    Accessor<StructLike> buckets =
        columns.accessorForField(columns.findField(StreamLayout.BUCKET_COLUMN).fieldId());
    Accessor<StructLike> offsets =
        columns.accessorForField(columns.findField(StreamLayout.OFFSET_COLUMN).fieldId());
    return row ->
        !(buckets.get(row) instanceof Integer bucket
            && offsets.get(row) instanceof Long offset
            && offset >= ends.get(Math.floorMod(bucket, ends.size())));
  }
}
