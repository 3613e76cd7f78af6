package dev.firth.rows;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * What a new field's values say of its type. The first value decides, except among numbers, where
 * all of them do, in any order.
 */
sealed interface InferredType {
  /** Any type but those of {@link Numbers}. */
  record Declared(Type type) implements InferredType {}

  /**
   * Doubles and whole numbers.
   *
   * @param hasFraction one of them is a double
   * @param needsDigits one of them is whole, and a double would change it
   * @param staysWhole one of them is an integer by its sender's word, or from 2^53 on
   * @param exceedsLong one of them is whole, and too large for a long
   */
  record Numbers(boolean hasFraction, boolean needsDigits, boolean staysWhole, boolean exceedsLong)
      implements InferredType {}

  static InferredType of(Type type) {
    return type instanceof Types.DoubleType
        ? new Numbers(true, false, false, false)
        : new Declared(type);
  }

  static InferredType ofWhole(BigInteger number, boolean declared) {
    boolean large = number.abs().bitLength() > 53;
    return new Numbers(
        false, large && !isDouble(number), declared || large, number.bitLength() >= Long.SIZE);
  }

  /** Whether it is a double's value, or the shortest text for one, as JavaScript prints it. */
  private static boolean isDouble(BigInteger number) {
    double nearest = number.doubleValue();
    BigDecimal exact = new BigDecimal(number);
    return Double.isFinite(nearest)
        && (exact.compareTo(new BigDecimal(nearest)) == 0
            || exact.compareTo(BigDecimal.valueOf(nearest)) == 0);
  }

  default boolean agreesWith(InferredType other) {
    return equals(other) || (this instanceof Numbers && other instanceof Numbers);
  }

  default InferredType and(InferredType later) {
    return this instanceof Numbers one && later instanceof Numbers other
        ? new Numbers(
            one.hasFraction || other.hasFraction,
            one.needsDigits || other.needsDigits,
            one.staysWhole || other.staysWhole,
            one.exceedsLong || other.exceedsLong)
        : this;
  }

  /**
   * If no type holds all the numbers, the fractions are bad, as a double would round in silence.
   */
  default Type under(WriteRules rules) {
    return switch (this) {
      case Declared declared -> declared.type;
      case Numbers all
          when all.hasFraction ? !all.needsDigits : rules.addsDoubles() && !all.staysWhole ->
          Types.DoubleType.get();
      case Numbers all -> all.exceedsLong ? Types.DecimalType.of(38, 0) : Types.LongType.get();
    };
  }
}
