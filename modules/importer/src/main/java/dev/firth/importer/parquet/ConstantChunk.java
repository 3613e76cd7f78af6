package dev.firth.importer.parquet;

import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import dev.firth.importer.text.FileColumns;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/** A column that a file lacks, and that has one value in all its rows. */
final class ConstantChunk {
  private final SchemaElement element;
  private final Field field;
  private final ByteBuffer value;

  ConstantChunk(FileColumns.Constant constant) {
    this.field = constant.field();
    this.value = RowBytes.littleEndian(constant.encoded().view());
    SchemaElement named =
        new SchemaElement(field.name).setRepetition_type(REQUIRED).setField_id(field.id);
    this.element = LeafTypes.annotate(LeafTypes.store(named, field.type), field.type);
  }

  SchemaElement element() {
    return element;
  }

  /** The chunk of a row group, and what a footer says of it. */
  record Written(ChunkWriter pages, ColumnMetaData metadata) {}

  Written write(long rows, StandardChunks chunks) {
    PrimitiveType type = ChunkConverter.ordered(element, field.type);
    ChunkWriter chunk = new ChunkWriter(type);
    MessageType schema = new MessageType("table", type);
    try (ColumnWriteStore store =
        ChunkConverter.PROPERTIES.newColumnWriteStore(schema, _ -> chunk)) {
      Runnable put = writer(store.getColumnWriter(schema.getColumns().getFirst()));
      for (long row = 0; row < rows; row++) {
        put.run();
        store.endRecord();
      }
      store.flush();
    }
    long bytes = chunk.bytes().stream().mapToLong(ByteBuffer::remaining).sum();
    ColumnMetaData metadata =
        new ColumnMetaData(
            element.getType(),
            List.of(),
            List.of(field.name),
            ChunkWriter.CODEC,
            rows,
            0,
            bytes,
            0);
    chunk.describe(metadata);
    chunks.dropMisleadingBounds(field.type, metadata);
    StandardChunks.hideDictionaryOfUuids(field.type, metadata);
    return new Written(chunk, metadata);
  }

  /** The value is in the row format, in which numbers are little-endian. */
  private Runnable writer(ColumnWriter to) {
    return switch (element.getType()) {
      case BOOLEAN -> () -> to.write(value.get(0) != 0, 0, 0);
      case INT32 -> () -> to.write(value.getInt(0), 0, 0);
      case INT64 -> () -> to.write(value.getLong(0), 0, 0);
      case FLOAT -> () -> to.write(value.getFloat(0), 0, 0);
      case DOUBLE -> () -> to.write(value.getDouble(0), 0, 0);
      default -> {
        Binary bytes = Binary.fromConstantByteArray(bytes());
        yield () -> to.write(bytes, 0, 0);
      }
    };
  }

  private byte[] bytes() {
    if (field.kind == Kind.DECIMAL) {
      byte[] bigEndian = new byte[element.getType_length()];
      for (int i = 0; i < bigEndian.length; i++) {
        bigEndian[i] = value.get(bigEndian.length - 1 - i);
      }
      return bigEndian;
    }
    ByteBuffer rest = value.duplicate();
    while (field.width == 0 && rest.get() < 0) {
      // The bytes of the value's length, a varint.
    }
    byte[] bytes = new byte[rest.remaining()];
    rest.get(bytes);
    return bytes;
  }
}
