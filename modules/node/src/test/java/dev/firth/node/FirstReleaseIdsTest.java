package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FirstReleaseIdsTest {
  private final ManualLoop loop;
  private final LoneNode node;

  FirstReleaseIdsTest() throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores/0.1.0.jsonl"));
    loop = new ManualLoop(2, dump.lastModifiedMs() + 3_600_000);
    node = new LoneNode("upgraded", loop, dump.restore(loop::wallMs));
    loop.advance(15_000);
  }

  @Test
  @ExpectedToFail(
      value = "Release 0.1.0 stored nothing that says which rows came under which ID",
      withExceptions = AssertionError.class)
  void rowsThatEqualThoseOfAnotherWriteAreNoDuplicate() {
    // Writes 0 and 5 have the same key, and so the same bucket.
    Share other = node.share("events", SampleStore.id(0), Place.ALONE, SampleStore.row(5));

    assertThat(loop.await(node.submit(other))).isInstanceOf(Answer.Refusal.class);
  }

  @Test
  @ExpectedToFail(
      value = "Without a checksum, only the rows in the table can show that it is a true repeat",
      withExceptions = AssertionError.class)
  void aTrueRepeatIsADuplicateThoughRetentionHasDeletedItsRows() {
    node.catalog(
        "POST namespaces/fleet/tables/events",
        """
        {'requirements': [], 'updates': [{'action': 'set-properties', 'updates':
          {'firth.retention.column': 'ts', 'firth.retention.ms': '86400000'}}]}""");
    loop.advance(5 * LoneNode.GRACE_MS);

    assertThat(node.write("events", SampleStore.id(0), SampleStore.row(0)).duplicate()).isTrue();
  }
}
