package dev.firth.client.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SpoolTest {
  /** Two records fill a segment. */
  private static final int MAX_BYTES = 16 * 200;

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
            assertThat(spool.setAside(entry, new FirthException(ErrorCode.INVALID, "No fit")))
                .hasMessageContaining("Left in");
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
  @ExpectedToFail(value = "Only memory has what was sent", withExceptions = AssertionError.class)
  void aLaterRunReadsOnlyTheHeldEntriesOfAFile() throws IOException {
    holdSecond();

    assertThat(drain(open())).isEqualTo("12345");
  }

  @Test
  @ExpectedToFail(value = "Only a held file's end is cut", withExceptions = AssertionError.class)
  void theRoomBeforeAHeldEntryIsFreed() throws IOException {
    holdSecond();

    assertThat(Files.size(Folders.numberedFiles(folder).get(0))).isLessThan(200);
  }

  private void holdSecond() throws IOException {
    Files.createFile(folder.resolve("refused"));
    try (Spool spool = filled()) {
      spool.remove(spool.read());
      Entry second = spool.read();
      assertThat(spool.setAside(second, new FirthException(ErrorCode.INVALID, "No fit")))
          .hasMessageContaining("Left in");
      spool.remove(second);
    }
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
