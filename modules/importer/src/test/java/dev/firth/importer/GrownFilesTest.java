package dev.firth.importer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.ObjectStores;
import dev.firth.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A new file is found if it begins with the whole of a loaded one, and only then. */
class GrownFilesTest {
  private static final String LOG = lines(0, 150_000);

  private final Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
  private final Set<String> table = new HashSet<>();
  private final Path folder;
  private int questions;

  GrownFilesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  static IntStream lengths() {
    return IntStream.concat(
        IntStream.of(16, 256, 4096, 8192, 65_536, 1 << 20)
            .flatMap(edge -> IntStream.of(edge - 8, edge - 1, edge, edge + 1, edge + 8)),
        new Random(1).doubles(40, 3, 20).mapToInt(bits -> (int) Math.pow(2, bits)));
  }

  @ParameterizedTest
  @MethodSource("lengths")
  void aLogIsFoundWhereverItEnded(int length) throws IOException {
    load(LOG.substring(0, length));

    assertThat(search(LOG)).containsExactly((long) length);
    assertThat(search(LOG.substring(0, length + 1))).containsExactly((long) length);
    assertThat(search(LOG.substring(0, length - 1))).isEmpty();
    assertThat(search(LOG.substring(0, length - 1) + "x" + LOG.substring(length))).isEmpty();
    assertThat(search("")).isEmpty();
  }

  @Test
  void aLongCommonHeaderIsNoLikenessAndCostsFewQuestions() throws IOException {
    String header = "column,".repeat(3000) + "\n";
    for (int night = 0; night < 20; night++) {
      String export = header + lines(100_000 * night, 10_000 + 1000 * night);
      questions = 0;
      assertThat(search(export)).isEmpty();
      assertThat(questions).isLessThan(10);
      load(export);
    }
  }

  private void load(String text) throws IOException {
    for (InputFile file : FileSample.addTo(write(text), inputs)) {
      table.addAll(file.sharedAliases());
    }
  }

  private List<Long> search(String text) throws IOException {
    return GrownFiles.among(write(text), inputs, this::had).stream().map(InputFile::size).toList();
  }

  private Set<String> had(List<String> aliases) {
    questions += aliases.size();
    return aliases.stream().filter(table::contains).collect(Collectors.toSet());
  }

  private List<InputFile> write(String text) throws IOException {
    return inputs.find(List.of(Files.writeString(folder.resolve("log.csv"), text).toString()));
  }

  /** Each has eight bytes. */
  private static String lines(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(n -> (1_000_000 + n) + "\n")
        .collect(Collectors.joining());
  }
}
