package dev.firth.rows;

import java.util.function.Function;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * A partition field's transform, of values in Iceberg's internal form. It remembers its last
 * answer, since neighbouring rows tend to share it.
 *
 * <p>A timestamp is first cut to its minute. That also avoids a fault in Iceberg's library, which
 * before 1970 puts the instant 0.999999 s into an hour in the hour before.
 */
public final class PartitionTransform {
  private static final long MINUTE_MICROS = 60_000_000;

  private final Function<Object, ?> function;
  private final boolean byMinute;
  private @Nullable Object lastInput;
  private @Nullable Object lastOutput;

  @SuppressWarnings("unchecked") // The transform is bound to the type of the values that it gets.
  public PartitionTransform(PartitionField field, Type source) {
    Transform<Object, ?> transform = (Transform<Object, ?>) field.transform();
    this.function = transform.bind(source);
    this.byMinute =
        source.typeId() == Type.TypeID.TIMESTAMP
            && transform.preservesOrder()
            && !transform.isIdentity();
  }

  /** All longs from one multiple of this up to the next give the same answer. */
  long step() {
    return byMinute ? 60 * MINUTE_MICROS : 1;
  }

  public @Nullable Object apply(Object value) {
    Object input =
        byMinute && value instanceof Long micros && micros > Long.MIN_VALUE + MINUTE_MICROS
            ? (Object) (micros - Math.floorMod(micros, MINUTE_MICROS))
            : value;
    if (!input.equals(lastInput)) {
      lastInput = input;
      lastOutput = function.apply(input);
    }
    return lastOutput;
  }
}
