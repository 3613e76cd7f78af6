package dev.firth.standin.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A witness whose note of another process's progress is corrupt. */
class WitnessTest {
  @TempDir Path folder;

  @BeforeEach
  void corruptTheNote() throws IOException {
    judge(1, false);
    judge(7, true);
    Files.writeString(folder.resolve("witnessed-1"), "rot");
  }

  @Test
  void itVouchesForNoDiskThatStartsAndSaysWhy() throws IOException {
    assertThat(judge(7, false).objection()).contains("witnessed-1 is damaged");
  }

  @Test
  void itLearnsAnewFromAProcessThatHasNotStopped() throws IOException {
    assertThat(judge(8, true).objection()).isNull();

    assertThat(judge(7, false).objection()).contains("stale");
    assertThat(judge(8, false).objection()).isNull();
  }

  private Witness.Verdict judge(long sequence, boolean serving) throws IOException {
    return new Witness(folder, "3").judge(new Witness.Claim(1, "disk", sequence, "3", serving));
  }
}
