package dev.firth.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShareTest {
  @Test
  void aShareIsWholeFromTheLeastNUnderWhichNoOtherJoinsIt() {
    for (int set = 1; set < 1 << 12; set++) {
      int chosen = set;
      List<Integer> parts =
          IntStream.range(0, 12).filter(b -> (chosen >> b & 1) != 0).boxed().toList();
      for (int bucket : parts) {
        int least =
            Stream.of(3, 6, 12)
                .filter(n -> parts.stream().filter(b -> b % n == bucket % n).count() == 1)
                .findFirst()
                .orElseThrow();
        assertThat(Share.wholeFrom(bucket, 12, parts, b -> b)).isEqualTo(least);
      }
    }
  }
}
