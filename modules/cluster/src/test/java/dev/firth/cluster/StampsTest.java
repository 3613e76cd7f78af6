package dev.firth.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.cluster.follow.CopyCheck;
import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.follow.Stamps;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Timing;
import dev.firth.store.Storage;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StampsTest {
  private static final String OTHER = "00000000000000aa";

  private final ManualLoop loop = new ManualLoop(1);
  private final Fixtures.HoldingStore store = new Fixtures.HoldingStore(loop);
  private final Storage storage = new Storage(loop, store);
  private Stamps stamps = startNode();

  @Test
  void aHeartbeatThatTheStoreLacksIsOfAnUndonePast() {
    assertUndone(OTHER + "-0");
    store(NodeRecord.State.LIVE, 5);
    assertHolds(OTHER + "-5");
    assertUndone(OTHER + "-6");
    store(NodeRecord.State.FROZEN, 6);
    assertUndone(OTHER + "-6");
    store(NodeRecord.State.RETIRED, 7);
    assertUndone(OTHER + "-6");
    assertRefused("../roster-1", "must be the Firth-Stamp");
  }

  @Test
  void stampsOfRunningNodesCostNoRead() {
    for (int counter : List.of(5, 6)) {
      store(NodeRecord.State.LIVE, counter);
      assertHolds(OTHER + "-" + counter);
    }

    assertThat(stamps.isUndone(OTHER + "-1000")).isCompletedWithValue(false);
    assertThat(stamps.isUndone(stamps.now())).isCompletedWithValue(false);
  }

  @Test
  void anAnswerJustAfterASnapshotOfARunningNodeIsOfAnUndonePast() {
    Stamps running = new Stamps(storage, Restores.NONE, () -> new Stamps.Stamp(OTHER, 5));
    store(NodeRecord.State.LIVE, 5);
    String afterSnapshot = running.now();

    loop.await(markRestored());
    stamps = startNode();
    assertUndone(afterSnapshot);
    store(NodeRecord.State.FROZEN, 6);
    assertUndone(afterSnapshot);
    assertHolds(OTHER + "-4");
  }

  @Test
  void noRestoreIsMarkedWhileANodeRuns() {
    store(NodeRecord.State.LIVE, 5);
    CompletableFuture<Void> marked = markRestored();
    loop.advance(Timing.SPARE_BEAT_MS);
    store(NodeRecord.State.LIVE, 6);

    assertThatThrownBy(() -> loop.await(marked)).hasMessageContaining("is running");
    assertThat(loop.await(storage.list("starts/"))).isEmpty();
  }

  @Test
  void nothingHoldsOfAnEpochThatTheBackupHasNeverHeardOf() {
    UUID table = new UUID(1, 1);
    var restore =
        Map.of(
            "format", 1, "epoch", 9, "running", List.of(), "offsets", Map.of(table, List.of(25)));
    loop.await(storage.put("restores/9", Json.write(restore)));
    Restores restores = loop.await(Restores.load(storage));

    assertThat(List.of(0, 5, 9, 12))
        .map(epoch -> restores.endsOf(epoch, table).map(List::toString).orElse("goes on"))
        .containsExactly("[25]", "[]", "goes on", "[]");
  }

  @Test
  void aStampNamesTheFirstEpochThatHadAllThatWasRead() {
    UUID table = new UUID(1, 1);
    for (var ends : Map.of(7, List.of(10, 10), 9, List.of(20, 30)).entrySet()) {
      var offsets = Map.of(table, ends.getValue());
      var restore =
          Map.of("format", 1, "epoch", ends.getKey(), "running", List.of(), "offsets", offsets);
      loop.await(storage.put("restores/" + ends.getKey(), Json.write(restore)));
    }
    stamps = startNode();

    assertThat(stamps.now(table, Map.of(0, 10L, 1, 3L))).endsWith("-0");
    assertThat(stamps.now(table, Map.of(0, 10L, 1, 11L))).endsWith("-7");
    assertThat(stamps.now(table, Map.of(0, 21L, 1, 3L))).endsWith("-9");
    assertThat(stamps.now(table, Map.of(0, 1L, 2, 1L))).endsWith("-9");
    assertThat(stamps.now(new UUID(2, 2), Map.of(0, 1L))).endsWith("-9");
  }

  @Test
  void aCorruptRecordOfARestorePutsOnlyLastHeartbeatsInDoubt() {
    loop.await(storage.put("restores/9", new byte[8]));
    stamps = startNode();
    store(NodeRecord.State.LIVE, 5);
    assertHolds(OTHER + "-4");
    assertRefused(OTHER + "-5", "restores/9 is corrupt");
    assertUndone(OTHER + "-6");
    store(NodeRecord.State.LIVE, 6);
    assertHolds(OTHER + "-5");
  }

  private CompletableFuture<Void> markRestored() {
    var roster = Map.of("format", 5, "members", List.of(new Member(OTHER, "", "", "")));
    return storage
        .put("roster", Json.write(roster))
        .thenCompose(_ -> new RestoreRecorder(loop, storage).mark());
  }

  private void store(NodeRecord.State state, long counter) {
    var record =
        new NodeRecord(
            Records.FORMAT, counter, "", new Member(OTHER, "", "", ""), state, Progress.START);
    loop.await(store.put(NodeRecord.key(OTHER), Unpooled.wrappedBuffer(Json.write(record))));
  }

  private Stamps startNode() {
    CopyCheck check = loop.await(CopyCheck.read(storage));
    Restores restores = loop.await(new RestoreRecorder(loop, storage).open(check, Futures::done));
    return new Stamps(storage, restores, () -> new Stamps.Stamp("00000000000000ff", 7));
  }

  private void assertHolds(String stamp) {
    assertThat(loop.await(stamps.isUndone(stamp))).isFalse();
  }

  private void assertUndone(String stamp) {
    assertThat(loop.await(stamps.isUndone(stamp))).isTrue();
  }

  private void assertRefused(String stamp, String why) {
    assertThatThrownBy(() -> loop.await(stamps.isUndone(stamp))).hasMessageContaining(why);
  }
}
