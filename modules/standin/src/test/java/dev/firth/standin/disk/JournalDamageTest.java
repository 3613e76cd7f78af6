package dev.firth.standin.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever happens to a file of the journal, the disk refuses to open, and destroys nothing. */
@Timeout(120)
class JournalDamageTest {
  @TempDir Path folder;

  enum Journey {
    YOUNG,
    JUST_COMPACTED,
    WRITTEN_SINCE_COMPACTING,
    COMPACTED_INTO_SEVERAL_FRAMES
  }

  @ParameterizedTest
  @EnumSource
  void damageIsRefusedAndCanBeUndone(Journey journey) throws IOException {
    Set<String> names = fill(journey);
    for (Path file : journalFiles()) {
      byte[] sound = Files.readAllBytes(file);
      for (byte[] damaged : damagedForms(sound)) {
        Files.write(file, damaged);
        expectRefusal();
        assertThat(file).hasBinaryContent(damaged);
      }
      Files.delete(file);
      expectRefusal();
      Files.write(file, sound);
    }
    try (Disk disk = new Disk(folder)) {
      assertThat(disk.view().keySet()).isEqualTo(names);
      assertThat(disk.view().get("first").files().getFirst().path()).hasContent("first");
    }
  }

  @Test
  void theFilesOfAFolderWithNoRecordOfItsJournalsEndOutlastACut() throws IOException {
    Set<String> names = fill(Journey.YOUNG);
    Path journal = journalFiles().getFirst();
    byte[] sound = cutAndForgetEnd(journal);
    Files.write(journal, withoutLastFrame(sound));
    for (int start = 0; start < 2; start++) {
      try (Disk disk = new Disk(folder)) {
        disk.accept(_ -> {});
      }
    }
    Files.write(journal, sound);
    try (Disk disk = new Disk(folder)) {
      assertThat(disk.view().keySet()).isEqualTo(names);
      assertThat(disk.view().get("second").files().getFirst().path()).hasContent("second");
    }
  }

  @Test
  void aCutIsRefusedThoughNothingRecordsTheJournalsEnd() throws IOException {
    fill(Journey.YOUNG);
    cutAndForgetEnd(journalFiles().getFirst());
    expectRefusal();
  }

  @Test
  @ExpectedToFail(
      value = "A cut between two frames leaves just what a crash before the append would",
      withExceptions = AssertionError.class)
  void aCutBetweenTwoFramesIsRefusedThoughNothingRecordsTheJournalsEnd() throws IOException {
    fill(Journey.YOUNG);
    Path journal = journalFiles().getFirst();
    Files.write(journal, withoutLastFrame(cutAndForgetEnd(journal)));
    expectRefusal();
  }

  private static byte[] withoutLastFrame(byte[] sound) {
    int last = 0;
    for (int at = 0; at < sound.length; at += 12 + ByteBuffer.wrap(sound).getInt(at + 4)) {
      last = at;
    }
    return Arrays.copyOf(sound, last);
  }

  private byte[] cutAndForgetEnd(Path journal) throws IOException {
    byte[] sound = Files.readAllBytes(journal);
    Files.write(journal, Arrays.copyOf(sound, sound.length - 5));
    Files.delete(folder.resolve("confirmed"));
    return sound;
  }

  private void expectRefusal() {
    assertThatThrownBy(() -> new Disk(folder).close()).hasMessageMatching(".*(damaged|missing).*");
  }

  /** Each frame with a flipped bit, and the file cut before it and within it. */
  private static List<byte[]> damagedForms(byte[] sound) {
    List<byte[]> forms = new ArrayList<>();
    for (int at = 0; at < sound.length; at += 12 + ByteBuffer.wrap(sound).getInt(at + 4)) {
      byte[] flipped = sound.clone();
      flipped[at + 15] ^= 1;
      forms.addAll(List.of(flipped, Arrays.copyOf(sound, at), Arrays.copyOf(sound, at + 15)));
    }
    return forms;
  }

  private Set<String> fill(Journey journey) throws IOException {
    try (Disk disk = new Disk(folder)) {
      put(disk, "first");
      put(disk, "second");
      int keys = journey == Journey.COMPACTED_INTO_SEVERAL_FRAMES ? 25_000 : 10;
      Entry empty = new Entry(List.of(), "", 0, Map.of());
      if (journey != Journey.YOUNG) {
        disk.commit(
                batch -> IntStream.range(0, 110_000).forEach(n -> batch.put("k" + n % keys, empty)))
            .join();
      }
      if (journey == Journey.WRITTEN_SINCE_COMPACTING) {
        put(disk, "third");
        put(disk, "fourth");
      }
      return Set.copyOf(disk.view().keySet());
    }
  }

  private List<Path> journalFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("journal"))) {
      return files.toList();
    }
  }

  private static void put(Disk disk, String name) {
    Upload upload = disk.upload(name.length());
    upload.write(UTF_8.encode(name));
    Entry entry = upload.finish(name, Map.of()).join();
    disk.commit(batch -> batch.put(name, entry)).join();
    entry.release();
  }
}
