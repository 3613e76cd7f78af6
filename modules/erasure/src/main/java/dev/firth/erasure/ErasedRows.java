package dev.firth.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.ObstacleException;
import dev.firth.rows.KafkaColumns;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Batched;
import dev.firth.store.Storage;
import dev.firth.tables.Conditions;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.SoundBounds;
import dev.firth.tables.rules.StreamRules;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an erasure removes: those that meet its condition, unless they were streamed after
 * its cut. So a sender that goes on writing cannot keep it from ending. Safe for any thread.
 */
final class ErasedRows {
  private final Definition table;
  private final long cutSequence;

  /** Empty if the table takes no streams. */
  private final List<Long> ends;

  private final @Nullable NameMapping mapping;

  /** By field ID, what the condition asks of a value. */
  private final Map<Integer, Predicate<@Nullable Object>> tests = new LinkedHashMap<>();

  private final Schema columns;
  private final InclusiveMetricsEvaluator bounds;

  /** The columns that hold the originals of bad rows, and those that hold unknown fields. */
  private final List<Types.NestedField> badRows;

  private final List<Types.NestedField> unknownFields;

  /** By field ID, the condition's columns that senders fill, if the table has rescued anything. */
  private final Map<Integer, RescuedColumn> sent = new HashMap<>();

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
    this.mapping = FileFields.mappingOf(table);
    Conditions conditions = Conditions.of(columns, terms);
    terms.forEach(
        term ->
            tests.computeIfAbsent(term.fieldId(), id -> conditions.matcher(columns.findField(id))));
    this.bounds = new InclusiveMetricsEvaluator(columns, conditions.filter());
    this.badRows = rescuedIn(table, WriteRules.BAD_ROW_COLUMN, Types.BinaryType.get());
    this.unknownFields = rescuedIn(table, WriteRules.RESCUED_COLUMN, Types.StringType.get());
    if (rescues()) {
      Set<Integer> own = filledByFirth(table);
      tests.forEach(
          (id, test) -> {
            if (!own.contains(id)) {
              sent.put(id, new RescuedColumn(table, columns.findField(id), terms, test));
            }
          });
    }
  }

  /** A column keeps what was rescued into it when it is renamed or dropped. */
  private static List<Types.NestedField> rescuedIn(Definition table, String name, Type type) {
    return StreamLayout.everNamed(name, table.schemas().values()).stream()
        .filter(column -> column.type().equals(type))
        .toList();
  }

  /** Their values are never in doubt, since they do not come from a row's fields. */
  private static Set<Integer> filledByFirth(Definition table) {
    boolean kafka = WriteRules.of(table.properties()).producersChooseBuckets();
    return Stream.of(
            List.of(StreamLayout.BUCKET_COLUMN, StreamLayout.OFFSET_COLUMN),
            List.of(
                WriteRules.BAD_ROW_COLUMN, WriteRules.BAD_REASON_COLUMN, WriteRules.RESCUED_COLUMN),
            kafka ? KafkaColumns.ALL : List.<String>of())
        .flatMap(Collection::stream)
        .flatMap(name -> StreamLayout.everNamed(name, table.schemas().values()).stream())
        .map(Types.NestedField::fieldId)
        .collect(Collectors.toSet());
  }

  private boolean rescues() {
    return !badRows.isEmpty() || !unknownFields.isEmpty();
  }

  /**
   * False only if the file's bounds show that it has none of the rows. Other writers' bounds may be
   * false or in another unit, so they count only for a file that a node cannot read.
   */
  boolean mayBeIn(LiveFile live, Storage storage) {
    String uri = live.file().location();
    if (DataKey.parse(storage.uri(table.dataPrefix()), uri).isEmpty()
        && live.file().format() == FileFormat.PARQUET
        && storage.key(uri).isPresent()) {
      return true;
    }
    if (Stream.concat(badRows.stream(), unknownFields.stream())
        .anyMatch(
            column ->
                new InclusiveMetricsEvaluator(
                        new Schema(column), Expressions.notNull(column.name()))
                    .eval(live.file()))) {
      return true;
    }
    Entry entry = new Entry(0, live.sequence(), live.sequence(), live.file());
    return bounds.eval(
        SoundBounds.of(entry, columns, table.specWithItsColumns(live.file().specId())).file());
  }

  /** An engine's rewrite leaves out a dropped column, and so may hide the rows for good. */
  void requireDroppedColumnsIn(ParquetObject file, String uri) {
    for (int id : tests.keySet()) {
      if (table.schema().findField(id) == null
          && FileFields.select(file.schema(), List.of(columns), mapping, leaf -> leaf == id)
              .leaves()
              .isEmpty()) {
        throw new ObstacleException(
            uri
                + " lacks a column of the condition that has been dropped, so its rows cannot be told apart. Cancel the erasure, and erase by another column");
      }
    }
  }

  /** Whether the rows may have these values, which are by field ID. */
  boolean mayHave(Map<Integer, Object> constants) {
    return constants.entrySet().stream()
        .allMatch(one -> tests.getOrDefault(one.getKey(), _ -> true).test(one.getValue()));
  }

  /** Whether a file whose rows have these values may have {@link #doubtfulIn doubtful} ones. */
  boolean mayDoubt(Map<Integer, Object> constants) {
    Map<Integer, Object> read = new HashMap<>(constants);
    read.keySet().removeAll(sent.keySet());
    return rescues() && mayHave(read);
  }

  /** The rescued rows that meet the condition, or may do so by a value that could not be read. */
  CompletableFuture<BitSet> doubtfulIn(ParquetObject file, long sequence) {
    BitSet found = new BitSet();
    return Batched.each(badRows, 1, column -> doubtfulBadRows(file, column).thenAccept(found::or))
        .thenCompose(
            _ ->
                Batched.each(
                    unknownFields,
                    1,
                    column -> doubtfulByFields(file, column).thenAccept(found::or)))
        .thenCompose(
            _ -> found.isEmpty() ? completedFuture(found) : beforeCut(file, found, sequence));
  }

  /** The bad rows that no term of the condition is proven to rule out. */
  private CompletableFuture<BitSet> doubtfulBadRows(ParquetObject file, Types.NestedField column) {
    CompletableFuture<BitSet> left = selectRescued(file, column, file.positions(), (_, _) -> true);
    for (int id : tests.keySet()) {
      left = left.thenCompose(rows -> notRuledOut(file, column, id, rows));
    }
    return left;
  }

  private CompletableFuture<BitSet> notRuledOut(
      ParquetObject file, Types.NestedField originals, int fieldId, BitSet rows) {
    Predicate<@Nullable Object> test = requireNonNull(tests.get(fieldId));
    BitSet read = new BitSet();
    BiPredicate<@Nullable Object, Integer> matches =
        (value, position) -> {
          read.set(position, !RescuedColumn.isPlaceholder(value));
          return test.test(value);
        };
    return select(file, fieldId, rows, matches)
        .thenCompose(
            matching ->
                sent.get(fieldId) instanceof RescuedColumn column
                    ? selectRescued(
                        file,
                        originals,
                        rows,
                        (text, at) -> matching.get(at) || !column.isRuledOutBy(text, read.get(at)))
                    : completedFuture(matching));
  }

  /** The rows whose unknown fields may fill a column of the condition that came later. */
  private CompletableFuture<BitSet> doubtfulByFields(ParquetObject file, Types.NestedField column) {
    CompletableFuture<BitSet> left =
        selectRescued(
            file,
            column,
            file.positions(),
            (fields, _) -> sent.values().stream().anyMatch(one -> one.mayBeAmong(fields)));
    for (var test : tests.entrySet()) {
      BiPredicate<@Nullable Object, Integer> passes =
          (value, _) ->
              (value == null && sent.containsKey(test.getKey())) || test.getValue().test(value);
      left = left.thenCompose(rows -> select(file, test.getKey(), rows, passes));
    }
    return left;
  }

  /** Those of the positions at which a column of rescued data has a value that passes a test. */
  private CompletableFuture<BitSet> selectRescued(
      ParquetObject file,
      Types.NestedField column,
      BitSet positions,
      BiPredicate<Object, Integer> test) {
    BitSet passed = new BitSet();
    return file.scan(
            new Schema(column),
            mapping,
            column.fieldId(),
            positions,
            (value, at) -> passed.set(at, value != null && test.test(value, at)))
        .thenApply(_ -> passed);
  }

  /**
   * The positions of the rows in a file of this sequence number.
   *
   * @param constants its partition's values. Engines read them in place of its columns.
   */
  CompletableFuture<BitSet> positionsIn(
      ParquetObject file, Map<Integer, Object> constants, long sequence) {
    CompletableFuture<BitSet> matching =
        completedFuture(mayHave(constants) ? file.positions() : new BitSet());
    for (var test : tests.entrySet()) {
      if (!constants.containsKey(test.getKey())) {
        matching =
            matching.thenCompose(
                positions ->
                    select(
                        file, test.getKey(), positions, (value, _) -> test.getValue().test(value)));
      }
    }
    return matching.thenCompose(positions -> beforeCut(file, positions, sequence));
  }

  /** After a doubling, bucket b + N goes on from the offset at which b ended. */
  private CompletableFuture<BitSet> beforeCut(ParquetObject file, BitSet positions, long sequence) {
    if (sequence <= cutSequence || ends.isEmpty()) {
      return completedFuture(positions);
    }
    int bucketId = columns.findField(StreamLayout.BUCKET_COLUMN).fieldId();
    int offsetId = columns.findField(StreamLayout.OFFSET_COLUMN).fieldId();
    RowBuckets buckets = new RowBuckets(ends.size());
    BiPredicate<@Nullable Object, Integer> noteBucket =
        (value, position) -> {
          buckets.set(position, value == null ? 0 : Math.floorMod((int) value, ends.size()));
          return value != null;
        };
    BiPredicate<@Nullable Object, Integer> isLater =
        (value, position) ->
            value instanceof Long offset && offset >= ends.get(buckets.get(position));
    return select(file, bucketId, positions, noteBucket)
        .thenCompose(streamed -> select(file, offsetId, streamed, isLater))
        .thenApply(
            later -> {
              positions.andNot(later);
              return positions;
            });
  }

  /** Those of the positions at which a field's value passes a test. */
  private CompletableFuture<BitSet> select(
      ParquetObject file,
      int fieldId,
      BitSet positions,
      BiPredicate<@Nullable Object, Integer> test) {
    BitSet passed = new BitSet();
    return file.scan(
            columns,
            mapping,
            fieldId,
            positions,
            (value, position) -> passed.set(position, test.test(value, position)))
        .thenApply(_ -> passed);
  }
}
