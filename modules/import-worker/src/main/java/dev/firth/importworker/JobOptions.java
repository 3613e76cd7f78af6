package dev.firth.importworker;

import dev.firth.client.ImportStatus;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.schema.NameSpellings;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What a plan tells its workers.
 *
 * @param importerFormat the version of this record, and of the rules by which ranges become
 *     records.
 * @param split whether a file may be read in pieces
 * @param settings a digest of the rest of the job, to tell a resumption from another job
 * @param bytes the size of all the inputs
 * @param columns the field IDs that the cells of a row without a header stand for. Null if files
 *     have headers, or the table is new and so cannot change.
 * @param units null in the plans of earlier releases
 * @param schemaId the table's at the time of the plan, if it existed; likewise
 * @param spellings the inputs' names that are not spelled as the table's; null up to 0.3.0
 * @param files a digest of the inputs, which outlasts an erasure of their list; null up to 0.4.0
 */
record JobOptions(
    int importerFormat,
    ReadOptions read,
    boolean split,
    String settings,
    long bytes,
    @Nullable List<Integer> columns,
    @Nullable Units units,
    @Nullable Integer schemaId,
    @Nullable Map<String, String> spellings,
    @Nullable String files) {
  static final int FORMAT = 1;

  static JobOptions of(ImportStatus status) {
    if (status.options().path("importer_format").asInt() != FORMAT) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Import " + status.id() + " was not planned by this version of 'firth import'");
    }
    return Json.MAPPER.convertValue(status.options(), JobOptions.class);
  }

  /**
   * Whether an earlier release planned the import. Its plans pin no schema, and are the same with
   * --append.
   */
  static boolean isOfEarlierRelease(ImportStatus status) {
    return status.options().has("importer_format") && !status.options().hasNonNull("units");
  }

  /** Plans up to 0.3.0 matched names in any spelling, and took no values from folders. */
  Readers readers(Inputs inputs, Consumer<String> notes) {
    return spellings == null
        ? new Readers(
            inputs, read.with("ignore_case", true).with("ignore_folder_columns", true), notes)
        : new Readers(inputs, read, NameSpellings.pinned(spellings), notes);
  }

  static @Nullable List<Integer> columnsToPin(ReadOptions read, Optional<Schema> table) {
    return table
        .filter(_ -> read.noHeader())
        .map(schema -> schema.columns().stream().map(NestedField::fieldId).toList())
        .orElse(null);
  }

  /** The table's columns in the order of the plan, however they have been moved since. */
  Schema ordered(Schema now, ImportStatus status) {
    if (columns == null) {
      return now;
    }
    if (!columns.stream().allMatch(id -> now.asStruct().field(id) != null)) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Table %s has lost a column since import %s was planned, and its files have no header. Abort it"
              .formatted(status.table(), status.id()));
    }
    return new Schema(now.schemaId(), columns.stream().map(now.asStruct()::field).toList());
  }
}
