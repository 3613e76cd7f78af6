package dev.firth.rows;

import dev.firth.rowformat.Bytes;
import dev.firth.rows.arrow.BatchReader;
import dev.firth.rows.arrow.Budget;
import dev.firth.rows.arrow.Messages;
import dev.firth.rows.arrow.Messages.Framed;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * Reads the writes of one Arrow stream. For one thread at a time. It keeps none of the buffers that
 * it is given, and each method throws INVALID or TOO_LARGE for data that it cannot take.
 */
public final class ArrowRows {

  private final BatchReader reader;

  private ArrowRows(BatchReader reader) {
    this.reader = reader;
  }

  /** Takes the flatbuffer Message, as in FlightData's data_header. */
  public static ArrowRows bind(RowSchema schema, ByteBuffer schemaMessage) {
    boolean takesUnknown = schema.rescuesFields() || schema.rules().addsFields();
    var rules =
        new BatchReader.Rules(
            schema.times(), takesUnknown, schema.rescuesRows(), JsonRowWriter::keyText);
    return new ArrowRows(
        Messages.guarded(() -> new BatchReader(schema.row(), rules, schemaMessage)));
  }

  /** Keeps the message if it is a dictionary batch, which is no write, and says whether it was. */
  public boolean acceptDictionary(ByteBuffer header, ByteBuffer body) {
    return Messages.guarded(() -> reader.acceptDictionary(header, body, new Budget()));
  }

  /** The memory that the dictionaries so far take. */
  public long dictionaryBytes() {
    return reader.dictionaryBytes();
  }

  /** One record batch, as a write in the schema that this was bound to. */
  public Conversion.Source batch(ByteBuffer header, ByteBuffer body) {
    return conversion ->
        read(header, body, new Budget(), conversion, conversion.begin(body.remaining()));
  }

  /** All the batches of an IPC stream, as one write. */
  public static Conversion.Source stream(byte[] ipcStream) {
    return conversion -> {
      ByteBuffer stream = ByteBuffer.wrap(ipcStream).order(ByteOrder.LITTLE_ENDIAN);
      Framed first = next(stream).orElseThrow(() -> Messages.malformed("the stream has no schema"));
      ArrowRows rows = bind(conversion.schema(), first.header());
      Bytes out = conversion.begin(ipcStream.length);
      Budget budget = new Budget();
      while (next(stream).orElse(null) instanceof Framed(ByteBuffer header, ByteBuffer body)) {
        if (!Messages.guarded(() -> rows.reader.acceptDictionary(header, body, budget))) {
          rows.read(header, body, budget, conversion, out);
        }
      }
    };
  }

  private static Optional<Framed> next(ByteBuffer stream) {
    return Messages.guarded(() -> Optional.ofNullable(Messages.next(stream)));
  }

  private void read(
      ByteBuffer header, ByteBuffer body, Budget budget, Conversion conversion, Bytes out) {
    var _ =
        Messages.guarded(
            () -> {
              reader.read(header, body, budget, out, conversion.unknownFields(), conversion::add);
              return out;
            });
  }
}
