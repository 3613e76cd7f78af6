package dev.firth.upkeep;

import dev.firth.runtime.Futures;
import dev.firth.tables.DataKey;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.head.Waves;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.SoundBounds;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;
import org.jspecify.annotations.Nullable;

/**
 * Copies an imported file, or an engine's, without some rows. It uses Iceberg's reader and writer,
 * so the copies are in the table's current schema.
 */
final class RecordCopier {
  /** A copy is built on the heap, and another is begun once it has this size. */
  private static final long FILE_BYTES = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final long GROUP_BYTES = 8 << 20;

  private final Context context;
  private final Merger.Job job;
  private final DataFile original;
  private final Schema schema;
  private final PartitionSpec spec;
  private final List<NewFile> copies = new ArrayList<>();
  private final List<Output> finished = new ArrayList<>();
  private @Nullable Output current;

  private record Output(InMemoryOutputFile file, DataWriter<Record> writer) {}

  RecordCopier(Context context, Merger.Job job, DataFile original) {
    this.context = context;
    this.job = job;
    this.original = original;
    this.schema = job.table().schema();
    this.spec = job.table().specWithItsColumns(original.specId());
  }

  CompletableFuture<List<NewFile>> copy(ParquetObject file, BitSet omitted) {
    return Waves.each(
            file.slices(schema, Expressions.alwaysTrue()),
            1,
            slice ->
                file.scan(
                        slice,
                        schema,
                        (row, position) -> {
                          if (!omitted.get(position)) {
                            write(row);
                          }
                        })
                    .thenCompose(_ -> uploadFinished()))
        .thenCompose(_ -> context.loop().background(this::finishFile))
        .thenCompose(_ -> uploadFinished())
        .thenApply(_ -> copies);
  }

  private void write(Record row) {
    try {
      Output output = current == null ? beginFile() : current;
      output.writer.write(row);
      if (output.writer.length() >= FILE_BYTES) {
        finishFile();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Output beginFile() throws IOException {
    InMemoryOutputFile file = new InMemoryOutputFile("copy");
    current =
        new Output(
            file,
            Parquet.writeData(file)
                .schema(schema)
                .createWriterFunc(GenericParquetWriter::create)
                .set(TableProperties.PARQUET_COMPRESSION, "zstd")
                .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Long.toString(GROUP_BYTES))
                .withSpec(spec)
                .withPartition(original.partition())
                .build());
    return current;
  }

  /** Tells whether a file was open. */
  private boolean finishFile() throws IOException {
    if (current == null) {
      return false;
    }
    current.writer.close();
    finished.add(current);
    current = null;
    return true;
  }

  private CompletableFuture<Void> uploadFinished() {
    return finished.isEmpty()
        ? Futures.done()
        : upload(finished.removeFirst()).thenCompose(_ -> uploadFinished());
  }

  /** The name marks the file as full, since compaction reads only what Firth's encoder wrote. */
  private CompletableFuture<Void> upload(Output output) {
    String key = DataKey.fresh(job.table().dataPrefix(), context.loop(), job.incarnation(), true);
    job.keys().add(key);
    DataFile written =
        DataFiles.builder(spec)
            .copy(output.writer.toDataFile())
            .withPath(context.storage().uri(key))
            .build();
    copies.add(NewFile.of(spec, SoundBounds.of(new Entry(0, 0, 0, written), schema, spec).file()));
    return context
        .loop()
        .background(output.file::toByteArray)
        .thenCompose(bytes -> context.storage().put(key, Unpooled.wrappedBuffer(bytes)));
  }
}
