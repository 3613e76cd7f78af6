package dev.firth.rows.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainValuesTest {
  private static final String CHARACTERS = "00112233445566778899.-";

  @ParameterizedTest
  @ValueSource(strings = {"long", "float", "double"})
  void whatItTakesIsEncodedAsByTheGeneralRules(String type) {
    Types.NestedField column = Types.NestedField.optional(1, "x", Types.fromPrimitiveString(type));
    Field field = Field.row(List.of(column), PartitionSpec.unpartitioned()).children[0];
    SplittableRandom random = new SplittableRandom(1);
    int taken = 0;
    for (int i = 0; i < 100_000; i++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(24), 0, CHARACTERS.length())
          .forEach(at -> text.append(CHARACTERS.charAt(at)));
      Bytes fast = new Bytes(8);
      Bytes general = new Bytes(8);
      if (PlainValues.write(field, ("9" + text + "9").toCharArray(), 1, text.length(), fast)) {
        TextValues.write(field, text.toString(), general);
        taken++;
      }
      assertThat(fast.toArray()).as(text.toString()).isEqualTo(general.toArray());
    }
    assertThat(taken).isGreaterThan(10_000);
  }
}
