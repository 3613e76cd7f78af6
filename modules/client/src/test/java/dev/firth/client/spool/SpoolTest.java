package dev.firth.client.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SpoolTest {
  /** Two records fill a segment. */
  private static final int MAX_BYTES = 16 * 200;

  private static final int ONE_SEGMENT = 1 << 20;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "0, deleted, !2345", "1, deleted, 01!45", "2, deleted, 0123!",
    "0, emptied, !2345", "1, emptied, 01!45", "2, emptied, 0123!",
    "0, older, 0!2345", "1, older, 012!45", "2, older, 01234!"
  })
  void aLostFileIsReportedOnceInItsPlace(int place, String harm, String expected)
      throws IOException {
    for (boolean whileOpen : List.of(false, true)) {
      Spool spool = filled();
      if (!whileOpen) {
        spool.close();
      }
      Path file = Folders.numberedFiles(folder).get(place);
      byte[] whole = Files.readAllBytes(file);
      Files.delete(file);
      if (!harm.equals("deleted")) {
        Files.write(file, Arrays.copyOf(whole, harm.equals("older") ? whole.length / 2 : 0));
      }

      assertThat(drain(whileOpen ? spool : open())).isEqualTo(expected);
      assertThat(drain(open())).isEmpty();
      Files.write(file, whole);
      assertThat(drain(open())).isEqualTo("012345".substring(2 * place, 2 * place + 2));
    }
  }

  @Test
  void aLostIndexIsMadeAgain() throws IOException {
    filled().close();
    Files.delete(folder.resolve("index"));
    open().close();
    Files.delete(Folders.numberedFiles(folder).get(2));

    assertThat(drain(open())).isEqualTo("0123!");
  }

  @Test
  void aTornIndexRaisesNoAlarm() throws IOException {
    Path index = folder.resolve("index");
    for (int kept = 0; kept < 3 * Index.SLOT_BYTES; kept += 7) {
      filled().close();
      byte[] torn = Files.readAllBytes(index);
      Arrays.fill(torn, kept, torn.length, (byte) kept);
      Files.write(index, torn);

      assertThat(drain(open())).isEqualTo("012345");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 12345", "true, 012345"})
  void aFileIsReadAgainOnlyIfDamageThatWasPassedIsMended(boolean isPutBack, String expected)
      throws IOException {
    filled().close();
    Path file = Folders.numberedFiles(folder).get(0);
    byte[] whole = Files.readAllBytes(file);
    byte[] damaged = whole.clone();
    damaged[50]++;
    Files.write(file, damaged);
    try (Spool spool = open()) {
      spool.remove(spool.read());
    }
    open().close();
    Files.write(file, isPutBack ? whole : damaged);

    assertThat(drain(open())).isEqualTo(expected);
  }

  @Test
  void aCursorThatCannotBeSavedStaysBehindAndFailsNothing() throws IOException {
    Path path = Files.createFile(folder.resolve("unwritable"));
    try (Spool spool = filled();
        RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      Cursor cursor = new Cursor(file, folder.resolve("damaged"));
      Entry entry = spool.read();

      cursor.movePast(entry);

      assertThat(cursor.load(entry.segment)).isZero();
    }
  }

  @Test
  void onlyTheHeldEntriesOfAFileAreQueuedAgain() throws IOException {
    // With a file in the folder's place, nothing can be set aside.
    Files.createFile(folder.resolve("refused"));
    try (Spool spool = filled()) {
      String queued = "012345";
      for (String refused : List.of("1235", "3", "", "")) {
        StringBuilder found = new StringBuilder();
        for (Entry entry = spool.read(); entry != null; entry = spool.read()) {
          found.append(entry.data()[0]);
          if (refused.contains(String.valueOf(entry.data()[0]))) {
            assertThat(spool.setAside(entry, misfit())).hasMessageContaining("Left in");
          }
          spool.remove(entry);
        }
        assertThat(found.toString()).isEqualTo(queued);
        assertThat(spool.pendingBytes()).isZero();
        spool.appendRefused();
        queued = refused;
      }
    }
  }

  @Test
  void aLaterRunReadsOnlyTheHeldEntriesOfAFile() throws IOException {
    holdSecond();

    assertThat(drain(open())).isEqualTo("12345");
  }

  @Test
  void theRoomBeforeAHeldEntryIsFreed() throws IOException {
    holdSecond();

    assertThat(Files.size(Folders.numberedFiles(folder).get(0))).isLessThan(200);
  }

  /** Each run ends at a random entry or at the end, and some of what it reads is refused. */
  @Test
  void runsOnAFullDiskKeepExactlyWhatIsUnsent() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      Path own = Files.createDirectory(folder.resolve("seed" + seed));
      Files.createFile(own.resolve("refused"));
      List<byte[]> unsent = new ArrayList<>();
      try (Spool spool = Spool.open(own, ONE_SEGMENT)) {
        for (byte number = 0; number < 12; number++) {
          unsent.add(Arrays.copyOf(new byte[] {number}, 1 + random.nextInt(60)));
          spool.append(unsent.get(number));
        }
      }
      while (!unsent.isEmpty()) {
        int count = Math.min(unsent.size(), 1 + random.nextInt(2 * unsent.size()));
        try (Spool spool = Spool.open(own, ONE_SEGMENT)) {
          for (byte[] expected : List.copyOf(unsent.subList(0, count))) {
            Entry entry = spool.read();
            assertThat(entry.data()).as("seed %d", seed).isEqualTo(expected);
            if (random.nextBoolean()) {
              assertThat(spool.setAside(entry, misfit())).hasMessageContaining("Left in");
            } else {
              unsent.remove(expected);
            }
            spool.remove(entry);
          }
        }
      }
      assertThat(Folders.numberedFiles(own)).isEmpty();
    }
  }

  @Test
  void anEntryThatHasMovedDoesNotReplaceOneThatWasSetAsideFromItsPlace() throws IOException {
    Path refused = folder.resolve("refused");
    try (Spool spool = filled()) {
      setNextAside(spool);
      // With a folder in this place, no file can be saved.
      Files.createDirectories(refused.resolve("unfinished/full"));
      setNextAside(spool);
    }
    Files.delete(refused.resolve("unfinished/full"));
    Files.delete(refused.resolve("unfinished"));

    try (Spool spool = open()) {
      setNextAside(spool);
      assertThat(spool.refusals().writes().size()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"232, false, false", "116, false, true", "0, false, true", "232, true, true"})
  void anEarlierRunsFailuresAreDroppedOnlyIfACopyHasMendedThemAll(
      int bytesPutBack, boolean alsoRefused, boolean isReported) throws IOException {
    filled().close();
    Path file = Folders.numberedFiles(folder).get(0);
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, new byte[whole.length]);
    try (Spool spool = open()) {
      setNextAside(spool);
      if (alsoRefused) {
        setNextAside(spool);
      }
    }
    Files.write(file, Arrays.copyOf(whole, bytesPutBack));

    try (Spool spool = open()) {
      assertThat(spool.inheritedFailure() != null).isEqualTo(isReported);
    }
  }

  private static void setNextAside(Spool spool) throws IOException {
    Entry entry = spool.read();
    assertThat(spool.setAside(entry, misfit())).hasMessageContaining("No fit");
    spool.remove(entry);
  }

  private void holdSecond() throws IOException {
    Files.createFile(folder.resolve("refused"));
    try (Spool spool = filled()) {
      spool.remove(spool.read());
      Entry second = spool.read();
      assertThat(spool.setAside(second, misfit())).hasMessageContaining("Left in");
      spool.remove(second);
    }
  }

  private static FirthException misfit() {
    return new FirthException(ErrorCode.INVALID, "No fit");
  }

  private Spool open() throws IOException {
    return Spool.open(folder, MAX_BYTES);
  }

  private Spool filled() throws IOException {
    Spool spool = open();
    for (byte number = 0; number < 6; number++) {
      spool.append(Arrays.copyOf(new byte[] {number}, 100));
    }
    return spool;
  }

  /** Removes all records, and closes the spool. Gives their numbers, and "!" for each loss. */
  private static String drain(Spool spool) throws IOException {
    try (spool) {
      StringBuilder found = new StringBuilder();
      for (Entry entry = spool.read(); entry != null; entry = spool.read()) {
        found.append(entry.state() == Entry.State.DAMAGED ? "!" : String.valueOf(entry.data()[0]));
        spool.remove(entry);
      }
      return found.toString();
    }
  }
}
