package dev.firth.server.ingest;

import dev.firth.rows.BucketRows;
import dev.firth.rows.Conversion;
import dev.firth.rows.RowSchema;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.function.Function;

/**
 * A write as it was sent, which can be converted for any schema of its table.
 *
 * @param bytes the memory that it keeps in use
 */
public record Sent(
    WriteId id, Caller caller, int bytes, Function<RowSchema, Conversion.Source> source) {
  /** Says that the table should get new columns before the write is converted. */
  public static final class NeedsColumns extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NeedsColumns() {
      super(null, null, false, false);
    }
  }

  /** Converts it for the table as it is. */
  public Write convert(Target target) {
    return convert(target, false);
  }

  /** With {@code mayAdd}, it throws {@link NeedsColumns} if both the table and the token allow. */
  public Write convert(Target target, boolean mayAdd) {
    RowSchema schema = target.schema();
    if (!id.given() && schema.rules().requiresIds()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Send the write's ID, such as 'robot-17:42', in the header Idempotency-Key or as a Flight batch's app_metadata. A table with %s=optional takes writes without one, at least once"
              .formatted(WriteRules.WRITE_IDS));
    }
    Conversion conversion = new Conversion(schema, id.text());
    List<BucketRows> parts;
    try {
      parts = conversion.read(source.apply(schema));
    } catch (FirthException bad) {
      throw mayAdd && needsColumns(conversion, target) ? new NeedsColumns() : bad;
    }
    if (mayAdd && needsColumns(conversion, target)) {
      throw new NeedsColumns();
    }
    Write write = Write.checked(target, id.text(), parts, conversion.badRows(), caller);
    return write.withId(id.forRowsIn(write.bucket()));
  }

  private boolean needsColumns(Conversion conversion, Target target) {
    return conversion.hasNewColumns()
        && caller.allows(Access.Scope.EVOLVE, target.table().ref().name());
  }
}
