package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The value in a folder's name reaches each of its rows, or the reading stops. */
class FolderValuesTest {
  private static final String COLUMNS = "id long, note string, day long";

  private final Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));

  @TempDir Path top;

  @ParameterizedTest
  @ValueSource(strings = {"current", "latest"})
  void aLinkDoesNotHideIt(String link) throws IOException {
    Path day = Files.createDirectories(top.resolve("day=3"));
    Path file = Files.writeString(day.resolve("a.csv"), "id\n1");
    Files.createSymbolicLink(top.resolve(link), day);
    Files.createLink(top.resolve(link + ".csv"), file);

    assertThat(inputs.find(List.of(top.toString())))
        .extracting(InputFile::uri)
        .containsExactly(file.toString());
  }

  @Test
  void linksThatGiveAFileTwoValuesAreRefused() throws IOException {
    Path day = Files.createDirectories(top.resolve("day=3"));
    Files.writeString(day.resolve("a.csv"), "id\n1");
    Files.createSymbolicLink(top.resolve("day=4"), day);
    List<InputFile> files = inputs.find(List.of(top.toString()));

    assertThatThrownBy(() -> Sample.schemaOf(files, new Readers(inputs, ReadOptions.NONE, _ -> {})))
        .hasMessageContainingAll("day=3", "day=4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"4", "null"})
  void aFileThatHasTheColumnTooMustAgree(String other) throws IOException {
    for (String form :
        List.of("id,note,day\n1,x,3\n2,,%s\n", "{'id':1,'note':'x'}\n{'id':2,'day':%s}\n")) {
      byte[] same = form.replace('\'', '"').formatted("3").getBytes(UTF_8);
      byte[] differing = form.replace('\'', '"').formatted(other).getBytes(UTF_8);
      byte[] parquet = rows("plain", "id,note,day\n1,x,3\n2,,3".getBytes(UTF_8));

      assertThat(rows("day=3", same)).isEqualTo(parquet).isEqualTo(rows("day=3", parquet));
      for (byte[] content : List.of(differing, rows("plain", differing))) {
        assertThatThrownBy(() -> rows("day=3", content))
            .hasMessageContainingAll("day=3", "--ignore-folder-columns");
      }
    }
  }

  @Test
  void aRowThatDisagreesIsABadRowOnlyAfterOneThatAgrees() throws IOException {
    byte[] csv = "id,note,day\n1,x,15\n2,y,1\n3,z,15\n".getBytes(UTF_8);
    byte[] json =
        "{'id':1,'note':'x','day':15}\n{'id':2,'day':1}\n{'id':3,'note':'z','day':15}\n"
            .replace('\'', '"')
            .getBytes(UTF_8);
    byte[] good = rows("plain", "id,note,day\n1,x,15\n3,z,15\n".getBytes(UTF_8));
    for (byte[] content : List.of(csv, json, rows("plain", csv))) {
      Sample.Sorted sorted = sorted("day=15", content);

      assertThat(sorted.good()).isEqualTo(ByteBuffer.wrap(good));
      assertThat(sorted.bad()).singleElement().asString().contains("folder");
      assertThatThrownBy(() -> sorted("day=16", content))
          .hasMessageContaining("--ignore-folder-columns");
    }
  }

  private Sample.Sorted sorted(String folder, byte[] content) throws IOException {
    return new Sample(top.resolve(folder), content, ReadOptions.NONE)
        .sorted(COLUMNS, Long.MAX_VALUE, 10);
  }

  @Test
  void aDayMayBePaddedAndACodeNamesTheWayOut() throws IOException {
    byte[] content = "note\nx".getBytes(UTF_8);

    assertThat(rows("day=01", content)).isEqualTo(rows("day=1", content));
    assertThatThrownBy(() -> rows("id=01", content)).hasMessageContaining("firth.inferred-columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270105", "2027-01-05", "2027_01", "2027"})
  void aFolderMayNameThePeriodOfTheFilesOwnTimes(String period) throws IOException {
    for (String type : List.of("date", "timestamptz")) {
      String row = "id,dt\n1,%s-01-05" + (type.equals("date") ? "" : "T10:00Z");
      Path folder = top.resolve("dt=" + period);
      Sample agrees = new Sample(folder, row.formatted(2027).getBytes(UTF_8), ReadOptions.NONE);
      Sample differs = new Sample(folder, row.formatted(2026).getBytes(UTF_8), ReadOptions.NONE);

      assertThat(agrees.rows("id long, dt " + type)).isNotEmpty();
      assertThatThrownBy(() -> differs.rows("id long, dt " + type))
          .hasMessageContaining("another value");
    }
  }

  @Test
  void anEscapeThatIsNotUtf8IsRefused() {
    assertThatThrownBy(() -> rows("note=M%FCller", "id\n1".getBytes(UTF_8)))
        .hasMessageContaining("UTF-8");
  }

  private byte[] rows(String folder, byte[] content) throws IOException {
    return new Sample(top.resolve(folder), content, ReadOptions.NONE.forInferredColumns())
        .rows(COLUMNS);
  }
}
