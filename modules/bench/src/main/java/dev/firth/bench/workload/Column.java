package dev.firth.bench.workload;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One generated column.
 *
 * @param bytes the length of a string or binary value
 * @param length the elements of a list
 * @param distinct how many values there are; 0 means that each is fresh
 * @param compressibility the share of a string or binary value that zstd removes
 * @param copies how many such columns there are, numbered if more than one
 */
public record Column(
    String name,
    Type type,
    Range bytes,
    Range length,
    int distinct,
    double nullFraction,
    Double compressibility,
    Integer copies) {

  private static final double FREE_TEXT_COMPRESSIBILITY = 0.67;

  /** The types that a workload can ask for. */
  public enum Type {
    @JsonProperty("boolean")
    BOOLEAN,
    @JsonProperty("int")
    INT,
    @JsonProperty("long")
    LONG,
    @JsonProperty("float")
    FLOAT,
    @JsonProperty("double")
    DOUBLE,
    @JsonProperty("timestamp")
    TIMESTAMP,
    @JsonProperty("string")
    STRING,
    @JsonProperty("binary")
    BINARY,
    @JsonProperty("list<float>")
    FLOAT_LIST
  }

  public Column {
    Rules.given(name, "name");
    Rules.given(type, "type");
    bytes = requireNonNullElse(bytes, new Range(8, 24));
    length = requireNonNullElse(length, new Range(8, 8));
    boolean freeText = type == Type.STRING && distinct == 0;
    compressibility = requireNonNullElse(compressibility, freeText ? FREE_TEXT_COMPRESSIBILITY : 0);
    Rules.notNegative(distinct, "distinct");
    Rules.fraction(nullFraction, "null_fraction");
    Rules.fraction(compressibility, "compressibility");
    copies = requireNonNullElse(copies, 1);
    Rules.positive(copies, "copies");
  }

  Stream<Column> each() {
    return IntStream.range(0, copies)
        .mapToObj(i -> copies == 1 ? name : name + "_" + i)
        .map(
            own ->
                new Column(own, type, bytes, length, distinct, nullFraction, compressibility, 1));
  }
}
