package dev.firth.server.flight;

import dev.firth.rows.ArrowRows;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Message;
import org.jspecify.annotations.Nullable;

/** Converts a stream's batches to one schema of its table. For one thread at a time. */
final class BatchReader {
  private static final long MESSAGE_OVERHEAD_BYTES = 512;

  private final Target target;
  private final ByteBuffer schemaMessage;
  private final Caller caller;

  /** The messages that make up each dictionary, for a reader that takes over from this one. */
  private final Map<Long, List<FlightMessages.Data>> dictionaries = new LinkedHashMap<>();

  private long messageBytes;
  private @Nullable ArrowRows rows;

  /** Why there are no {@code rows}: how the stream's schema differs from the table's. */
  private String misfit = "";

  BatchReader(Target target, ByteBuffer schemaMessage, Caller caller) {
    this.target = target;
    this.schemaMessage = schemaMessage;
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

  /** A reader of the same stream, from this point on, for another schema of the table. */
  BatchReader rebound(Target other) {
    BatchReader next = new BatchReader(other, schemaMessage, caller);
    for (List<FlightMessages.Data> messages : dictionaries.values()) {
      for (FlightMessages.Data data : messages) {
        try {
          next.keepDictionary(data);
        } catch (FirthException e) {
          next.rows = null;
          next.misfit = e.getMessage();
        }
      }
    }
    return next;
  }

  /** Throws if the dictionary is bad, after which the stream cannot be trusted. */
  void keepDictionary(FlightMessages.Data data) {
    remember(data);
    if (rows != null) {
      rows.acceptDictionary(data.header().duplicate(), data.body().duplicate());
    }
  }

  /** The bytes of all that it keeps. */
  long keptBytes() {
    return schemaMessage.capacity() + messageBytes + (rows == null ? 0 : rows.dictionaryBytes());
  }

  Write read(String id, FlightMessages.Data data) {
    if (rows == null) {
      throw new FirthException(ErrorCode.INVALID, misfit);
    }
    Write.requireSize(data.body().remaining());
    return Write.checked(target, id, rows.convert(data.header(), data.body()), caller);
  }

  private void remember(FlightMessages.Data data) {
    DictionaryBatch batch = new DictionaryBatch();
    long id;
    boolean delta;
    try {
      Message.getRootAsMessage(data.header().duplicate().order(ByteOrder.LITTLE_ENDIAN))
          .header(batch);
      id = batch.id();
      delta = batch.isDelta();
    } catch (RuntimeException e) {
      throw new FirthException(ErrorCode.INVALID, "An Arrow dictionary's header is malformed", e);
    }
    List<FlightMessages.Data> messages = dictionaries.computeIfAbsent(id, _ -> new ArrayList<>());
    if (!delta) {
      messages.forEach(replaced -> messageBytes -= bytesOf(replaced));
      messages.clear();
    }
    messages.add(data);
    messageBytes += bytesOf(data);
  }

  private static long bytesOf(FlightMessages.Data data) {
    return MESSAGE_OVERHEAD_BYTES
        + data.descriptor().remaining()
        + data.header().remaining()
        + data.metadata().remaining()
        + data.body().remaining();
  }
}
