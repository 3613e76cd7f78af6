package dev.firth.importer;

import dev.firth.client.Catalog;
import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.ObjectStores;
import dev.firth.importer.input.Range;
import dev.firth.importer.input.RowFeed;
import dev.firth.importer.schema.TypeText;
import dev.firth.importer.text.ReadOptions;
import dev.firth.importer.text.TextPipe;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.store.MemoryStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** A text file, and its rows as Parquet. Equal rows give equal bytes. */
final class Sample {
  final List<String> notes = new ArrayList<>();

  private final InputFile file;
  private final Readers readers;

  Sample(Path folder, byte[] content, ReadOptions options) throws IOException {
    Path path = Files.write(Files.createTempFile(folder, "sample", ""), content);
    Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
    file = inputs.find(List.of(path.toString())).getFirst();
    readers = new Readers(inputs, options, notes::add);
  }

  String inferred() throws IOException {
    return TypeText.fields(readers.infer(List.of(file)).asStruct());
  }

  byte[] rows(String columns) throws IOException {
    return rows(columns, Long.MAX_VALUE);
  }

  byte[] rows(String columns, long pieceBytes) throws IOException {
    return gather(
        columns,
        feed -> {
          for (Range piece : file.whole().cut(pieceBytes)) {
            readers.readText(piece, feed);
          }
        });
  }

  byte[] piped(String columns) throws IOException {
    try (InputStream pipe = Files.newInputStream(Path.of(file.uri()))) {
      return gather(columns, feed -> TextPipe.read("Pipe", pipe, readers.options(), feed, _ -> {}));
    }
  }

  private static byte[] gather(String columns, Parallel.Action<RowFeed> reader) throws IOException {
    Schema schema = SchemaParser.fromJson(Catalog.schemaOf(columns));
    AtomicReference<TextRows> gathered = new AtomicReference<>();
    RowFeed feed =
        new RowFeed(RowSchema.unkeyed(schema, PartitionSpec.unpartitioned()), 1, gathered::set);
    reader.accept(feed);
    ByteBuf file = gathered.get().encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes();
    byte[] bytes = ByteBufUtil.getBytes(file);
    file.release();
    return bytes;
  }
}
