package dev.firth.standin.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DiskTest {
  @TempDir Path folder;

  @Test
  void aTornLastWriteIsDroppedWhereverItWasCut() throws IOException {
    Path journal = folder.resolve("journal/0");
    try (Disk disk = new Disk(folder)) {
      put(disk, "kept", "one");
    }
    int before = (int) Files.size(journal);
    byte[] confirmedBefore = Files.readAllBytes(folder.resolve("confirmed"));
    try (Disk disk = new Disk(folder)) {
      put(disk, "torn", "two");
    }
    byte[] whole = Files.readAllBytes(journal);
    for (int cut = before; cut < whole.length; cut += 7) {
      Files.write(journal, Arrays.copyOf(whole, cut));
      Files.write(folder.resolve("confirmed"), confirmedBefore);
      try (Disk disk = new Disk(folder)) {
        put(disk, "next", "three");
      }
      try (Disk disk = new Disk(folder)) {
        assertThat(disk.view()).containsOnlyKeys("kept", "next");
        assertThat(read(disk.open("kept").orElseThrow())).isEqualTo("one");
      }
    }
  }

  @Test
  void damageIsNeverTakenForAbsence() throws IOException {
    Path body;
    try (Disk disk = new Disk(folder)) {
      put(disk, "first", "one");
      put(disk, "second", "two");
      body = disk.view().get("first").files().getFirst().path();
    }
    Path journal = folder.resolve("journal/0");
    byte[] sound = Files.readAllBytes(journal);
    for (int at : List.of(0, 6, 30)) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 1;
      Files.write(journal, damaged);
      assertThatThrownBy(() -> new Disk(folder)).hasMessageContaining("damaged");
    }
    Files.write(journal, sound);
    Files.delete(body);
    assertThatThrownBy(() -> new Disk(folder)).hasMessageContaining("missing");
  }

  @Test
  void aBodyIsSpreadOverReservedSlabsWhichComeBackAfterIt() throws IOException {
    String text = "0123456789abc".repeat(Slabs.BYTES / 4);
    List<Path> slabs;
    try (Disk disk = new Disk(folder)) {
      disk.reserve(2L * Slabs.BYTES).join();
      put(disk, "key", text);
      slabs = disk.view().get("key").files().stream().limit(2).map(BodyFile::path).toList();
      put(disk, "key", "small");
      put(disk, "next", text);
    }
    try (Disk disk = new Disk(folder)) {
      Entry next = disk.open("next").orElseThrow();
      assertThat(next.files()).map(BodyFile::path).hasSize(3).containsAll(slabs);
      assertThat(read(next).equals(text)).isTrue();
    }
  }

  @Test
  void aFileIsReusedOnlyWhenNobodyCanBeReadingIt() throws IOException {
    try (Disk disk = new Disk(folder)) {
      put(disk, "key", "one");
      Entry open = disk.open("key").orElseThrow();
      put(disk, "key", "two");
      put(disk, "key", "six");
      put(disk, "other", "ten");
      assertThat(read(open)).isEqualTo("one");
      open.release();
      put(disk, "reuser", "no");
      Entry reuser = disk.open("reuser").orElseThrow();
      assertThat(reuser.files().getFirst().lend()).isEqualTo(open.files().getFirst().path());
      assertThat(read(reuser)).isEqualTo("no");
      reuser.release();
      disk.commit(batch -> batch.remove("reuser")).join();
      put(disk, "last", "end");
      assertThat(disk.view().get("last").files().getFirst().path())
          .isNotEqualTo(reuser.files().getFirst().path());
    }
  }

  @Test
  void compactionUnderWritesKeepsExactlyWhatIsLive() throws IOException {
    Map<String, String> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    long sequence;
    try (Disk disk = new Disk(folder)) {
      for (int round = 0; round < 300; round++) {
        Entry entry = new Entry(List.of(), "round " + round, 0, Map.of());
        List<String> puts = random.ints(500, 0, 20_000).mapToObj(n -> "k" + n).toList();
        List<String> removals = random.ints(500, 0, 20_000).mapToObj(n -> "k" + n).toList();
        disk.commit(
                batch -> {
                  puts.forEach(name -> batch.put(name, entry));
                  removals.forEach(batch::remove);
                })
            .join();
        puts.forEach(name -> expected.put(name, entry.etag()));
        removals.forEach(expected::remove);
      }
      sequence = disk.sequence();
    }
    assertThat(folder.resolve("journal/0")).doesNotExist();
    try (Disk disk = new Disk(folder)) {
      Map<String, String> found = new HashMap<>();
      disk.view().forEach((name, entry) -> found.put(name, entry.etag()));
      assertThat(found).isEqualTo(expected);
      assertThat(disk.sequence()).isEqualTo(sequence);
    }
  }

  private static void put(Disk disk, String name, String text) {
    Upload upload = disk.upload(text.length());
    upload.write(UTF_8.encode(text));
    Entry entry = upload.finish(Integer.toString(text.hashCode()), Map.of()).join();
    disk.commit(batch -> batch.put(name, entry)).join();
    entry.release();
  }

  private static String read(Entry entry) throws IOException {
    StringBuilder text = new StringBuilder();
    for (BodyFile file : entry.files()) {
      text.append(Files.readString(file.path()), 0, (int) file.size());
    }
    return text.toString();
  }
}
