package dev.firth.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  private static final int RUN = 4;
  private static final int FIRST_EPHEMERAL = 32_768;

  /** Without the locks, about eight pairs of these runs would overlap. */
  @Test
  void givesNoPortTwiceThoughNothingListensOnIt() throws IOException {
    List<Integer> given = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      int first = Ports.reserve(RUN);
      IntStream.range(first, first + RUN).forEach(given::add);
    }
    assertThat(given).doesNotHaveDuplicates().allMatch(port -> port < FIRST_EPHEMERAL);
  }
}
