package dev.firth.imports.footer;

import dev.firth.rows.PartitionTransform;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/**
 * A worker's word that all the rows of a file have one value of a partition field. Engines skip
 * files and drop them whole by that value, so it is checked against the field's column.
 *
 * @param source the column's type in the table
 */
public record PartitionClaim(
    PartitionField field, @Nullable Object stated, Type source, PartitionTransform transform) {

  /** Throws {@link Misfit} unless it is true of this stored value. */
  void check(@Nullable Object value) {
    if (!Objects.equals(stated, value == null ? null : transform.apply(internal(value)))) {
      throw new Misfit(
          "its partition is given as %s=%s, but it has rows of another. Write a file for each",
          field.name(), stated);
    }
  }

  /** A stored value in the form that Iceberg's transforms take. */
  private Object internal(Object value) {
    return switch (source.typeId()) {
      case LONG -> ((Number) value).longValue();
      case DOUBLE -> ((Number) value).doubleValue();
      case STRING -> ((Binary) value).toStringUsingUTF8();
      case BINARY, FIXED -> ByteBuffer.wrap(((Binary) value).getBytes());
      case UUID -> UUIDUtil.convert(((Binary) value).getBytes());
      case DECIMAL ->
          new BigDecimal(
              value instanceof Binary bytes
                  ? new BigInteger(bytes.getBytes())
                  : BigInteger.valueOf(((Number) value).longValue()),
              ((Types.DecimalType) source).scale());
      default -> value;
    };
  }
}
