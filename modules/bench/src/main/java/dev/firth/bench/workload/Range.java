package dev.firth.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** An inclusive range, written as {@code [min, max]} or as one number. */
public record Range(double min, double max) {
  public Range {
    Rules.require(
        0 <= min && min <= max, "a range needs 0 <= min <= max, not [" + min + ", " + max + "]");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Range of(JsonNode json) {
    if (json.isNumber()) {
      return new Range(json.asDouble(), json.asDouble());
    }
    Rules.require(
        json.isArray() && json.size() == 2 && json.get(0).isNumber() && json.get(1).isNumber(),
        "a range is a number or [min, max], not " + json);
    return new Range(json.get(0).asDouble(), json.get(1).asDouble());
  }

  @JsonValue
  List<Double> json() {
    return List.of(min, max);
  }

  /** The whole number of this range that a hash picks. */
  public int pick(long hash) {
    return (int) min + (int) Math.unsignedMultiplyHigh(hash, (long) max - (long) min + 1);
  }

  /** The point that lies this fraction of the way from min to max. */
  public double at(double fraction) {
    return min + fraction * (max - min);
  }
}
