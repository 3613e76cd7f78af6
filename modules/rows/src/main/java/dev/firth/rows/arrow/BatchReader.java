package dev.firth.rows.arrow;

import static java.util.Objects.requireNonNull;

import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.SentRow;
import dev.firth.rowformat.TimeRules;
import dev.firth.rowformat.UnknownFields;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the record batches of one Arrow stream as rows. Call it under {@link Messages#guarded}.
 */
public final class BatchReader {
  /** What a table does with values that it cannot take as they are. */
  public record Rules(
      TimeRules times, boolean takesUnknownFields, boolean rescuesRows, KeySpelling keys) {}

  /** Spells a map's encoded key, for the path of a rescued field. */
  public interface KeySpelling {
    String of(Field key, ByteBuffer rows, int at);
  }

  private final List<Dictionary> dictionaries = new ArrayList<>();
  private final Binder.Struct rows;
  private final JsonBinder.@Nullable Bound rowsAsJson;
  private @Nullable UnknownFields unknownFields;

  public BatchReader(Field row, Rules rules, ByteBuffer schemaMessage) {
    Schema schema =
        Messages.header(Messages.parse(schemaMessage), MessageHeader.Schema, new Schema());
    if (schema.endianness() != Endianness.Little) {
      throw Messages.malformed("only little-endian data is read");
    }
    try {
      JsonBinder asJson = new JsonBinder(dictionaries);
      rows =
          new Binder(dictionaries, asJson, rules, () -> unknownFields)
              .struct(row, schema.fieldsLength(), schema::fields);
      rowsAsJson =
          rules.rescuesRows() ? asJson.struct(schema.fieldsLength(), schema::fields) : null;
    } catch (BadValue bad) {
      String refusal = bad.in("Arrow schema").getMessage();
      throw new FirthException(
          ErrorCode.INVALID, rules.rescuesRows() ? refusal : refusal + ". " + bad.advice());
    }
  }

  /** Keeps the message if it is a dictionary batch, and says whether it was. */
  public boolean acceptDictionary(ByteBuffer header, ByteBuffer body, Budget budget) {
    Message message = Messages.parse(header);
    if (message.headerType() != MessageHeader.DictionaryBatch) {
      return false;
    }
    DictionaryBatch batch =
        Messages.header(message, MessageHeader.DictionaryBatch, new DictionaryBatch());
    boolean accepted = false;
    try {
      Budget held = new Budget();
      for (Dictionary dictionary : dictionaries) {
        if (dictionary.id == batch.id()) {
          update(dictionary, batch, body, budget);
        }
        held.spend(dictionary.heldBytes());
      }
      accepted = true;
      return true;
    } catch (BadValue bad) {
      throw bad.in("Arrow dictionary");
    } finally {
      if (!accepted) {
        // Later batches must fail, rather than be read with entries that the sender has replaced.
        dictionaries.forEach(Dictionary::lose);
      }
    }
  }

  public long dictionaryBytes() {
    return dictionaries.stream().mapToLong(Dictionary::heldBytes).sum();
  }

  /** Gives each of a record batch's rows, to be encoded into {@code out}. */
  public void read(
      ByteBuffer header,
      ByteBuffer body,
      Budget budget,
      Bytes out,
      @Nullable UnknownFields unknown,
      Consumer<SentRow<RuntimeException>> each) {
    RecordBatch batch =
        Messages.header(Messages.parse(header), MessageHeader.RecordBatch, new RecordBatch());
    Row row = new Row(new Batch(batch, body, budget).read(rows.children), out);
    unknownFields = unknown;
    try {
      for (; row.index < row.batch.length(); row.index++) {
        each.accept(row);
      }
    } finally {
      unknownFields = null;
    }
  }

  private final class Row implements SentRow<RuntimeException> {
    final Array batch;
    final Bytes out;
    int index;

    Row(Array batch, Bytes out) {
      this.batch = batch;
      this.out = out;
    }

    @Override
    public void encode() {
      rows.copy(batch, index, out);
    }

    @Override
    public void salvage(Cells cells) {
      rows.salvage(batch, index, out, cells);
    }

    /** A row of Arrow has no bytes of its own, so it is kept as JSON. */
    @Override
    public byte[] original() {
      Bytes json = new Bytes(256, Limits.WRITE_BYTES);
      try {
        requireNonNull(rowsAsJson).print(batch, index, json);
      } catch (BadValue bad) {
        throw Messages.malformed(bad.column() + ": " + bad.getMessage());
      }
      return json.toArray();
    }
  }

  private static void update(
      Dictionary dictionary, DictionaryBatch batch, ByteBuffer body, Budget budget) {
    if (!batch.isDelta()) {
      dictionary.clear();
    }
    int before = dictionary.heldBytes();
    RecordBatch entries = Messages.present(batch.data(), "a dictionary's values");
    dictionary.add(new Batch(entries, body, budget).read(dictionary.values).children()[0]);
    budget.spend(dictionary.heldBytes() - before);
  }
}
