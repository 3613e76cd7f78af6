package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.input.FolderRules;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Firth makes of a text's form may stop a job, but neither alters a row nor omits one. */
class NoGuessChangesRowsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"|", "\t", ";"})
  void theLinesWithinACellDoNotChooseTheDelimiter(String other) throws IOException {
    for (int lines : new int[] {6, 500}) {
      String text =
          "id,report\n1,fine\n2,\"Readings:\n" + ("a" + other + "1.5\n").repeat(lines) + "\"\n";
      assertThat(sample(text).inferred()).isEqualTo("id long, report string");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "  "})
  void aWrappedRowAmongLinesIsOneRow(String indent) throws IOException {
    String columns = "id long, stops list<struct<id: long>>";
    String first = "{\"id\":1}\n{\"id\":2}\n";
    String wrapped =
        "{\n~\"id\": 3,\n~\"stops\": [\n~~{\"id\": 77},\n~~{\"id\": 78}\n~]\n}\n"
            .replace("~", indent);
    Sample sound = sample(first + wrapped + "{\"id\":\n{\"id\":4}\n");
    Sample.Sorted sorted = sound.sorted(columns, Long.MAX_VALUE, 100);
    assertThat(sorted.good().array())
        .isEqualTo(sample(first + wrapped + "{\"id\":4}").rows(columns));
    assertThat(sorted.bad()).singleElement().asString().startsWith("10: malformed");
  }

  @Test
  void aWrappedRowsFirstLineMayEndWithAnInnerObject() throws IOException {
    String columns = "id long, note string, stops list<struct<id: long>>";
    String text =
        "{\"id\":1}\n{\"id\":2,\"stops\":[{\"id\":8}\n,\n{\"id\":9}\n]}\n{\"note\":\"{\"}\n{\"id\":3}\n";
    Sample.Sorted sorted = sample(text).sorted(columns, Long.MAX_VALUE, 100);
    assertThat(sorted.bad()).isEmpty();
    assertThat(sorted.good().array()).isEqualTo(sample(text).rows(columns));
  }

  @Test
  void aMalformedFirstRowIsNamed() {
    assertThatThrownBy(() -> sample("id,note\n1,\"a\"b\n2,c\n").inferred())
        .hasMessageContaining("line 2: malformed CSV");
  }

  @Test
  void aStrayQuoteOnALaterLineProvesNoEscapes() throws IOException {
    byte[] text = "id,note\n1,\"C:\\\"\n2,disk 5\"\n3,x\n".getBytes(UTF_8);
    assertThatThrownBy(
            () -> new Sample(folder, text, ReadOptions.NONE).rows("id long, note string"))
        .hasMessageContaining("--quoting csv or --quoting backslash");
  }

  @Test
  void nothingWithinATornRowIsARow() throws IOException {
    String first = "{\"id\":1}\n{\"id\":2}\n";
    Sample torn = sample(first + "{\n  \"id\": 3, \"stops\": [\n    {\"id\": 78}\n{\"id\":4}\n");
    assertThat(torn.sorted("id long", Long.MAX_VALUE, 100).good().array())
        .isEqualTo(sample(first + "{\"id\":4}").rows("id long"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':3,'stops':[\n{'id':78}",
        "{'id':3,'stops':[\n{'id':77},\n{'id':78}",
        "{'id':3,'home':\n{'id':78}",
        "ps':[\n{'id':78}",
        "{'id':78}\n]}"
      })
  void norIsAPartThatIsNotIndented(String rest) throws IOException {
    String first = "{\"id\":1}\n{\"id\":2}\n";
    Sample torn = sample(first + rest.replace('\'', '"') + "\n{\"id\":4}\n");
    assertThat(torn.sorted("id long", Long.MAX_VALUE, 100).good().array())
        .isEqualTo(sample(first + "{\"id\":4}").rows("id long"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"city,name,note", "Name,City,Note", "\"name\",\"note\",\"country\""})
  void anotherHeaderStopsAFileOfText(String second) throws IOException {
    String columns = "name string, city string, note string";
    String first = "name,city,note\n" + "Ada,city,x\n".repeat(3000);
    assertThat(sample(first).rows(columns)).isNotEmpty();
    Sample joined = sample(first + second + "\nOslo,Bo,y\n");
    assertThatThrownBy(() -> joined.rows(columns))
        .hasMessageContaining("line 3002: this looks like another header");
    assertThatThrownBy(() -> joined.sorted(columns, Long.MAX_VALUE, 10))
        .hasMessageContaining("another header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1", "2023,2024", "inf,NaN"})
  void aRepeatedHeaderIsNoRowEvenIfItsNamesFitTheColumns(String header) throws IOException {
    String columns = "`" + header.replace(",", "` double, `") + "` double";
    String part = header + "\n" + "0.5,1.5\n".repeat(3000);
    Sample joined =
        new Sample(folder, (part + part).getBytes(UTF_8), ReadOptions.NONE.with("header", true));
    assertThatThrownBy(() -> joined.rows(columns))
        .hasMessageContaining("line 3002: this repeats the header");
  }

  @Test
  void emptyRowsAreCounted() throws IOException {
    Sample sample = sample("speed,heat\n1,2\n,\n\n3,4\n,\n");
    sample.rows("speed long, heat long");
    assertThat(sample.notes)
        .singleElement()
        .asString()
        .contains("2 row(s) whose cells are all empty");
  }

  @Test
  void aPatternForAFolderLetsNoDescriptionIn() throws IOException {
    Files.writeString(
        Files.createDirectory(folder.resolve("day")).resolve("trips.json"), "{\"n\":1}");
    Files.writeString(folder.resolve("day/info.json"), "{\"n\":1}");
    Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
    assertThatThrownBy(
            () ->
                inputs.find(
                    List.of(folder.toString()),
                    new FolderRules(null, false, List.of("day/"), List.of()),
                    _ -> {}))
        .hasMessageContaining("info.json may describe");
  }

  private Sample sample(String text) throws IOException {
    return new Sample(folder, text.getBytes(UTF_8), ReadOptions.NONE);
  }
}
