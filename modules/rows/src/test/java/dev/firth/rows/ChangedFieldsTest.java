package dev.firth.rows;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.wire.RowWriter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

class ChangedFieldsTest {
  private static final NestedField A = column(1, "a");
  private static final NestedField B = column(2, "b");

  @Test
  void newColumnsInAnyOrderAndNewNamesChangeNothing() {
    var history = List.of(List.of(A), List.of(A, B), List.of(column(3, "c"), B, column(1, "z")));
    assertThat(new ChangedFields(layout(history, 2), 0).areOutside("a")).isTrue();
  }

  @Test
  void aDropAWideningOrATakenNameChangesOnlyItsOwnColumn() {
    NestedField widened = optional(1, "a", Types.DoubleType.get());
    for (var later :
        List.of(List.of(B), List.of(widened, B), List.of(column(1, "z"), B, column(3, "a")))) {
      var changed = new ChangedFields(layout(List.of(List.of(A, B), later), 1), 0);

      assertThat(Stream.of("a", "b", "unknown").filter(changed::areOutside)).containsExactly("b");
      assertThat(changed.areNullIn(rowsWithValuesAt(1, 1), 2)).isTrue();
      assertThat(changed.areNullIn(rowsWithValuesAt(1, 0), 2)).isFalse();
    }
  }

  @Test
  void soDoesANewColumnThatTakesAFormerNameEvenIfItIsDroppedAgain() {
    NestedField renamed = column(1, "z");
    var history = List.of(List.of(A), List.of(renamed), List.of(renamed, column(2, "a")));
    assertThat(new ChangedFields(layout(history, 2), 1).areOutside("z")).isFalse();
    assertThat(new ChangedFields(layout(history, 1), 1).areOutside("z")).isFalse();
  }

  @Test
  void orGivingUpANameThatAnotherHasHad() {
    var history = List.of(List.of(A), List.of(column(2, "a")), List.of(B));
    assertThat(new ChangedFields(layout(history, 2), 1).areOutside("a")).isFalse();
  }

  @Test
  void namesThatOneComponentOfARecordCouldFillCountAsOne() {
    NestedField snake = column(1, "top_speed");
    var history =
        List.of(
            List.of(snake),
            List.of(snake, column(2, "topSpeed")),
            List.of(column(1, "topSpeed"), column(2, "top_speed")));
    assertThat(new ChangedFields(layout(history.subList(0, 2), 1), 0).areOutside("top_speed"))
        .isFalse();
    assertThat(new ChangedFields(layout(history, 2), 1).areOutside("top_speed")).isFalse();
  }

  @Test
  void aChangedMemberIsInItsColumnAndNamesCountOnlyAmongSiblings() {
    NestedField other = optional(4, "other", Types.StructType.of(column(5, "a")));
    var history =
        List.of(
            List.of(optional(3, "pose", Types.StructType.of(A, B)), other),
            List.of(optional(3, "pose", Types.StructType.of(B)), other));
    var changed = new ChangedFields(layout(history, 1), 0);

    assertThat(Stream.of("pose", "other").filter(changed::areOutside)).containsExactly("other");
  }

  @Test
  void typedJsonOutlivesNewColumnsUnlessTheyBringAMapOrItsName() {
    var map = Types.MapType.ofOptional(4, 5, Types.StringType.get(), Types.LongType.get());
    NestedField tags = optional(3, "tags", map);
    NestedField around = optional(6, "s", Types.StructType.of(tags));
    NestedField renamed = optional(6, "t", around.type());

    assertThat(keepsTypedJson(List.of(A, tags), List.of(A, tags, B))).isTrue();
    assertThat(keepsTypedJson(List.of(A), List.of(A, around))).isFalse();
    assertThat(keepsTypedJson(List.of(around), List.of(renamed))).isFalse();
    assertThat(keepsTypedJson(List.of(A, B), List.of(A))).isFalse();
  }

  private static boolean keepsTypedJson(List<NestedField> then, List<NestedField> now) {
    return new ChangedFields(layout(List.of(then, now), 1), 0).keepTypedJson();
  }

  @Test
  void rowsThatMayLackARequiredColumnAreRefusedOutright() {
    for (var later : List.of(List.of(A.asRequired()), List.of(A, B.asRequired()))) {
      StreamLayout layout = layout(List.of(List.of(A), later), 1);
      var earlier = new OtherSchema(RowSchema.of(layout, 0), RowSchema.of(layout, 1));
      assertThatThrownBy(earlier::requireUsable)
          .hasMessageContaining("column '%s'", later.getLast().name());
    }
  }

  /** Rows of two floats, each with a value in one. */
  private static ByteBuffer rowsWithValuesAt(int... columns) {
    RowWriter rows = new RowWriter(64);
    for (int column : columns) {
      rows.setPresent(rows.putBitmap(2), column);
      rows.putFloat(1);
    }
    return rows.bytes();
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
