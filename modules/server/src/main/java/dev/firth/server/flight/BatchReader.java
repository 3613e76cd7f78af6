package dev.firth.server.flight;

import dev.firth.rows.ArrowRows;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Converts a stream's batches to one schema of its table. For one thread at a time. */
final class BatchReader {
  private final Target target;
  private final Caller caller;
  private @Nullable ArrowRows rows;
  private boolean sawDictionary;

  /** Why there are no {@code rows}: how the stream's schema differs from the table's. */
  private String misfit = "";

  BatchReader(Target target, ByteBuffer schemaMessage, Caller caller) {
    this.target = target;
    this.caller = caller;
    try {
      rows = ArrowRows.bind(target.schema(), schemaMessage.duplicate());
    } catch (FirthException e) {
      misfit = e.getMessage();
    }
  }

  Target target() {
    return target;
  }

  /** Whether a new reader could take over: it would lack the dictionaries seen so far. */
  boolean canRebindTo(Target other) {
    // A stream's order is kept for each bucket, so it cannot follow a doubling.
    return !sawDictionary
        && other.table().ref().equals(target.table().ref())
        && other.table().layout().buckets() == target.table().layout().buckets();
  }

  /**
   * Returns the bytes of all that it keeps. Throws if the dictionary is bad, after which the stream
   * cannot be trusted.
   */
  long keepDictionary(FlightMessages.Data data) {
    sawDictionary = true;
    if (rows == null) {
      return 0;
    }
    rows.acceptDictionary(data.header(), data.body());
    return rows.dictionaryBytes();
  }

  Write read(String id, FlightMessages.Data data) {
    if (rows == null) {
      throw new FirthException(ErrorCode.INVALID, misfit);
    }
    Write.requireSize(data.body().remaining());
    return Write.checked(target, id, rows.convert(data.header(), data.body()), caller);
  }
}
