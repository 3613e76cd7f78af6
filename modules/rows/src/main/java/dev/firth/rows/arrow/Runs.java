package dev.firth.rows.arrow;

import dev.firth.rows.arrow.Vector.Layout;
import java.util.Objects;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Type;

/** A run-end encoded field. Its children are where each run ends, and each run's value. */
record Runs(int endBytes, Vector values) {
  static Vector bind(ArrowField ends, Vector values) {
    if (ends.type() != Type.Int) {
      throw Messages.malformed("the ends of runs are not integers");
    }
    Runs runs = new Runs(Scalars.integerBytes(ends.details(new Int()).bitWidth()), values);
    Vector[] children = {Vector.of(Layout.ONE_BUFFER, (_, _, _) -> {}), values};
    return new Vector(
        Layout.RUNS,
        children,
        (array, i, out) -> values.copier().copy(array.children()[1], runs.runOf(array, i), out),
        (array, i) -> values.isPresent(array.children()[1], runs.runOf(array, i)));
  }

  private int runOf(Array array, int index) {
    Array ends = array.children()[0];
    int low = 0;
    int high = ends.length();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ends.integer(0, middle, endBytes, true) <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Objects.checkIndex(low, Math.min(ends.length(), array.children()[1].length()));
  }
}
