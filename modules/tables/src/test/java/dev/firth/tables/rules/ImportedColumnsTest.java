package dev.firth.tables.rules;

import static dev.firth.tables.ImportTables.EMPTY_FIELDS_PROPERTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.tables.iceberg.Definition;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** A token for imports adds the columns of empty fields, and changes nothing else. */
class ImportedColumnsTest {
  private static final Types.LongType LONG = Types.LongType.get();
  private static final TableMetadata TABLE =
      TableMetadata.buildFrom(
              TableMetadata.newTableMetadata(
                  new Schema(
                      NestedField.optional(1, "n", Types.IntegerType.get()),
                      NestedField.optional(
                          2, "pose", Types.StructType.of(NestedField.optional(3, "x", LONG)))),
                  PartitionSpec.unpartitioned(),
                  "s3://lake/t",
                  Map.of(EMPTY_FIELDS_PROPERTY, "{\"fault code\": \"n\", \"pose.y\": null}")))
          .discardChanges()
          .withMetadataLocation("s3://lake/t/metadata.json")
          .build();

  private final ImportedColumns rule =
      new ImportedColumns(Definition.of(TableName.parse("a.t"), TABLE));

  @Test
  void anEmptyFieldMayGetAnyTypeAndItsPlace() {
    assertThat(allows(changes(s -> s.addColumn("Fault_code", LONG).moveAfter("Fault_code", "n"))))
        .isTrue();
    assertThat(allows(changes(s -> s.addColumn("pose", "y", Types.ListType.ofOptional(9, LONG)))))
        .isTrue();
    assertThat(allows(set(EMPTY_FIELDS_PROPERTY, "{\"pose.y.z\": null}"))).isTrue();
  }

  @Test
  void nothingElseMayComeWithIt() {
    List<Consumer<UpdateSchema>> others =
        List.of(
            s -> s.addColumn("fault", LONG),
            s -> s.addColumn("pose", "yaw", LONG),
            s -> s.deleteColumn("n"),
            s -> s.renameColumn("pose.x", "z"),
            s -> s.updateColumn("n", LONG),
            s -> s.moveFirst("pose"),
            s -> s.allowIncompatibleChanges().addRequiredColumn("fault code", LONG));
    for (Consumer<UpdateSchema> other : others) {
      assertThat(allows(changes(other.andThen(s -> s.addColumn("pose", "y", LONG))))).isFalse();
    }
    assertThat(allows(set(EMPTY_FIELDS_PROPERTY, "{\"other\": null}"))).isFalse();
    assertThat(allows(set("firth.retention.ms", "1"))).isFalse();
  }

  @Test
  void theCommitMustRequireTheSchemaThatWasChecked() {
    List<MetadataUpdate> updates = changes(s -> s.addColumn("pose", "y", LONG));

    assertThat(rule.areAllOf(new UpdateTableRequest(List.of(), updates))).isFalse();
  }

  private static List<MetadataUpdate> changes(Consumer<UpdateSchema> change) {
    UpdateSchema update =
        new BaseTable(new StaticTableOperations(TABLE, null, null), "t").updateSchema();
    change.accept(update);
    return TABLE.updateSchema(update.apply()).changes();
  }

  private static List<MetadataUpdate> set(String property, String value) {
    return List.of(
        changes(s -> s.addColumn("pose", "y", LONG)).get(0),
        new MetadataUpdate.SetCurrentSchema(-1),
        new MetadataUpdate.SetProperties(Map.of(property, value)));
  }

  private boolean allows(List<MetadataUpdate> updates) {
    return rule.areAllOf(
        new UpdateTableRequest(UpdateRequirements.forUpdateTable(TABLE, updates), updates));
  }
}
