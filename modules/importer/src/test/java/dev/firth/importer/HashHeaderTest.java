package dev.firth.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.importer.text.ReadOptions;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class HashHeaderTest {
  @Test
  @ExpectedToFail(
      value = "A line of # and several words is taken for a comment, and the next for the header",
      withExceptions = AssertionError.class)
  void aHeaderWithSpacesInItsNamesIsReadOrAskedAbout(@TempDir Path folder) throws IOException {
    byte[] text = "# robot name,range in km\nrover,unknown\nscout,1.5\n".getBytes(UTF_8);
    Sample sample = new Sample(folder, text, ReadOptions.NONE.forInferredColumns());

    try {
      assertThat(sample.inferred()).contains("range in km");
    } catch (FirthException refusal) {
      assertThat(refusal).hasMessageContaining("a comment, or the header");
    }
  }
}
