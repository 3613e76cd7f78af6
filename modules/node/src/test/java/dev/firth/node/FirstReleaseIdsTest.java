package dev.firth.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** Its rows now lie in several buckets, which have each inherited the ID. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRepeatFromBeforeADoublingIsSoughtInTheTable(int doublings) {
    int bucket = repeat(SampleStore.row(0)).bucket();
    String rows =
        IntStream.range(0, 60)
            .mapToObj(key -> SampleStore.row(0).replace("r0", "k" + key))
            .filter(row -> repeat(row).bucket() == bucket)
            .collect(joining(",", "[", "]"));
    // No kept store has a write of several keys, so this one stands in for the first try.
    node.write("events", "several", rows);
    Share same = repeat(rows);
    Share other = repeat(rows.replace("0.25", "0.26"));
    for (int n = 1; n <= doublings; n++) {
      set("'firth.buckets': '%d'".formatted(3 << n));
      loop.advance(15_000);
    }
    assertThat(repeat(rows).rowCount()).isLessThan(same.rowCount());

    assertThat(loop.await(node.submit(same.asSpread())))
        .isInstanceOfSatisfying(Answer.Ack.class, ack -> assertThat(ack.duplicate()).isTrue());
    assertThat(loop.await(node.submit(other.asSpread())))
        .isInstanceOfSatisfying(
            Answer.Refusal.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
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
    set("'firth.retention.column': 'ts', 'firth.retention.ms': '86400000'");
    loop.advance(5 * LoneNode.GRACE_MS);

    assertThat(node.write("events", SampleStore.id(0), SampleStore.row(0)).duplicate()).isTrue();
  }

  private Share repeat(String rows) {
    return node.share("events", SampleStore.id(0), Place.ALONE, rows);
  }

  private void set(String properties) {
    node.catalog(
        "POST namespaces/fleet/tables/events",
        "{'requirements': [], 'updates': [{'action': 'set-properties', 'updates': {%s}}]}"
            .formatted(properties));
  }
}
