package dev.firth.cli.table;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.BaseDeleteLoader;
import org.apache.iceberg.data.DeleteLoader;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.StructLikeSet;

/**
 * Finds the rows that delete files remove from a data file. An equality delete's columns are read
 * apart from the selected ones, as they may have been dropped or lie in a struct. Iceberg's own
 * filter fails on the former, and deletes every row for the latter.
 */
final class DeletedRows {
  private final Table table;
  private final DeleteLoader loader;

  DeletedRows(Table table) {
    this.table = table;
    loader = new BaseDeleteLoader(file -> table.io().newInputFile(file));
  }

  /** Tests a row's position. {@code rows} reads the whole data file in a given schema. */
  LongPredicate in(FileScanTask task, Function<Schema, CloseableIterable<Record>> rows) {
    BitSet equal = new BitSet();
    deletes(task, FileContent.EQUALITY_DELETES)
        .collect(groupingBy(file -> Set.copyOf(file.equalityFieldIds())))
        .forEach((ids, files) -> mark(schemaOf(ids), files, rows, equal));
    LongPredicate byValue = position -> position < equal.length() && equal.get((int) position);
    List<DeleteFile> byPosition = deletes(task, FileContent.POSITION_DELETES).toList();
    return byPosition.isEmpty()
        ? byValue
        : byValue.or(loader.loadPositionDeletes(byPosition, task.file().location())::isDeleted);
  }

  private static Stream<DeleteFile> deletes(FileScanTask task, FileContent content) {
    return task.deletes().stream().filter(file -> file.content() == content);
  }

  private void mark(
      Schema keys,
      List<DeleteFile> files,
      Function<Schema, CloseableIterable<Record>> rows,
      BitSet deleted) {
    StructLikeSet values = loader.loadEqualityDeletes(files, keys);
    InternalRecordWrapper comparable = new InternalRecordWrapper(keys.asStruct());
    try (CloseableIterable<Record> all = rows.apply(keys)) {
      long position = 0;
      for (Record row : all) {
        if (values.contains(comparable.wrap(row))) {
          deleted.set(Math.toIntExact(position));
        }
        position++;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** These fields as the latest schema to have them all has them, since types only get wider. */
  private Schema schemaOf(Set<Integer> ids) {
    return Stream.concat(
            Stream.of(table.schema()),
            table.schemas().values().stream()
                .sorted(Comparator.comparing(Schema::schemaId).reversed()))
        .filter(schema -> ids.stream().allMatch(id -> schema.findField(id) != null))
        .findFirst()
        .map(schema -> TypeUtil.select(schema, ids))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "An equality delete goes by the fields %s, which none of the table's schemas has"
                        .formatted(ids)));
  }
}
