package dev.firth.importworker.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rowformat.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RoundingTest {
  private static final int TRIES = 20_000;

  private final Random random = new Random(1);

  @Test
  void aDoubleKeepsWhatWasPrintedFromOne() {
    for (int i = 0; i < TRIES; i++) {
      double value = random.nextGaussian() * Math.pow(10, random.nextInt(-12, 12));
      BigDecimal cut = new BigDecimal(value, new MathContext(random.nextInt(14, 25)));
      for (String text : new String[] {Double.toString(value), cut.toPlainString()}) {
        assertThat(Rounding.changes(text, Kind.DOUBLE)).as(text).isFalse();
      }
    }
  }

  @Test
  void knowsTheLastDigitsThatGrisuPrints() {
    for (String text :
        List.of(
            "-0.38683176162103996",
            "51.510009524310159",
            "51.495046223923917",
            "5.6864601053535257e-11")) {
      assertThat(Rounding.isGrisuText(text)).as(text).isTrue();
    }
    for (String text :
        List.of(
            "99999999999999.99",
            "1700000000.123456789",
            "0.10000000000000002001",
            "1700000000.1234564",
            "1700000000.1234571")) {
      assertThat(Rounding.isGrisuText(text)).as(text).isFalse();
      assertThat(Rounding.changes(text, Kind.DOUBLE)).as(text).isTrue();
    }
  }

  /** A plus sign keeps a number from the shortcut, and changes nothing else. */
  @Test
  void theShortcutAgreesWithExactArithmetic() {
    int changed = 0;
    for (int i = 0; i < TRIES; i++) {
      long digits = random.nextLong() >> random.nextInt(16);
      String exponent = i % 2 == 0 ? "" : "e%+03d".formatted(random.nextInt(-80, 80));
      String text = BigDecimal.valueOf(digits, random.nextInt(1, 25)).toPlainString() + exponent;
      boolean changes = Rounding.changes("+" + text.replaceFirst("^-", ""), Kind.DOUBLE);
      assertThat(Rounding.changes(text, Kind.DOUBLE)).as(text).isEqualTo(changes);
      changed += changes ? 1 : 0;
    }
    assertThat(changed).isBetween(TRIES / 10, TRIES - TRIES / 10);
  }
}
