package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.store.MemoryStore;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new file stops a job if it starts with the rows of another, and only then. */
class RepeatsTest {
  private final Inputs inputs = new Inputs(new ObjectStores(_ -> new MemoryStore(() -> 0)));
  private final Readers readers = new Readers(inputs, ReadOptions.NONE, _ -> {});
  private final Set<String> table = new HashSet<>();
  private final Repeats repeats = new Repeats("t", readers, _ -> table, "--allow-copies");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 63, 64, 65, 1000, 4097, 16_383, 16_384, 40_000})
  void aLogIsFoundInEveryLaterForm(int rows) throws IOException {
    for (String json : List.of("", "{\"n\":%d}\n", "{\n  \"n\": %d\n}\n")) {
      Fingerprint log = print(log(json, rows));
      for (String later : List.of(log(json, rows), log(json, rows + 1), log(json, 3 * rows))) {
        for (Fingerprint again : List.of(print(later), print(gzip(later)))) {
          table.clear();
          assertThat(stops(again)).isFalse();
          assertThat(stops(again, log)).isTrue();
          assertThat(stops(log, again)).isTrue();
          load(log);
          assertThat(stops(again)).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 15, 16, 64, 1024, 4096})
  void oneOtherRowMakesAnotherFile(int rows) throws IOException {
    String header = "# Trips\nn," + "column,".repeat(3000).replaceAll(",", "_") + "\n";
    String alike = header + log("%d,x\n", rows - 1);
    load(print(alike + "7,y\n"));
    load(print(header));

    assertThat(stops(print(alike + "8,y\n"), print(alike + "9,y\n7,y\n"), print(header))).isFalse();
  }

  /** At 8,200 rows, one form of the text is short and another long. */
  @ParameterizedTest
  @ValueSource(ints = {300, 8200, 16_000, 16_380, 40_000})
  void anExportIsFoundUnderAnotherTitleAndInAnotherForm(int rows) throws IOException {
    String first = "# Monday\n" + log("", rows);
    String next = "# Exported on Tuesday, by the night shift\n" + log("", rows + 10);
    for (byte[] loaded : forms(first)) {
      for (byte[] again : forms(next)) {
        table.clear();
        assertThat(stops(print(loaded), print(again))).isTrue();
        load(print(loaded));
        assertThat(stops(print(again))).isTrue();
      }
    }
  }

  private static List<byte[]> forms(String text) throws IOException {
    String wide = text.replaceAll("(?m)^(\\d+)$", "$1,3.5").replace("\nn\n", "\nn,km\n");
    return List.of(gzip(wide), wide.replace("\n", "\r\n").getBytes(UTF_8), wide.getBytes(UTF_16));
  }

  @Test
  void onlyFoldersThatGiveValuesTellCopiesApart() throws IOException {
    for (ReadOptions options :
        List.of(
            ReadOptions.NONE,
            ReadOptions.NONE.with("ignore_folder_columns", true),
            ReadOptions.NONE.with("skip_columns", List.of("run")))) {
      table.clear();
      load(print("run=1", log("", 3), options));
      assertThat(stops(print("run=2", log("", 3), options)))
          .isEqualTo(!options.equals(ReadOptions.NONE));

      // Earlier releases went by all folders, whatever the options.
      table.clear();
      load(print("run=1", log("", 3), ReadOptions.NONE));
      assertThat(stops(print("run=1", log("", 4), options))).isTrue();
    }
  }

  @Test
  @ExpectedToFail(value = "The old alias has the old folder", withExceptions = AssertionError.class)
  void aCopyOfWhatAnEarlierReleaseLoadedUnderAnIgnoredFolderIsFound() throws IOException {
    load(print("run=1", log("", 3), ReadOptions.NONE));
    ReadOptions ignoring = ReadOptions.NONE.with("ignore_folder_columns", true);
    assertThat(stops(print("run=2", log("", 3), ignoring))).isTrue();
  }

  @Test
  void aFileWithoutRowsLeavesNothing() throws IOException {
    assertThat(print("n,v\n").knownBy(List.of()).sharedAliases()).isEmpty();
  }

  private Fingerprint print(String under, String text, ReadOptions options) throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(folder.resolve(under)), "log", "");
    List<InputFile> found = inputs.find(List.of(Files.writeString(path, text).toString()));
    return Fingerprint.of(found, readers.with(options)).getFirst();
  }

  @Test
  void aLogThatWasLoadedInTheMiddleOfALineIsFound() throws IOException {
    load(print("n\n1\n2\n3"));

    assertThat(stops(print("n\r\n1\r\n2\r\n34\r\n"))).isTrue();
  }

  @Test
  void aLogIsFoundAtWhateverByteItEnded() throws IOException {
    String log =
        "n, note\r\n1, a\r\n22, \"b, \"\"c\"\"\"\r\n3, caf\u00e9s\r\n4, \r\n5, e\r\n6, f\r\n";
    for (String text : List.of(log.replace(", ", ","), log.replace(", ", ";"))) {
      byte[] whole = text.getBytes(UTF_8);
      for (int length = text.indexOf("1") + 2; length <= whole.length; length++) {
        table.clear();
        load(print(Arrays.copyOf(whole, length)));

        assertThat(stops(print(whole))).as("after %d bytes", length).isTrue();
      }
    }
  }

  @Test
  void aLastLineWithoutItsEndTellsNewFilesApart() throws IOException {
    String alike = "n,v\n0,boot\n";
    assertThat(stops(print(alike + "1,b"), print(alike + "1,c"), print(alike + "1,d\n"))).isFalse();
    assertThat(stops(print("n\n1"), print("n\n12"))).isFalse();
    assertThat(stops(print(alike + "1,b"), print(alike + "1,bc\n"))).isTrue();
  }

  @Test
  void rowsMayBeLongerThanTheStart() throws IOException {
    String image = "{\"image\":\"%s\"}\n";
    String first = image.formatted("a".repeat(200_000));
    String second = image.formatted("b".repeat(200_000));
    String camera = "{\"camera\":1}\n";
    load(print(first));
    load(print(camera + first));

    assertThat(stops(print(first + second))).isTrue();
    assertThat(stops(print(gzip(camera + first + second)))).isTrue();
    assertThat(stops(print(second), print(camera + second))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 15, 16, 70, 4097})
  void anOlderShorterCopyIsFound(int rows) throws IOException {
    load(print(gzip(log("", 40_000))));

    assertThat(stops(print(log("", rows)))).isTrue();
    assertThat(stops(print(log("", rows).strip()))).isTrue();
    assertThat(stops(print(log("", rows) + "7\n"))).isEqualTo(rows >= 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 40_000})
  void soIsOneOfALogThatHasLeftTheFolder(int loaded) throws IOException {
    load(print(log("", loaded)));

    for (int rows = 1; rows < Math.min(loaded, 16_000); rows += 1 + rows / 72 * rows) {
      String copy = log("", rows);
      assertThat(stops(print(copy))).as("%d rows", rows).isTrue();
      assertThat(stops(print(gzip(copy.strip())))).as("%d rows, unended", rows).isTrue();
      assertThat(stops(print(copy + "100"))).as("%d rows, torn", rows).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 100", "7, 1", "15, 1", "20, 12", "100, 28", "1000, 24"})
  void logsThatShareTheirStartUpWithOneThatHasLeftAreLoaded(int shared, int own)
      throws IOException {
    for (int robot = 1; robot <= 3; robot++) {
      String text = log("", shared) + log("-" + robot + "%d\n", own);
      Fingerprint log = print((shared == 0 || own == 100) && robot == 2 ? text.strip() : text);
      assertThat(stops(log)).isFalse();
      load(log);
    }
  }

  @Test
  void aCopyThatEndsSoonAfterALongSharedStartUpIsFound() throws IOException {
    load(print(log("", 100)));
    load(print(log("", 20) + "7\n"));

    assertThat(stops(print(log("", 25)))).isTrue();
  }

  @Test
  void aCopyThatIsTornInItsSecondRowIsFound() throws IOException {
    load(print(log("", 100)));

    assertThat(stops(print(log("", 1) + "100"))).isTrue();
  }

  @Test
  @ExpectedToFail(value = "Only their starts are compared", withExceptions = AssertionError.class)
  void longTextsThatDifferLateAreNoCopies() throws IOException {
    assertThat(stops(print(log("", 40_000) + "1\n"), print(log("", 40_000) + "2\n"))).isFalse();
  }

  @Test
  void racersTakeTheSameTurnHoweverOftenTheirFirstRowHasCome() throws IOException {
    List<Fingerprint> small = List.of(print(log("", 2)));
    List<Fingerprint> grown = List.of(print(log("", 40_000)));
    for (int night = 0; night < 1100; night++) {
      assertThat(repeats.nextTurns(small)).hasSize(1).isEqualTo(repeats.nextTurns(grown));
      assertThat(table.addAll(repeats.nextTurns(small).values())).isTrue();
    }
  }

  @Test
  void everyByteOfAFileCounts() throws IOException {
    byte[] parquet =
        new Sample(folder, log("x%d\n", 400_000).getBytes(UTF_8), ReadOptions.NONE)
            .rows("x1000000 string");
    Fingerprint loaded = print(parquet);
    load(loaded);
    assertThat(stops(print(parquet))).isTrue();
    assertThat(print(parquet).moved(false)).isEqualTo(loaded.moved(false));

    parquet[parquet.length * 2 / 3] ^= 1;

    assertThat(print(parquet).remembered().getFirst()).isEqualTo(loaded.remembered().getFirst());
    assertThat(stops(print(parquet))).isFalse();
    assertThat(print(parquet).moved(false)).isNotEqualTo(loaded.moved(false));
  }

  /** The aliases are those that release 0.5.0 gave a log of so many rows. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      3, Xv4sk1qsO8A4X0b- abmKpk5vNCYesSwi KhP2O5QPM19smCJa
      100, hulKBhIQPqdKG8sC hKYo5fpgMRQltt8L PlYbXkHvMNQgQHP_
      3000, 1Pax4r8QMU2dwhmC a4OvCzEIMQeqSAqU o6gBhyuLOCOsOp9i SgDTmzDmMfxEMdKC
      40000, XG_0aQ4aNFeR7_N6 aGl5zVTCPcXR8Kvm M4MIbaBcNmf3I6kZ wld4WJMTPmd5i_D0
      """)
  void logsOfTheLastReleaseAreFound(int rows, String aliases) throws IOException {
    table.addAll(List.of(aliases.split(" ")));

    assertThat(stopsForOld(print(log("", rows)), true)).isTrue();
    assertThat(stopsForOld(print(log("", 2 * rows)), true)).isFalse();
    assertThat(stopsForOld(print(log("", 2 * rows)), false)).isTrue();
    assertThat(stopsForOld(print(gzip(log("", rows))), false)).isTrue();
    assertThat(stopsForOld(print(log("", rows).replace("1000001", "7000001")), false)).isFalse();
  }

  @Test
  void aGzipLogOfTheLastReleaseIsFoundAfterItHasGrown() throws IOException {
    byte[] loaded = gzip(log("", 100_000));
    loadAsTheLastReleaseDid(loaded);
    ByteArrayOutputStream grown = new ByteArrayOutputStream();
    grown.writeBytes(loaded);
    grown.writeBytes(gzip("7\n"));
    assertThat(stopsForOld(print(grown.toByteArray()), false)).isTrue();
    assertThat(stopsForOld(print(gzip(log("-%d\n", 100_000))), false)).isFalse();
  }

  @Test
  @ExpectedToFail(value = "Only its packed bytes are known", withExceptions = AssertionError.class)
  void aGzipLogOfTheLastReleaseIsFoundUnpackedUnderAnotherName() throws IOException {
    assertStopsAfterAGzipLog(log("", 100_000).getBytes(UTF_8));
  }

  @Test
  @ExpectedToFail(value = "Only its packed bytes are known", withExceptions = AssertionError.class)
  void aGzipLogOfTheLastReleaseIsFoundPackedAnew() throws IOException {
    ByteArrayOutputStream inTwoMembers = new ByteArrayOutputStream();
    inTwoMembers.writeBytes(gzip("n\n"));
    inTwoMembers.writeBytes(gzip(log("%d\n", 100_000)));
    assertStopsAfterAGzipLog(inTwoMembers.toByteArray());
  }

  private void assertStopsAfterAGzipLog(byte[] itsCopy) throws IOException {
    loadAsTheLastReleaseDid(gzip(log("", 100_000)));
    Fingerprint copy = print(itsCopy);

    assertThat(stopsForOld(copy, false) || stops(copy)).as("the copy stops the job").isTrue();
  }

  /** The alias is what it gave a file of these stored bytes, between 64 kB and 1 MB of them. */
  private void loadAsTheLastReleaseDid(byte[] stored) {
    String sample =
        Alias.digest(Arrays.copyOf(stored, 4096))
            + Alias.digest(Arrays.copyOfRange(stored, 61_440, 65_536));
    table.add(Alias.of(sample + " ends in 65536 1048576"));
  }

  /** The aliases are those that it gave the text "n,v\n0,boot\n1,a". */
  @Test
  void aLastLineOfTheLastReleaseCountsThoughItHasNoEnd() throws IOException {
    table.addAll(
        List.of(
            "bqEoSGQVOJzwc3sN aS8klZkOOE13baIc n4Txk8OgMxxDjljb jttvcRYfOCqT0hss eBZ1rT4tOL8QMv5u"
                .split(" ")));

    assertThat(stopsForOld(print("n,v\n0,boot\n1,ab\n2,c\n"), false)).isTrue();
    assertThat(stopsForOld(print("n,v\n0,boot\n1,b"), false)).isFalse();
  }

  private void load(Fingerprint file) {
    table.addAll(file.knownBy(List.of()).sharedAliases());
  }

  private boolean stops(Fingerprint... files) throws IOException {
    try {
      repeats.requireNone(List.of(files));
      return false;
    } catch (FirthException refusal) {
      assertThat(refusal).hasMessageContaining("--allow-copies");
      return true;
    }
  }

  private boolean stopsForOld(Fingerprint file, boolean allowCopies) throws IOException {
    try {
      repeats.requireNoneOfOldRelease(List.of(file), allowCopies);
      return false;
    } catch (FirthException refusal) {
      assertThat(refusal).hasMessageContaining(file.file().uri());
      return true;
    }
  }

  private Fingerprint print(String text) throws IOException {
    return print(text.getBytes(UTF_8));
  }

  /** All files have one time. */
  private Fingerprint print(byte[] bytes) throws IOException {
    Path path = Files.write(Files.createTempFile(folder, "log", ""), bytes);
    Files.setLastModifiedTime(path, FileTime.fromMillis(1000));
    List<InputFile> found = inputs.find(List.of(path.toString()));
    return Fingerprint.of(found, readers).getFirst();
  }

  /** Without a format for its rows, it is CSV. */
  private static String log(String format, int rows) {
    return format.isEmpty()
        ? "n\n" + log("%d\n", rows)
        : IntStream.range(1_000_000, 1_000_000 + rows)
            .mapToObj(format::formatted)
            .collect(Collectors.joining());
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
