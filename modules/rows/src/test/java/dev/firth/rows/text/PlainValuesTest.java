package dev.firth.rows.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainValuesTest {
  private static final String CHARACTERS = "00112233445566778899.-";

  @ParameterizedTest
  @ValueSource(strings = {"long", "float", "double", "decimal(12, 4)", "decimal(38, 10)"})
  void whatItTakesIsEncodedAsByTheGeneralRules(String type) {
    compare(type, random -> drawn(random, CHARACTERS, 24));
  }

  /** Cut to 18 digits, a number that is halfway between two values lies just beside that point. */
  @ParameterizedTest
  @ValueSource(strings = {"float", "double"})
  void numbersNearlyHalfwayBetweenTwoValuesAreRoundedRightly(String type) {
    compare(
        type,
        random -> {
          double near = Math.scalb(random.nextDouble(1, 2), random.nextInt(58));
          BigDecimal value = new BigDecimal(type.equals("float") ? (float) near : near);
          double step = type.equals("float") ? Math.ulp((float) near) : Math.ulp(near);
          RoundingMode side = random.nextBoolean() ? RoundingMode.UP : RoundingMode.DOWN;
          return value.add(new BigDecimal(step / 2), new MathContext(18, side)).toPlainString();
        });
  }

  @Test
  void doublesWithExponents() {
    compare(
        "double",
        random ->
            drawn(random, CHARACTERS, 9) + drawn(random, "eE", 2) + drawn(random, "019+-e", 5));
  }

  @Test
  void stringsOfAnyLengthAndScript() {
    compare("string", random -> drawn(random, "a \177\u0080é\u07ff\u0800€\ud7ff\ue000\uffff", 100));
    compare("string", random -> drawn(random, "abcdefgh\ud83d\ude00", 8));
  }

  @Test
  void timestampsAreThoseOfJavaTime() {
    SplittableRandom random = new SplittableRandom(1);
    Field field = field("timestamptz");
    for (int i = 0; i < 30_000; i++) {
      String text =
          "%d-%02d-%02dT%02d:%02d%s%s"
              .formatted(
                  random.nextInt(1890, 2110),
                  random.nextInt(14),
                  random.nextInt(33),
                  random.nextInt(25),
                  random.nextInt(61),
                  List.of("", ":07", ":60", ":59.5", ":00.000001", ":01.123456000").get(i % 6),
                  List.of("Z", "+02:00", "-09:30", "+01", "+19:00").get(i % 5));
      Bytes fast = new Bytes(8);
      if (PlainValues.write(field, text.toCharArray(), 0, text.length(), fast)) {
        assertThat(Instant.EPOCH.plus(fast.getLong(0), ChronoUnit.MICROS))
            .isEqualTo(OffsetDateTime.parse(text).toInstant());
      } else {
        assertThatThrownBy(() -> OffsetDateTime.parse(text), text)
            .isInstanceOf(DateTimeException.class);
      }
    }
  }

  private static void compare(String type, Function<SplittableRandom, String> texts) {
    Field field = field(type);
    SplittableRandom random = new SplittableRandom(1);
    int taken = 0;
    for (int i = 0; i < 100_000; i++) {
      String text = texts.apply(random);
      Bytes fast = new Bytes(8);
      Bytes general = new Bytes(8);
      if (PlainValues.write(field, ("9" + text + "9").toCharArray(), 1, text.length(), fast)) {
        TextValues.write(field, text, general);
        taken++;
      }
      assertThat(fast.toArray()).as(text).isEqualTo(general.toArray());
    }
    assertThat(taken).isGreaterThan(10_000);
  }

  private static String drawn(SplittableRandom random, String characters, int lengths) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(lengths), 0, characters.length())
        .forEach(at -> text.append(characters.charAt(at)));
    return text.toString();
  }

  private static Field field(String type) {
    Types.NestedField column = Types.NestedField.optional(1, "x", Types.fromPrimitiveString(type));
    return Field.row(List.of(column), PartitionSpec.unpartitioned()).children[0];
  }
}
