package dev.firth.erasure;

import static dev.firth.erasure.OneNode.SELF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.Futures;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch's versions have their numbers before they are published, and nobody has seen them. */
class PublishedBranchTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String UNSEEN = "may have arrived while it ran";

  private final OneNode node = new OneNode(HOUR_MS);
  private final Engine engine =
      new Engine(node, "firth.recent-snapshots", "4", "firth.compaction.enabled", "false");

  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void aStaleCopyOfAFileDoesNotUndoAPublishedDelete(int laterVersions) throws IOException {
    flush(8);
    flush(9);
    DataFile file = flush(10);
    branch();
    engine
        .table()
        .newRowDelta()
        .addDeletes(engine.uploadDelete(file, 0))
        .toBranch("audit")
        .commit();
    Engine python = engine.on("events");
    python.headers = Map.of("user-agent", "PyIceberg/0.11.0");
    python.table().updateProperties().set("commit.retry.num-retries", "0").commit();
    var copy = python.table().newOverwrite().deleteFile(file).addFile(engine.upload("copy", 1));
    python.beforeCommit =
        () -> {
          publish();
          IntStream.range(0, laterVersions).forEach(_ -> flush(20));
        };

    assertThatThrownBy(copy::commit).hasMessageContaining("branch main has changed");
    assertThat(engine.numbers()).doesNotContain(0, 10);
  }

  @Test
  void anErasuresCopyDoesNotUndoADeleteThatIsPublishedMeanwhile() throws IOException {
    DataFile file = engine.upload("rows", 3);
    engine.table().newAppend().appendFile(file).commit();
    branch();
    engine
        .table()
        .newRowDelta()
        .addDeletes(engine.uploadDelete(file, 0))
        .toBranch("audit")
        .commit();
    CompletableFuture<Void> reading = new CompletableFuture<>();
    node.dataReads = () -> reading.complete(null) ? node.loop.sleep(5_000) : Futures.done();
    ErasureTest.call(node, "PUT", "e", "{'where': ['robot=1']}");

    node.loop.await(reading);
    publish();
    node.loop.advance(60_000);

    assertThat(engine.numbers()).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * HOUR_MS})
  void anOverwriteRemovesNoRowThatWasPublishedAfterItsLoad(long stagedMs) throws IOException {
    flush(10);
    branch();
    engine.table().newAppend().appendFile(engine.upload("staged", 2)).toBranch("audit").commit();
    node.loop.advance(stagedMs);
    engine.reportQuery("job", 1);
    OverwriteFiles withToken = overwrite(engine.load(), "another job");
    OverwriteFiles without = overwrite(engine.on("events"), "job");
    publish();

    assertThatThrownBy(withToken::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(without::commit).hasMessageContaining(UNSEEN);
    assertThat(engine.numbers()).containsExactly(0, 1, 10);
  }

  @Test
  void aBranchsSnapshotVouchesOnlyForTheVersionsThatItIncludes() throws IOException {
    flush(10);
    branch();
    flush(11);
    engine.table().newAppend().appendFile(engine.upload("staged", 2)).toBranch("audit").commit();
    long read = engine.table().snapshot("audit").snapshotId();
    engine.reportQueryOf(read, "job", 1);

    assertThatThrownBy(overwrite(engine.load(), "job")::commit).hasMessageContaining(UNSEEN);
    assertThatThrownBy(
            overwrite(engine.load(), "other").set("firth.read-snapshot", "" + read)::commit)
        .hasMessageContaining(UNSEEN);
  }

  private OverwriteFiles overwrite(Engine loaded, String application) throws IOException {
    return loaded
        .table()
        .newOverwrite()
        .set("spark.app.id", application)
        .set("app-id", application)
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(engine.upload(node.loop.nonce(), 1));
  }

  private void branch() {
    long tip = engine.table().currentSnapshot().snapshotId();
    engine.change(table -> table.setBranchSnapshot(tip, "audit"));
  }

  private void publish() {
    long tip = engine.table().snapshot("audit").snapshotId();
    engine.change(table -> table.setBranchSnapshot(tip, "main"));
  }

  private DataFile flush(int n) {
    DataFile file = node.firstFile(node.write(SELF, "{'robot': 1, 'n': %d}".formatted(n)));
    node.loop.advance(1_500);
    return file;
  }
}
