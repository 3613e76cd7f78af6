package dev.firth.bench.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FillerTest {
  @ParameterizedTest
  @CsvSource({
    "0, false, 8000",
    "0.3, false, 8000",
    "0.5, false, 8000",
    "0.9, false, 8000",
    "0.4, true, 100",
    "0.67, true, 100",
    "0.9, true, 2000"
  })
  void zstdRemovesAboutTheShareThatWasAskedFor(double compressibility, boolean text, int length) {
    Filler filler = new Filler(1, compressibility, text);
    byte[] value = new byte[length + Filler.SLACK];
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    for (int n = 0; page.size() < 1 << 20; n++) {
      filler.fill(Hashes.of(2, n), value, length);
      page.write(value, 0, length);
    }
    double removed = 1 - (double) Zstd.compress(page.toByteArray(), 3).length / page.size();
    assertThat(removed).isCloseTo(compressibility, within(0.03));
  }
}
