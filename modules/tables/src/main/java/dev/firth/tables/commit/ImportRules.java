package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Imported;
import dev.firth.tables.ImportTables.Into;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.StreamRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.CheckCompatibility;

/** What an import assumed of its table, checked again in the swap that would commit it. */
public final class ImportRules {
  private static final String OVERTAKEN = "other commits to its table came first. Commit again";

  private ImportRules() {}

  /**
   * Refuses files that were checked against a schema and a spec which the table has since left
   * behind. It may have evolved in any way that keeps its older files readable.
   */
  public static void requireFit(String id, PartitionSpec checked, Definition table) {
    List<String> misfits =
        CheckCompatibility.readCompatibilityErrors(table.schema(), checked.schema());
    if (!misfits.isEmpty()) {
      throw changed(id, table, misfits.getFirst());
    }
    // Iceberg's libraries give the ID of a spec that has been removed to the next one.
    PartitionSpec now = table.specs().get(checked.specId());
    if (now == null || !meaning(now).equals(meaning(checked))) {
      throw changed(id, table, "the import's partition spec has been removed");
    }
  }

  /** Refuses a table that the import did not mean to add to. */
  public static void requireAdmitted(
      String id, Into into, Definition table, Imported imported, List<Manifest> manifests) {
    String creator = table.properties().get(ImportTables.CREATED_BY_PROPERTY);
    boolean hasRows = manifests.stream().anyMatch(m -> !m.deletes() && m.liveFiles() > 0);
    boolean loaded =
        imported.count() > 0 || (hasRows && StreamRules.buckets(table.properties()) == 0);
    if ((into != Into.ANY_TABLE && creator != null) || (into == Into.UNLOADED_TABLE && loaded)) {
      throw conflict(
          id,
          "table %s %s. To add these rows to those that it has, commit with append (firth import --append). Otherwise abort the import"
              .formatted(
                  table.ref().name(),
                  creator == null ? "has been loaded before" : "was made by import " + creator));
    }
  }

  /** The refusal of a commit that was prepared for an older state of its table. */
  public static FirthException overtaken(String id) {
    return conflict(id, OVERTAKEN);
  }

  /** The same commit may succeed later. */
  public static FirthException overtakenTooOften(String id) {
    return new FirthException(ErrorCode.UNAVAILABLE, overtaken(id).getMessage());
  }

  public static boolean isConflict(Throwable error) {
    return Futures.cause(error) instanceof FirthException refusal
        && refusal.code() == ErrorCode.CONFLICT;
  }

  /** All that decides a file's partition, which its fields' names do not. */
  public static List<String> meaning(PartitionSpec spec) {
    return spec.fields().stream()
        .map(field -> "%d: %s(%d)".formatted(field.fieldId(), field.transform(), field.sourceId()))
        .toList();
  }

  private static FirthException changed(String id, Definition table, String how) {
    return conflict(
        id,
        "table %s has changed since its files were checked (%s). Abort the import and start again"
            .formatted(table.ref().name(), how));
  }

  public static FirthException conflict(String id, String reason) {
    return new FirthException(ErrorCode.CONFLICT, "Import " + id + " cannot commit: " + reason);
  }
}
