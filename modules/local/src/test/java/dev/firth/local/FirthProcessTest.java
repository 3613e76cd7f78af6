package dev.firth.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirthProcessTest {
  @Test
  void aFolderThatHasBeenRemovedIsNotMadeAgain(@TempDir Path parent) {
    Path log = parent.resolve("removed/child.log");

    assertThatIOException()
        .isThrownBy(() -> FirthProcess.start(List.of("--version"), List.of(), Map.of(), log));
    assertThat(parent).isEmptyDirectory();
  }
}
