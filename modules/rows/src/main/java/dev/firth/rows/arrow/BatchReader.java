package dev.firth.rows.arrow;

import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;

/**
 * Encodes the record batches of one Arrow stream as rows. Call it under {@link Messages#guarded}.
 */
public final class BatchReader {
  private final List<Dictionary> dictionaries = new ArrayList<>();
  private final Vector rows;

  public BatchReader(Field row, ByteBuffer schemaMessage) {
    Schema schema =
        Messages.header(Messages.parse(schemaMessage), MessageHeader.Schema, new Schema());
    if (schema.endianness() != Endianness.Little) {
      throw Messages.malformed("only little-endian data is read");
    }
    try {
      this.rows = new Binder(dictionaries).struct(row, schema.fieldsLength(), schema::fields);
    } catch (BadValue bad) {
      throw bad.in("Arrow schema");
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

  /** Appends a record batch's rows, and returns how many there now are. */
  public int read(ByteBuffer header, ByteBuffer body, Budget budget, int rowsBefore, Bytes out) {
    RecordBatch batch =
        Messages.header(Messages.parse(header), MessageHeader.RecordBatch, new RecordBatch());
    Array array = new Batch(batch, body, budget).read(rows.children());
    for (int i = 0; i < array.length(); i++) {
      try {
        rows.copier().copy(array, i, out);
      } catch (BadValue bad) {
        throw bad.inRow(rowsBefore + i + 1L);
      }
    }
    return rowsBefore + array.length();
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
