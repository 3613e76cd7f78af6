package dev.firth.tables.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.MetadataColumns;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog uses of Iceberg's report of a scan.
 *
 * @param application null if the engine gives none, or if the report is that of a commit
 * @param ofTrino whether it is that of a scan by Trino
 */
record ScanReport(
    @Nullable String application,
    long snapshotId,
    int schemaId,
    Set<Integer> fieldIds,
    boolean ofTrino) {
  /** Longer IDs of applications are not put in a head. */
  private static final int MAX_ID_LENGTH = 256;

  static ScanReport of(JsonNode report) {
    JsonNode fields = report.path("projected-field-ids");
    String id = report.path("metadata").path(CatalogProperties.APP_ID).textValue();
    return new ScanReport(
        fields.isArray() && id != null && id.length() <= MAX_ID_LENGTH ? id : null,
        report.path("snapshot-id").asLong(),
        report.path("schema-id").asInt(),
        fields.valueStream().map(JsonNode::asInt).collect(Collectors.toSet()),
        fields.isArray() && "trino".equals(report.at("/metadata/engine-name").textValue()));
  }

  boolean namesFiles() {
    return fieldIds.contains(MetadataColumns.FILE_PATH.fieldId());
  }

  /**
   * Spark reads rows through a projection, whose ID is always 0. Before a TRUNCATE or DELETE it
   * also scans under the table's own schema, only to learn whether whole files match.
   */
  boolean mayReadRows() {
    return schemaId == 0;
  }
}
