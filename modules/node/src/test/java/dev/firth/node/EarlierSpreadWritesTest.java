package dev.firth.node;

import static dev.firth.node.SpreadWrites.FLUSHED;
import static dev.firth.node.SpreadWrites.KEYS;
import static dev.firth.node.SpreadWrites.LOGGED;
import static dev.firth.node.SpreadWrites.OPEN;
import static dev.firth.node.SpreadWrites.OPEN_KEYS;
import static dev.firth.node.SpreadWrites.OTHER_KEYS;
import static dev.firth.node.SpreadWrites.USED_TWICE;
import static dev.firth.node.SpreadWrites.rows;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis.Claim;
import dev.firth.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.Record;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Release 0.3.0 committed a write of several buckets in a round, and stored its ID in each of them
 * with a CRC32C of that bucket's rows. A node starts on the store of {@link SpreadWrites}.
 */
final class EarlierSpreadWritesTest {
  private static final List<String> ACKNOWLEDGED =
      Stream.of(FLUSHED, USED_TWICE, LOGGED).flatMap(List::stream).toList();

  /** One is in a bucket of its own, and the other in one that the doubling will make. */
  private static final List<Integer> NEW_KEYS = List.of(9, 26);

  private static final List<Integer> SUPERSET =
      Stream.concat(KEYS.stream(), NEW_KEYS.stream()).toList();

  private final ManualLoop loop;
  private final MemoryStore store;
  private final LoneNode node;

  /** The rows that the table must have, as {@link #describe} gives them. */
  private final List<String> expected = new ArrayList<>();

