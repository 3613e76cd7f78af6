package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

class GainedColumnsTest {
  private static final NestedField A = column(1, "a");
  private static final NestedField B = column(2, "b");

  @Test
  void newOptionalColumnsInAnyOrderAreAGain() {
    var history = List.of(List.of(A), List.of(A, B), List.of(column(3, "c"), B, A));
    assertThat(layout(history, 2).hasOnlyGainedColumnsSince(0)).isTrue();
  }

  @Test
  void noOtherChangeIs() {
    NestedField widened = optional(1, "a", Types.DoubleType.get());
    assertThat(
            List.of(
                List.of(B),
                List.of(column(1, "b")),
                List.of(widened),
                List.of(A.asRequired()),
                List.of(A, B.asRequired())))
        .noneMatch(later -> layout(List.of(List.of(A), later), 1).hasOnlyGainedColumnsSince(0));
  }

  @Test
  void norIsANewColumnThatTakesAFormerNameEvenIfItIsDroppedAgain() {
    NestedField renamed = column(1, "z");
    var history = List.of(List.of(A), List.of(renamed), List.of(renamed, column(2, "a")));
    assertThat(layout(history, 2).hasOnlyGainedColumnsSince(1)).isFalse();
    assertThat(layout(history, 1).hasOnlyGainedColumnsSince(1)).isFalse();
  }

  private static NestedField column(int id, String name) {
    return optional(id, name, Types.FloatType.get());
  }

  private static StreamLayout layout(List<List<NestedField>> history, int current) {
    Map<Integer, Schema> schemas = new HashMap<>();
    history.forEach(columns -> schemas.put(schemas.size(), new Schema(schemas.size(), columns)));
    return new StreamLayout(
        schemas, current, PartitionSpec.unpartitioned(), StreamLayout.NO_KEY, 1);
  }
}
