package dev.firth.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.cluster.follow.CopyCheck;
import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.cluster.follow.Restores;
import dev.firth.cluster.membership.Liveness;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Timing;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import dev.firth.tables.iceberg.Keys;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start record each restore once, and never take anything else for one. */
final class CopyCheckTest {
  private static final Member MEMBER = new Member("00000000000000aa", "", "", "");

  private final ManualLoop loop = new ManualLoop(1);
  private long storeMs = 1_800_000_000_000L;
  private final MemoryStore store = new MemoryStore(() -> storeMs);
  private final Storage storage = new Storage(loop, store);
  private final RestoreRecorder recorder = new RestoreRecorder(loop, storage);
  private int holds;

  @BeforeEach
  void found() {
    put("roster", Json.write(Map.of("format", 5, "members", List.of(MEMBER))));
    record(NodeRecord.State.RETIRED, 5);
    assertThat(start()).isZero();
  }

  @Test
  void noRestartCountsHoweverTheStoresClockMoves() {
    for (long stepMs : List.of(0L, 400L * 86_400_000, -800L * 86_400_000)) {
      storeMs += stepMs;
      assertThat(start()).isZero();
    }
    assertThat(holds).isZero();
    assertThat(store.list("starts/", "").join()).hasSize(2);
  }

  @Test
  void eachRestoreOfOneBackupHasALaterEpochThanTheOneItUndoes() {
    Map<String, byte[]> backup = backUp();
    restore(backup);
    int first = start();
    assertThat(start()).isPositive().isEqualTo(first);

    restore(backup);
    assertThat(start()).isGreaterThan(first);
    assertThat(holds).isEqualTo(2);
  }

  @Test
  void aToolThatCopiesOnlyWhatDiffersIsNoticedToo() {
    Map<String, byte[]> backup = backUp();
    start();
    storeMs += 1_000;
    backup.keySet().removeAll(backUp().keySet());
    backup.forEach(this::put);

    assertThat(start()).isPositive();
  }

  @Test
  void aNodeThatIsSlowerThanTheFirstToStartAgreesWithIt() {
    restore(backUp());
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Restores> slow = open(() -> pause);
    CopyCheck readEarly = loop.await(CopyCheck.read(storage));
    int epoch = start();
    loop.advance(60_000);
    pause.complete(null);

    assertThat(loop.await(slow).epoch()).isEqualTo(epoch);
    assertThat(loop.await(recorder.open(readEarly, this::hold)).epoch()).isEqualTo(epoch);
    assertThat(store.list("restores/", "").join()).hasSize(1);
    assertThat(holds).isOne();
  }

  @Test
  void aStartThatFailsBeforeItsHoldLeavesTheRestoreToTheNext() {
    restore(backUp());
    assertThatThrownBy(
            () -> loop.await(open(() -> CompletableFuture.failedFuture(new Exception("died")))))
        .hasMessageContaining("died");

    assertThat(start()).isPositive();
    assertThat(holds).isOne();
  }

  @Test
  void aCopyThatWasMarkedTooIsOneRestoreWithOneHold() {
    restore(backUp());
    loop.await(recorder.mark());
    start();
    start();

    assertThat(store.list("restores/", "").join()).hasSize(1);
    assertThat(holds).isOne();
  }

  /** A node that records a restore and dies leaves the objects that showed it. */
  @Test
  void aMarkCountsBesideTheSignsOfAnEarlierRestore() {
    restore(backUp());
    int first = loop.await(recorder.open(loop.await(CopyCheck.read(storage)), this::hold)).epoch();
    storeMs += 60_000;

    loop.await(recorder.mark());

    assertThat(start()).isGreaterThan(first).isEqualTo(start());
    assertThat(holds).isEqualTo(2);
  }

  /** So neither the command's clock nor its interruption can matter. */
  @Test
  void aMarkLeavesTheRecordAndTheHoldToTheNextStart() {
    loop.await(recorder.mark());
    assertThat(store.list("restores/", "").join()).isEmpty();
    storeMs += 3_600_000;

    assertThat(start()).isEqualTo(epochNow());
    assertThat(holds).isOne();
  }

  @Test
  void aStandbyCopyIsDatedByItsFirstStart() {
    restore(backUp());
    storeMs += 30L * 86_400_000;

    assertThat(start()).isEqualTo(epochNow());
  }

