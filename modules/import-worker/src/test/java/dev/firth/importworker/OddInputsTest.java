package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.client.Catalog;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.TextPipe;
import dev.firth.rows.RowSchema;
import dev.firth.store.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that are empty, mixed or late. In these texts, / stands for a line end. */
class OddInputsTest {
  private final Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
  private final Readers readers = new Readers(inputs, ReadOptions.NONE, _ -> {});

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"a.csv.gz", "a.jsonl.gz", "a.parquet"})
  void aFileThatWasNeverFinishedIsRefused(String name) throws IOException {
    InputFile file =
        inputs.find(List.of(Files.createFile(folder.resolve(name)).toString())).getFirst();
    assertThatThrownBy(() -> readers.read(file, feed())).hasMessageContaining("has no bytes");
  }

  @Test
  void quotedEmptyCellsAreARowOfAnyTypes() throws IOException {
    String columns = "a long, b double";
    assertThat(sample("a,b/1,2/\"\",\"\"/,/", ReadOptions.NONE).rows(columns))
        .isEqualTo(sample("{\"a\": 1, \"b\": 2} {}", ReadOptions.NONE).rows(columns));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a long, b string", "a long, b long"})
  void quotedEmptyCellsAreBlankIfTheyStandForNull(String columns) throws IOException {
    ReadOptions emptyIsNull = ReadOptions.NONE.with("null_text", "");
    assertThat(sample("a,b/1,2/\"\",\"\"/", emptyIsNull).rows(columns))
        .isEqualTo(sample("a,b/1,2/", ReadOptions.NONE).rows(columns));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x-UTF-16LE-BOM | 0 | a,b/ | 1,2/3,4/
          UTF-8 | 0 | Report/a, | b/1,2/3,4/
          UTF-8 | 1 | a,b/kg, | m/1,2/3,4/
          """)
  void aPipeMayStallInItsFirstLines(String charset, int skipped, String first, String rest)
      throws IOException {
    byte[] all = (first + rest).replace('/', '\n').getBytes(Charset.forName(charset));
    int cut = first.getBytes(Charset.forName(charset)).length;
    List<InputStream> pieces =
        List.of(
            new ByteArrayInputStream(all, 0, cut),
            new Stall(),
            new ByteArrayInputStream(all, cut, all.length - cut));
    ReadOptions options = ReadOptions.NONE.with("skip_rows", skipped);
    RowFeed feed = feed();

    TextPipe.read(
        "Pipe",
        new SequenceInputStream(Collections.enumeration(pieces)),
        options,
        _ -> new TextPipe.Target(feed, options),
        _ -> {});

    assertThat(feed.count()).isEqualTo(2);
  }

  @Test
  void aPauseAfterARowLikeTotalsIsNotTheEnd() throws IOException {
    List<InputStream> pieces =
        List.of(
            new ByteArrayInputStream("a,b\navg,1\nsum,2\n".getBytes(UTF_8)),
            new Stall(),
            new ByteArrayInputStream("max,3\n".getBytes(UTF_8)));
    Schema columns = SchemaParser.fromJson(Catalog.schemaOf("a string, b long"));
    RowFeed feed =
        new RowFeed(RowSchema.unkeyed(columns, PartitionSpec.unpartitioned()), 1 << 20, _ -> {});

    InputStream pipe = new SequenceInputStream(Collections.enumeration(pieces));
    TextPipe.read(
        "Pipe", pipe, ReadOptions.NONE, _ -> new TextPipe.Target(feed, ReadOptions.NONE), _ -> {});

    assertThat(feed.count()).isEqualTo(3);
  }

  /** Ends without a byte, after longer than a pipe is sampled for. */
  private static final class Stall extends InputStream {
    @Override
    public int read() throws IOException {
      try {
        Thread.sleep(1600);
        return -1;
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }

    @Override
    public int read(byte[] target, int from, int length) throws IOException {
      return read();
    }
  }

  private static RowFeed feed() {
    RowSchema schema =
        RowSchema.unkeyed(
            SchemaParser.fromJson(Catalog.schemaOf("a long, b long")),
            PartitionSpec.unpartitioned());
    return new RowFeed(schema, 1 << 20, _ -> {});
  }

  private Sample sample(String content, ReadOptions options) throws IOException {
    return new Sample(folder, content.replace('/', '\n').getBytes(UTF_8), options);
  }
}
