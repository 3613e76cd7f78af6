package dev.firth.importworker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.importworker.input.FolderRules;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What lies beside data never becomes rows. */
class SideFilesTest {
  private final MemoryStore store = new MemoryStore(() -> 0);
  private final Inputs inputs = new Inputs(new ObjectStores(_ -> store));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *.csv |  | a.csv old/b.csv
          *.{csv,json} | old | a.csv meta/info.json
           | meta/ .*.swp | a.csv old/b.csv
           | info.json old/*.csv .* | a.csv
          old/** |  | old/b.csv
          """)
  void patternsChooseFilesOnDisksAndStores(String include, String exclude, String taken)
      throws IOException {
    for (String name : List.of("a.csv", "old/b.csv", "meta/info.json", "README.md", ".a.swp")) {
      write(name, "n\n1\n");
    }
    FolderRules rules = new FolderRules(null, false, words(include), words(exclude));

    for (String place : List.of(folder.toString(), "s3://lake/set")) {
      assertThat(inputs.find(List.of(place), rules, _ -> {}))
          .map(file -> file.uri().substring(place.length() + 1))
          .isEqualTo(words(taken));
    }
  }

  @Test
  void wellKnownNamesAreNoDataBesideOtherFiles() throws IOException {
    write("LICENSE", "n\n1\n");
    write("notes.md", "n\n1\n");
    write("info.json", "{\"n\": 1}");
    assertThat(found()).singleElement().matches(file -> file.uri().endsWith("info.json"));

    write("a.csv", "n\n1\n");
    assertThatThrownBy(this::found).hasMessageContaining("--exclude info.json");
  }

  @Test
  void aPatternMayBeThePathThatAMessageGives() throws IOException {
    write("a.csv", "n\n1\n");
    write("old/b.csv", "n\n2\n");

    for (String place : List.of(folder.toString(), "s3://lake/set")) {
      String top = place.substring(place.lastIndexOf('/') + 1);
      for (String pattern : List.of(place + "/old/b.csv", top + "/old/", place + "/*/*.csv")) {
        List<String> notes = new ArrayList<>();
        FolderRules rules = new FolderRules(null, false, List.of(), List.of(pattern, top));

        assertThat(inputs.find(List.of(place), rules, notes::add))
            .map(InputFile::uri)
            .containsExactly(place + "/a.csv");
        assertThat(notes).singleElement().asString().contains("1 file(s)", "old/b.csv");
      }
    }
  }

  @Test
  void twoStarsAlsoStandForNoFolder() throws IOException {
    write("data/a.csv", "n\n1\n");
    write("data/old/b.csv", "n\n2\n");
    write("metadata/c.csv", "n\n3\n");

    assertThat(including("data/**/*.csv")).hasSize(2);
    assertThat(including("{data/**/b.csv,c.csv}")).hasSize(2);
    assertThatThrownBy(() -> including("a[")).hasMessageStartingWith("'a[' is not a valid pattern");
  }

  private List<InputFile> including(String pattern) throws IOException {
    FolderRules rules = new FolderRules(null, false, List.of(pattern), List.of());
    return inputs.find(List.of(folder.toString()), rules, _ -> {});
  }

  @Test
  void dataWithADocumentsNameIsNotLeftOut() throws IOException {
    write("sales.MD", "n\n1\n");
    write("trips.md", "n\n2\n");
    assertThat(found()).singleElement().matches(file -> file.uri().endsWith("sales.MD"));
    write("citation.txt", "n\n3\n");
    assertThatThrownBy(this::found).hasMessageContaining("--exclude citation.txt");

    FolderRules named = new FolderRules(null, false, List.of("*.{txt,md,MD}"), List.of());
    assertThat(inputs.find(List.of(folder.toString()), named, _ -> {})).hasSize(3);
  }

  @Test
  void aFileWithOtherColumnsIsNamed() throws IOException {
    Readers readers = new Readers(inputs, ReadOptions.NONE, _ -> {});
    write("a.csv", "n,km\n1,2\n3,4\n5,6\n");
    write("camera.json", "{\"fps\": 30}");
    assertThatThrownBy(() -> Sample.schemaOf(found(), readers))
        .hasMessageContaining("camera.json has no");

    write("z.csv", "km,fps\n1,2\n");
    assertThat(Sample.schemaOf(found(), readers).columns()).hasSize(3);
  }

  private List<InputFile> found() throws IOException {
    return inputs.find(List.of(folder.toString()));
  }

  private void write(String name, String text) throws IOException {
    Path path = folder.resolve(name);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
    store.put("set/" + name, Unpooled.wrappedBuffer(Files.readAllBytes(path))).join();
  }

  private static List<String> words(String text) {
    return text == null ? List.of() : List.of(text.split(" "));
  }
}
