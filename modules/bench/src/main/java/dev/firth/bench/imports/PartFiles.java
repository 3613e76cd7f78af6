package dev.firth.bench.imports;

import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.ImportModel;
import dev.firth.bench.model.Shape;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.jspecify.annotations.Nullable;

/** Makes an import's files with Iceberg's stock Parquet writer, as an outside worker would. */
public final class PartFiles {
  private PartFiles() {}

  /** A file of the import's rows from {@code first} up to {@code end}. */
  public static byte[] encode(ImportModel load, Schema schema, long first, long end)
      throws IOException {
    Shape shape = load.table().shape();
    List<ColumnModel> columns = shape.columns();
    byte[] scratch = ColumnModel.scratch(columns);
    InMemoryOutputFile file = new InMemoryOutputFile();
    try (FileAppender<StructLike> writer = writer(file, schema)) {
      GenericRecord record = GenericRecord.create(schema);
      for (long row = first; row < end; row++) {
        record.set(0, shape.fleet().name(load.robot(row)));
        record.set(1, load.ts(row));
        long hash = load.table().rowHash(load.ts(row));
        for (int i = 0; i < columns.size(); i++) {
          record.set(Shape.FIRST_COLUMN + i, detached(columns.get(i).value(hash, scratch)));
        }
        writer.add(record);
      }
    }
    return file.toByteArray();
  }

  /** A writer of rows whose values are as {@link ColumnModel#value} gives them. */
  public static FileAppender<StructLike> writer(InMemoryOutputFile file, Schema schema)
      throws IOException {
    return Parquet.write(file)
        .schema(schema)
        .createWriterFunc(InternalWriter::createWriter)
        .set("write.parquet.compression-codec", "zstd")
        .set("write.parquet.compression-level", "1")
        .set("parquet.enable.dictionary", "false")
        .build();
  }

  /** The value, no longer sharing the scratch array. */
  public static @Nullable Object detached(@Nullable Object value) {
    return value instanceof ByteBuffer shared
        ? ByteBuffer.allocate(shared.remaining()).put(shared).flip()
        : value;
  }
}
