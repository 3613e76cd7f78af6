package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Engines must agree on the partition of every value. */
final class WideTruncationTest {
  private static final int WIDEST = 1 << 30;
  private static final TableIdentifier NAME = TableIdentifier.of("wide", "numbers");
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "small", Types.IntegerType.get()),
          Types.NestedField.optional(2, "large", Types.LongType.get()));

  @Test
  void anIntIsNotTruncatedToAWidthThatOverflows() throws IOException {
    try (CatalogServer server = new CatalogServer(TestCluster.inRealTime(1), 0);
        RESTCatalog catalog = server.connect("firth", Map.of())) {
      catalog.createNamespace(Namespace.of("wide"));
      PartitionSpec tooWide =
          PartitionSpec.builderFor(SCHEMA).truncate("small", WIDEST + 1).build();
      assertThatThrownBy(() -> catalog.createTable(NAME, SCHEMA, tooWide))
          .hasMessageContaining("at most " + WIDEST);

      Table table = catalog.createTable(NAME, SCHEMA);
      assertThatThrownBy(
              () -> table.updateSpec().addField(Expressions.truncate("small", WIDEST + 1)).commit())
          .hasMessageContaining("at most " + WIDEST);

      table
          .updateSpec()
          .addField(Expressions.truncate("small", WIDEST))
          .addField(Expressions.truncate("large", Integer.MAX_VALUE))
          .commit();
      assertThat(catalog.loadTable(NAME).spec().fields()).hasSize(2);
    }
  }
}
