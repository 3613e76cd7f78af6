package dev.firth.importworker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.Catalog;
import dev.firth.importworker.input.BadRows;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.input.Range;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.TextPipe;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.store.MemoryStore;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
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

  private final Path folder;
  private final InputFile file;
  private final Readers readers;

  Sample(Path folder, byte[] content, ReadOptions options) throws IOException {
    this(folder, "", content, options);
  }

  /** The file's name is {@code part-}, some digits, and the suffix. */
  Sample(Path folder, String suffix, byte[] content, ReadOptions options) throws IOException {
    this.folder = Files.createDirectories(folder);
    Path path = Files.write(Files.createTempFile(folder, "part-00000", suffix), content);
    Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
    file = inputs.find(List.of(path.toString())).getFirst();
    readers = new Readers(inputs, options, notes::add);
  }

  String inferred() throws IOException {
    return TypeText.fields(schema().asStruct());
  }

  Schema schema() throws IOException {
    return schemaOf(List.of(file), readers);
  }

  static Schema schemaOf(List<InputFile> files, Readers readers) throws IOException {
    Inference inference = new Inference(readers, false);
    return inference.finish(inference.of(files));
  }

  byte[] rows(String columns) throws IOException {
    return rows(columns, Long.MAX_VALUE);
  }

  /** Reads it by rows and by columns, which must agree on the rows, or on the refusal. */
  byte[] rows(String columns, long pieceBytes) throws IOException {
    Parallel.Action<RowFeed> again =
        pieces(new Readers(readers.inputs(), readers.options(), _ -> {}), pieceBytes);
    byte[] rows;
    try {
      rows = gather(columns, pieces(readers, pieceBytes));
    } catch (FirthException refusal) {
      String message = requireNonNull(refusal.getMessage());
      assertThatThrownBy(() -> grow(columns, again)).hasMessage(message);
      throw refusal;
    }
    assertThat(regather(columns, grow(columns, again))).isNotEmpty().isEqualTo(rows);
    return rows;
  }

  /** The good rows, and the bad ones as "line: reason: text". Both ways of reading must agree. */
  Sorted sorted(String columns, long pieceBytes, int maxBadRows) throws IOException {
    BadRows byRows = new BadRows(maxBadRows);
    BadRows byColumns = new BadRows(maxBadRows);
    byte[] rows = gather(columns, pieces(readers.settingAside(byRows), pieceBytes));
    byte[] grown = grow(columns, pieces(readers.settingAside(byColumns), pieceBytes));
    assertThat(grown.length == 0 ? grown : regather(columns, grown)).isEqualTo(rows);
    assertThat(byColumns.rows()).isEqualTo(byRows.rows());
    return new Sorted(
        ByteBuffer.wrap(rows),
        byRows.rows().stream().map(r -> r.line() + ": " + r.reason() + ": " + r.text()).toList());
  }

  record Sorted(ByteBuffer good, List<String> bad) {}

  byte[] piped(String columns) throws IOException {
    try (InputStream pipe = Files.newInputStream(Path.of(file.uri()))) {
      return gather(
          columns,
          feed ->
              TextPipe.read(
                  "Pipe",
                  pipe,
                  readers.options(),
                  _ -> new TextPipe.Target(feed, readers.options()),
                  _ -> {}));
    }
  }

  private Parallel.Action<RowFeed> pieces(Readers reader, long pieceBytes) {
    return feed -> {
      if (pieceBytes == Long.MAX_VALUE) {
        reader.read(file, feed);
        return;
      }
      for (Range piece : file.whole().cut(pieceBytes)) {
        reader.readText(piece, feed);
      }
    };
  }

  private byte[] regather(String columns, byte[] parquet) throws IOException {
    Sample grown = new Sample(folder, parquet, ReadOptions.NONE);
    return gather(columns, feed -> grown.readers.read(grown.file, feed));
  }

  private static byte[] gather(String columns, Parallel.Action<RowFeed> reader) throws IOException {
    AtomicReference<TextRows> gathered = new AtomicReference<>();
    reader.accept(new RowFeed(schema(columns), 1, gathered::set));
    return bytes(
        gathered.get() == null
            ? List.of()
            : gathered.get().encode(UnpooledByteBufAllocator.DEFAULT));
  }

  private static byte[] grow(String columns, Parallel.Action<RowFeed> reader) throws IOException {
    List<EncodedFile> files = new ArrayList<>();
    try (FileSeries series = new FileSeries(schema(columns), Integer.MAX_VALUE, files::addAll)) {
      RowFeed feed = series.newFeed();
      reader.accept(feed);
      feed.flush();
      series.finish();
    }
    return bytes(files);
  }

  private static RowSchema schema(String columns) {
    Schema schema = SchemaParser.fromJson(Catalog.schemaOf(columns));
    return RowSchema.unkeyed(schema, PartitionSpec.unpartitioned());
  }

  private static byte[] bytes(List<EncodedFile> files) {
    if (files.isEmpty()) {
      return new byte[0];
    }
    ByteBuf file = files.getFirst().bytes();
    byte[] bytes = ByteBufUtil.getBytes(file);
    file.release();
    return bytes;
  }
}