  @Test
  void nodesThatStartSecondsApartAgreeOnOneEpoch() {
    restore(backUp());
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Restores> first = open(() -> pause);
    loop.advance(100);
    int epoch = epochNow();
    storeMs += 5_000;

    assertThat(start()).isEqualTo(epoch);
    pause.complete(null);
    assertThat(loop.await(first).epoch()).isEqualTo(epoch);
    assertThat(store.list("restores/", "").join()).hasSize(1);
  }

  @Test
  void aNodeThatOutlivesARestoreCanTellBeforeAndAfterItIsRecorded() {
    CopyCheck check = loop.await(CopyCheck.read(storage));
    Restores known = loop.await(Restores.load(storage));
    start();
    assertThat(loop.await(known.areOutdated(storage, check))).isFalse();

    restore(backUp());
    assertThat(loop.await(known.areOutdated(storage, check))).isTrue();
    start();
    assertThat(loop.await(known.areOutdated(storage, check))).isTrue();
  }

  @Test
  void objectsThatWereRewrittenBesideARunningNodeAreNoRestore() {
    record(NodeRecord.State.LIVE, 6);
    restore(backUp());
    CompletableFuture<Restores> opened = open(this::hold);
    for (long counter = 7; !opened.isDone(); counter++) {
      assertThat(counter).as("a start waits for only a few heartbeats").isLessThan(11);
      loop.advance(Timing.SPARE_BEAT_MS);
      record(NodeRecord.State.LIVE, counter);
    }
    assertThat(loop.await(opened).epoch()).isZero();

    record(NodeRecord.State.RETIRED, 100);
    assertThat(start()).isZero();
    assertThat(holds).isZero();
  }

  @Test
  void theLastHeartbeatOfANodeThatWakesAndExitsHidesNoRestore() {
    record(NodeRecord.State.LIVE, 6);
    restore(backUp());
    CompletableFuture<Restores> opened = open(this::hold);
    loop.advance(1_000);
    record(NodeRecord.State.LIVE, 7);

    assertThat(loop.await(opened).epoch()).isPositive();
  }

  @Test
  void aDamagedRecordHidesNoOtherNode() {
    Member damaged = new Member("00000000000000bb", "", "", "");
    put(NodeRecord.key(damaged.id()), new byte[8]);
    record(NodeRecord.State.LIVE, 6);
    var heard = Liveness.firstHeard(loop, storage, List.of(damaged, MEMBER));
    loop.advance(1_000);
    record(NodeRecord.State.LIVE, 7);

    assertThat(loop.await(heard)).hasValue(MEMBER);
    assertThat(loop.await(Liveness.firstHeard(loop, storage, List.of(damaged)))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"roster", "nodes/00000000000000aa", Keys.HEADS + "a/t"})
  void aDamagedBackupStillOpensAsARestore(String key) {
    Map<String, byte[]> backup = backUp();
    backup.put(key, new byte[8]);
    restore(backup);
    int first = start();
    backup.remove(key);
    restore(backup);

    assertThat(first).isPositive();
    assertThat(start()).isGreaterThan(first);
  }

  private int epochNow() {
    return (int) (storeMs / 1_000 - Instant.parse("2020-01-01T00:00:00Z").getEpochSecond());
  }

  private int start() {
    int epoch = loop.await(open(this::hold)).epoch();
    loop.advance(1_000);
    return epoch;
  }

  private CompletableFuture<Restores> open(Supplier<CompletableFuture<Void>> prepare) {
    CopyCheck check = loop.await(CopyCheck.read(storage));
    return recorder
        .open(check, prepare)
        .thenCompose(restores -> check.renew(loop).thenApply(_ -> restores));
  }

  private CompletableFuture<Void> hold() {
    holds++;
    return Futures.done();
  }

  private Map<String, byte[]> backUp() {
    Map<String, byte[]> objects = new HashMap<>();
    for (Listed object : store.list("", "").join()) {
      objects.put(object.key(), store.get(object.key()).join().orElseThrow().bytes());
    }
    return objects;
  }

  private void restore(Map<String, byte[]> backup) {
    storeMs += 1_000;
    store.delete(List.copyOf(backUp().keySet())).join();
    backup.forEach(this::put);
  }

  private void record(NodeRecord.State state, long counter) {
    var record = new NodeRecord(Records.FORMAT, counter, "", MEMBER, state, Progress.START);
    put(NodeRecord.key(MEMBER.id()), Json.write(record));
  }

  private void put(String key, byte[] bytes) {
    store.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }
}
