package dev.firth.server.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

final class CompiledTest {
  private static final Type INT = Types.IntegerType.get();

  @Test
  void aRepeatIsComparedInASchemaThatStoredItsValuesOtherwise() {
    NestedField inner = optional(10, "a", INT);
    Map.<Type, Type>of(
            Types.FloatType.get(), Types.DoubleType.get(),
            Types.DecimalType.of(9, 2), Types.DecimalType.of(25, 2),
            Types.StructType.of(inner), Types.StructType.of(inner, optional(11, "b", INT)))
        .forEach(
            (before, after) ->
                assertThat(
                        earlier(
                            schema(0, optional(4, "v", before)),
                            schema(1, optional(4, "v", after))))
                    .as("%s", before)
                    .containsExactly(0));
  }

  @Test
  void aSchemaThatOnlyLacksAColumnCostsNoTry() {
    assertThat(earlier(schema(0), schema(1, optional(4, "v", INT)))).isEmpty();
  }

  private static List<Integer> earlier(Schema before, Schema after) {
    StreamLayout layout =
        new StreamLayout(Map.of(0, before, 1, after), 1, PartitionSpec.unpartitioned(), 1, 1);
    TableRef ref = new TableRef(new UUID(1, 1), new TableName("fleet", "frames"));
    return new Compiled(new StreamTable(ref, layout, "data/", List.of(0L)), RowSchema.of(layout, 1))
        .earlier().stream().map(RowSchema::schemaId).toList();
  }

  private static Schema schema(int id, NestedField... more) {
    List<NestedField> columns = new ArrayList<>(List.of(more));
    columns.add(required(1, "key", Types.StringType.get()));
    columns.add(optional(2, "_bucket", INT));
    columns.add(optional(3, "_offset", Types.LongType.get()));
    return new Schema(id, columns);
  }
}
