package dev.firth.server.flight;

import dev.firth.rows.ArrowRows;
import dev.firth.rows.ChangedFields;
import dev.firth.rows.Conversion;
import dev.firth.rows.JsonRows;
import dev.firth.rows.arrow.Messages;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Sent;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.server.ingest.WriteId;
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

  boolean hasNoneOf(ChangedFields changed) {
    return Messages.allColumns(schemaMessage.duplicate(), changed::areOutside);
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

  /** The stream's next batch. It must be converted before the stream reads on. */
  @SuppressWarnings("ReferenceEquality") // The very schema that the stream is bound to.
  Sent sent(WriteId id, FlightMessages.Data data) {
    if (data.isTypedJson()) {
      return lasting(id, data);
    }
    return new Sent(
        id,
        caller,
        data.body().remaining(),
        schema -> {
          if (schema != target.schema()) {
            return lasting(id, data).source().apply(schema);
          } else if (rows == null) {
            throw new FirthException(ErrorCode.INVALID, misfit);
          }
          return batch(rows, data);
        });
  }

  /** The same, with the dictionaries as they are now, so that it can be converted at any time. */
  Sent lasting(WriteId id, FlightMessages.Data data) {
    if (data.isTypedJson()) {
      return new Sent(id, caller, data.body().remaining(), _ -> JsonRows.typed(data.body()));
    }
    List<FlightMessages.Data> entries =
        dictionaries.values().stream().flatMap(List::stream).toList();
    ByteBuffer columns = schemaMessage;
    return new Sent(
        id,
        caller,
        Math.clamp(bytesOf(data) + messageBytes, 0, Integer.MAX_VALUE),
        schema -> {
          ArrowRows bound = ArrowRows.bind(schema, columns.duplicate());
          entries.forEach(
              entry ->
                  bound.acceptDictionary(entry.header().duplicate(), entry.body().duplicate()));
          return batch(bound, data);
        });
  }

  private static Conversion.Source batch(ArrowRows rows, FlightMessages.Data data) {
    Write.requireSize(data.body().remaining());
    return rows.batch(data.header(), data.body());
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
