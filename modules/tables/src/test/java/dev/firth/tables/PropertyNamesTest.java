package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.tables.rules.TableRules;
import dev.firth.wire.TableName;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A misspelt property would do nothing, and say nothing. */
final class PropertyNamesTest {
  private static final String ROOT = "s3://bucket/";
  private static final TableName NAME = TableName.parse("fleet.t");

  @ParameterizedTest
  @CsvSource({
    "firth.retention.days, firth.retention.ms",
    "firth.latest_by, firth.latest-by",
    "Firth.Buckets, firth.buckets",
    "firth.unknown-field, firth.unknown-fields",
    "firth., firth.bucket-key"
  })
  void anUnknownNameIsRefusedWithTheNearestFirst(String name, String nearest) {
    TableMetadata misspelt = with(table(), name, "1");

    assertThatThrownBy(() -> TableRules.admit(NAME, ROOT, null, misspelt))
        .hasMessageContaining("'%s'. The nearest are %s,", name, nearest);
    assertThatThrownBy(() -> change(with(misspelt, name, "2"), misspelt))
        .hasMessageContaining(name);
  }

  @Test
  void aTableThatHasOneCanBeChangedAndLoseIt() {
    TableMetadata old = with(table(), "firth.retention.days", "90");
    TableMetadata without =
        TableMetadata.buildFrom(old).removeProperties(Set.of("firth.retention.days")).build();

    assertThat(change(old, with(old, "firthling", "1")).properties())
        .containsKeys("firth.retention.days", "firthling");
    assertThat(change(old, without).properties()).doesNotContainKey("firth.retention.days");
  }

  private static TableMetadata change(TableMetadata before, TableMetadata after) {
    return TableRules.admit(NAME, ROOT, before, after);
  }

  private static TableMetadata with(TableMetadata table, String name, String value) {
    return TableMetadata.buildFrom(table).setProperties(Map.of(name, value)).build();
  }

  private static TableMetadata table() {
    UUID uuid = new UUID(1, 1);
    Schema schema = new Schema(Types.NestedField.optional(1, "k", Types.StringType.get()));
    return TableMetadata.buildFrom(
            TableMetadata.newTableMetadata(
                schema, PartitionSpec.unpartitioned(), TableRules.location(ROOT, uuid), Map.of()))
        .assignUUID(uuid.toString())
        .build();
  }
}