  EarlierSpreadWritesTest() throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores/0.3.0-rounds.jsonl"));
    loop = new ManualLoop(2, dump.lastModifiedMs() + 3_600_000);
    store = dump.restore(loop::wallMs);
    assertThat(term().path("closed").asBoolean()).isFalse();
    node = new LoneNode("upgraded", loop, store);
    FLUSHED.forEach(id -> expect(KEYS, id));
    USED_TWICE.forEach(id -> expect(KEYS, id));
    USED_TWICE.forEach(id -> expect(OTHER_KEYS, id));
    assertThat(describe(current())).containsExactlyInAnyOrderElementsOf(expected);
    LOGGED.forEach(id -> expect(KEYS, id));
  }

  @Test
  void theCommittedRoundEntersOneVersionAndTheOpenOneIsAborted() {
    checkTable();

    assertThat(term().path("closed").asBoolean()).isTrue();
    Table table = node.load("events");
    for (Snapshot version : table.snapshots()) {
      assertThat(
              LoneNode.rows(table, version.snapshotId()).stream()
                  .filter(row -> LOGGED.contains((String) row.getField("note")))
                  .count())
          .isIn(0L, (long) LOGGED.size() * KEYS.size());
    }
  }

  @Test
  void theWriteOfTheOpenRoundCanBeSentAgainAndLeavesNoGapInTheOffsets() {
    writeNew(OPEN, OPEN_KEYS);
    checkDuplicate(OPEN, OPEN_KEYS, Claim.NEW);

    checkTable();
    current().stream()
        .collect(groupingBy(row -> row.getField("_bucket")))
        .forEach(
            (_, bucket) ->
                assertThat(bucket)
                    .map(row -> (Long) row.getField("_offset"))
                    .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, bucket.size()).boxed().toList()));
  }

  @ParameterizedTest(name = "doubled: {0}")
  @ValueSource(booleans = {false, true})
  void noRowsAreTakenUnderAnOldIdInABucketOfItsFirstRows(boolean doubled) {
    doubleIf(doubled);
    for (String id : ACKNOWLEDGED) {
      for (List<Integer> keys : List.of(KEYS, SUPERSET, List.of(1), List.of(1, 9))) {
        assertThat(refusal(id, rows(keys, id), Claim.NEW)).as(id).isEqualTo(ErrorCode.CONFLICT);
        assertThat(refusal(id, rows(keys, "other"), Claim.NEW)).isEqualTo(ErrorCode.CONFLICT);
        refusal(id, rows(keys, id), Claim.REPEAT);
      }
    }
    USED_TWICE.forEach(id -> refusal(id, rows(OTHER_KEYS, id), Claim.NEW));
    checkTable();
  }

  @Test
  @ExpectedToFail(
      value = "Only the buckets of its first rows know the ID, and they are not asked",
      withExceptions = AssertionError.class)
  void otherKeysCannotUseAnOldId() {
    assertThat(refusal("w@7:1", rows(NEW_KEYS, "other"), Claim.NEW)).isEqualTo(ErrorCode.CONFLICT);
  }

  /** Other keys are taken unless the ID's home knows it: no other bucket of the first is asked. */
  @ParameterizedTest(name = "doubled: {0}")
  @ValueSource(booleans = {false, true})
  void aTrueRepeatStillAddsNothingAfterOtherKeysHaveUsedItsId(boolean doubled) {
    List<String> taken = new ArrayList<>();
    for (String id : ACKNOWLEDGED) {
      Answer answer = post(id, rows(NEW_KEYS, id), Claim.NEW);
      if (answer instanceof Answer.Refusal refusal) {
        assertThat(refusal.code()).as(id).isEqualTo(ErrorCode.CONFLICT);
      } else {
        taken.add(id);
        expect(NEW_KEYS, id);
      }
    }
    assertThat(taken).contains("w@7:1", "w@7:2", "w@7:3").doesNotContain("w@0:1", "w@0:3");
    doubleIf(doubled);

    ACKNOWLEDGED.forEach(id -> refusal(id, rows(KEYS, id), Claim.NEW));
    taken.forEach(id -> checkDuplicate(id, NEW_KEYS, Claim.NEW));
    checkTable();
  }

  private void doubleIf(boolean doubled) {
    if (doubled) {
      node.catalog(
          "POST namespaces/fleet/tables/events",
          """
          {'requirements': [], 'updates':
            [{'action': 'set-properties', 'updates': {'firth.buckets': '32'}}]}""");
      loop.advance(15_000);
      assertThat(writeNew("doubled", NEW_KEYS)).map(Answer.Ack::bucket).isEqualTo(NEW_KEYS);
    }
  }

  private List<Answer.Ack> writeNew(String id, List<Integer> keys) {
    List<Answer.Ack> acks = acks(id, keys, Claim.NEW);
    assertThat(acks).as(id).noneMatch(Answer.Ack::duplicate);
    expect(keys, id);
    return acks;
  }

  private void checkDuplicate(String id, List<Integer> keys, Claim claim) {
    assertThat(acks(id, keys, claim)).as(id).allMatch(Answer.Ack::duplicate);
  }

  private List<Answer.Ack> acks(String id, List<Integer> keys, Claim claim) {
    Answer answer = post(id, rows(keys, id), claim);
    assertThat(answer).as("%s with keys %s", id, keys).isInstanceOf(Answer.Ack.class);
    return ((Answer.Ack) answer).byBucket();
  }

  private ErrorCode refusal(String id, String rows, Claim claim) {
    Answer answer = post(id, rows, claim);
    assertThat(answer).as(id + rows).isInstanceOf(Answer.Refusal.class);
    return ((Answer.Refusal) answer).code();
  }

  /** A write that arrives during the takeover may be told to come again. */
  private Answer post(String id, String rows, Claim claim) {
    Answer answer = node.post("events", id, rows, claim);
    return answer instanceof Answer.Refusal refusal && refusal.code() == ErrorCode.UNAVAILABLE
        ? node.post("events", id, rows, claim)
        : answer;
  }

  private void expect(List<Integer> keys, String id) {
    keys.forEach(key -> expected.add(SpreadWrites.robot(key) + " " + id));
  }

  private void checkTable() {
    loop.advance(15_000);
    assertThat(describe(current())).containsExactlyInAnyOrderElementsOf(expected);
  }

  private List<Record> current() {
    Table table = node.load("events");
    return LoneNode.rows(table, table.currentSnapshot().snapshotId());
  }

  private static List<String> describe(List<Record> rows) {
    return rows.stream().map(row -> row.getField("robot") + " " + row.getField("note")).toList();
  }

  /** The record of the store's one term of rounds. */
  private JsonNode term() {
    var terms = store.list("rounds/", "").join();
    assertThat(terms).hasSize(1);
    return Json.read(
        store.get(terms.getFirst().key()).join().orElseThrow().bytes(), JsonNode.class);
  }
}
