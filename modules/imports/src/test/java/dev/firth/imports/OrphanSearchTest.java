package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static dev.firth.imports.TestNode.GRACE_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.store.Listed;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestLayout;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An engine's search for orphans, given a list of files, picks all that are old and in no version.
 * It deletes them later, without another look at the table.
 */
class OrphanSearchTest {
  private static final long HOUR_MS = 3_600_000;

  /** The lowest limit that Spark's procedure takes. */
  private static final long AGE_LIMIT_MS = 24 * HOUR_MS;

  private static final String BY_DAY =
      ", 'partition-spec': {'spec-id': 0, 'fields': [{'source-id': 1, 'field-id': 1000, 'name': 'day', 'transform': 'identity'}]}";

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void reportTheFirstOfTwoParts() {
    jobs.create(BY_DAY);
    node.ask("PUT long", json("{'table': 'fleet.history', 'parts': 2}"));
    jobs.work("long", 0, "mon", "tue");
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 25, 100})
  void aCommitDuringTheSearchLosesNoFile(int hours) {
    finishAfter(hours);
    List<String> orphans = orphans();

    node.ask("POST long/commit");
    jobs.store.delete(orphans).join();

    assertWholeAndThenTidy();
  }

  @Test
  void anImportOfOneNightCopiesNothingAgain() {
    finishAfter(11);

    node.ask("POST long/commit");

    assertThat(node.store.copies).isEqualTo(3);
    assertWholeAndThenTidy();
  }

  @Test
  void aCommitAfterTheSearchIsRefused() {
    finishAfter(25);
    jobs.store.delete(orphans()).join();

    refused(() -> node.ask("POST long/commit"), "no longer on the store");
  }

  @Test
  void soIsOneWhoseFilesGoAfterItHasSeenThem() {
    finishAfter(25);
    CompletableFuture<Void> held = node.store.holdWrites("tables/");
    CompletableFuture<JsonNode> commit = node.start("POST long/commit", "");
    jobs.loop.advance(5_000);

    jobs.store.delete(orphans()).join();
    held.complete(null);

    refused(() -> jobs.loop.await(commit), "no longer on the store");
  }

  @Test
  void aFileThatIsAbsentOnlyForAMomentHasTheCommitTriedAgain() {
    finishAfter(25);
    node.store.absentSources = 1;

    assertThatThrownBy(() -> node.ask("POST long/commit"))
        .isInstanceOfSatisfying(FirthException.class, e -> assertThat(e.code().retry()).isTrue());
    node.ask("POST long/commit");

    assertWholeAndThenTidy();
  }

  @Test
  @ExpectedToFail(
      value = "Its files lie in the table's folder, and no version names them yet",
      withExceptions = AssertionError.class)
  void anOpenImportOutlastsTheSearch() {
    finishAfter(25);
    jobs.store.delete(orphans()).join();

    assertThatCode(() -> node.ask("POST long/commit")).doesNotThrowAnyException();
    assertWholeAndThenTidy();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 25})
  void anotherNodeTakesOverOnlyTheYoungCopiesOfOneThatDied(int hoursLater) {
    finishAfter(25);
    TestNode dying = new TestNode(jobs.loop, jobs.store);
    var _ = dying.store.holdWrites("catalog/");
    var _ = dying.start("POST long/commit", "");
    jobs.loop.advance(10_000);
    dying.store.dead = true;
    jobs.loop.advance(hoursLater * HOUR_MS);
    List<String> orphans = orphans();

    node.ask("POST long/commit");
    jobs.store.delete(orphans).join();

    assertThat(node.store.copies).isEqualTo(hoursLater == 1 ? 3 : 6);
    assertWholeAndThenTidy();
  }

  @Test
  void ofTwoNodesThatCommitAtOnceOnlyTheWinnersCopiesStay() {
    finishAfter(25);
    var other = new TestNode(jobs.loop, jobs.store).start("POST long/commit", "");

    node.ask("POST long/commit");
    jobs.loop.await(other);

    assertWholeAndThenTidy();
  }

  @Test
  void withoutTheRecordOfTheNewCopiesNoneIsDeleted() {
    finishAfter(25);
    node.ask("POST long/commit");
    List<String> record = jobs.keys("imports/renewals/.*");
    assertThat(record).hasSize(1);

    jobs.store.delete(record).join();
    jobs.loop.advance(30 * HOUR_MS);

    assertThat(jobs.keys(".*parquet")).containsAll(liveKeys());
  }

  @Test
  void theRowsThatWereSetAsideOutlastTheSearch() {
    JsonNode attempt = node.ask("POST long/parts/1/attempts").path("attempt");
    JsonNode rows = json("[{'file': 'a.csv', 'line': 3, 'reason': 'torn', 'text': 'r'}]");
    node.ask("PUT long/parts/1/bad-rows", Map.of("attempt", attempt, "rows", rows));
    node.ask("POST long/amend", Map.of("max_bad_rows", 1));
    node.ask(
        "PUT long/parts/1",
        Map.of("attempt", attempt, "files", List.of(), "expected_rows", 0, "bad_rows", 1));
    node.ask("POST long/commit");
    jobs.loop.advance(25 * HOUR_MS);

    jobs.store.delete(orphans().stream().filter(key -> key.endsWith(".json")).toList()).join();

    assertThat(node.ask("GET long/parts/1/bad-rows").findValuesAsText("text")).containsExactly("r");
  }

  private void finishAfter(int hours) {
    jobs.loop.advance(hours * HOUR_MS);
    jobs.work("long", 1, "wed");
  }

  private List<String> orphans() {
    return jobs.store.list("tables/", "").join().stream()
        .filter(one -> one.key().contains("/_import"))
        .filter(one -> jobs.loop.wallMs() - one.modifiedMs() > AGE_LIMIT_MS)
        .map(Listed::key)
        .toList();
  }

  private void assertWholeAndThenTidy() {
    assertThat(liveFiles())
        .allSatisfy(file -> assertThat(file.lowerBounds()).containsKeys(1, 2))
        .map(file -> file.partition().get(0, String.class))
        .containsExactlyInAnyOrder("mon", "tue", "wed");
    assertThat(jobs.keys(".*parquet")).containsAll(liveKeys());
    for (long waitMs : List.of(2 * GRACE_MS, 30 * HOUR_MS)) {
      jobs.loop.advance(waitMs);
      assertThat(jobs.keys(".*parquet")).containsExactlyInAnyOrderElementsOf(liveKeys());
      assertThat(jobs.keys(".*/_import.*avro")).hasSize(2);
    }
  }

  private List<String> liveKeys() {
    return liveFiles().stream().map(file -> jobs.key(file.location())).toList();
  }

  private List<DataFile> liveFiles() {
    List<DataFile> files = new ArrayList<>();
    String list = node.table("GET").at("/metadata/snapshots/0/manifest-list").asText();
    for (Manifest manifest : ManifestList.read(bytes(list))) {
      byte[] file = bytes(manifest.uri());
      EntryFormat.read(
          file, manifest, ManifestLayout.of(file).spec(), one -> files.add(one.file()));
    }
    return files;
  }

  private byte[] bytes(String uri) {
    var found = jobs.store.get(jobs.key(uri)).join();
    assertThat(found).as(uri).isPresent();
    return found.orElseThrow().bytes();
  }
}
