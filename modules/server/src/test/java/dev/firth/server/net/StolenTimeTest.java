package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
  @Test
  void givesTheShareOfTheTicksSinceTheLastCall(@TempDir Path folder) throws IOException {
    Path stat = folder.resolve("stat");
    StolenTime stolen = new StolenTime(stat);
    assertThat(stolen.shareSinceLastCall()).isZero();
    Files.writeString(stat, "cpu  100 0 100 700 0 0 0 100 55 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
    assertThat(stolen.shareSinceLastCall()).isEqualTo(0.1);
    Files.writeString(stat, "cpu  120 0 120 720 0 0 0 140 99 0\ncpu0 2 2 2 2 2 2 2 2 0 0\n");
    assertThat(stolen.shareSinceLastCall()).isEqualTo(0.4);
    assertThat(stolen.shareSinceLastCall()).isZero();
  }
}
