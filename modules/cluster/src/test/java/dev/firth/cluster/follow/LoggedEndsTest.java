package dev.firth.cluster.follow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Records;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Note;
import dev.firth.cluster.log.PartId;
import dev.firth.cluster.log.Section;
import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.ids.Digest;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** One node owns a bucket of each table, and coordinates the bundles. Each write has one row. */
final class LoggedEndsTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final TableRef OTHER = new TableRef(new UUID(3, 4), new TableName("a", "u"));
  private static final String ID = "00000000000000aa";

  private final ManualLoop loop = new ManualLoop(1);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final Context context = Fixtures.context(loop, store, ID);
  private final LogWriter log = new LogWriter(context, () -> true, Section::release);

  /** The node's last heartbeat. */
  private final Map<String, Object> progress = new HashMap<>(Map.of("position", 0));

  @Test
  void rowsCountHoweverFarTheLogRanPastItsLastHeartbeat() {
    for (int offset = 0; offset < 40; offset++) {
      write(TABLE, offset);
    }

    assertThat(end(TABLE)).isEqualTo(40);
  }

  @Test
  void aSegmentBeyondOneThatHadNotLandedDoesNotCount() {
    write(TABLE, 0);
    write(TABLE, 1);
    write(TABLE, 2);
    loop.await(store.delete(List.of(segment(1))));

    assertThat(end(TABLE)).isEqualTo(1);
  }

  /** Offset 1 is the bundle's row if it is committed, and the next write's if it is aborted. */
  @Test
  void anUndecidedBundleEndsItsTablesRowsOnly() {
    write(TABLE, 0);
    bundle(1, 1, null);
    write(TABLE, 2);
    write(OTHER, 0);

    assertThat(end(TABLE)).isEqualTo(1);
    assertThat(end(OTHER)).isEqualTo(1);
  }

  @Test
  void aHeartbeatDecidesABundle() {
    bundle(1, 0, null);
    write(TABLE, 1);

    progress.put("decisions", new Decisions(2, List.of()));
    assertThat(end(TABLE)).isEqualTo(2);
    progress.put("decisions", new Decisions(2, List.of(1L)));
    assertThat(end(TABLE)).isEqualTo(1);
  }

  @Test
  void aLaterBundlesNoteShowsWhichWereCommitted() {
    bundle(1, 0, null);
    PartId open = bundle(2, 1, null);
    bundle(3, 2, open);

    assertThat(end(TABLE)).isEqualTo(1);
  }

  @Test
  void anAbortThatOnlyTheLogRemembersLowersTheOffsetsBeforeIt() {
    abortAfterAWrite();

    assertThat(end(TABLE)).isEqualTo(1);
  }

  @Test
  void damageThatMayHideAnAbortLeavesTheTableOut() {
    abortAfterAWrite();
    write(OTHER, 0);
    progress.put("position", log.position());

    byte[] corrupt = loop.await(store.get(segment(2))).orElseThrow().bytes().clone();
    corrupt[30] ^= 1;
    loop.await(store.put(segment(2), Unpooled.wrappedBuffer(corrupt)));
    assertThat(end(TABLE)).isZero();
    loop.await(store.delete(List.of(segment(2))));
    assertThat(end(TABLE)).isZero();
  }

  @Test
  void theKeptSegmentsOfALateTableCount() {
    write(TABLE, 0);
    write(OTHER, 0);
    var kept = new Holdings.Table(TABLE, 1, List.of(), List.of(0L));
    progress.putAll(Map.of("position", 2, "replay_start", 2, "holdings", "holdings/h"));

    assertThat(end(TABLE)).as("while the holdings are missing").isZero();
    put("holdings/h", new Holdings(Records.FORMAT, List.of(kept), 0));
    assertThat(end(TABLE)).isEqualTo(1);
  }

  /** Fills slots 0 to 2. A coordinator forgets an abort once its owners have logged it. */
  private void abortAfterAWrite() {
    PartId aborted = bundle(1, 0, null);
    write(TABLE, 1);
    noted(Note.of(new Note.Abort(aborted, Map.of(0, 1L))), () -> {});
    progress.put("decisions", new Decisions(2, List.of()));
  }

  private void write(TableRef table, long offset) {
    append(table, offset);
    loop.await(log.unsealed());
  }

  private PartId bundle(long number, long offset, PartId oldestOpen) {
    return noted(
        Note.of(new Note.Tentative(ID, number, 0, oldestOpen)), () -> append(TABLE, offset));
  }

  private PartId noted(Note note, Runnable appends) {
    PartId id = log.noted(TABLE, note, loop.wallMs(), appends).ref().id();
    loop.await(log.unsealed());
    return id;
  }

  private void append(TableRef table, long offset) {
    var share = new Share(table, 0, "w:" + offset, Place.ALONE, 0, 1, ByteBuffer.allocate(8));
    log.append(table, share, 1, offset, Digest.NONE, 0);
  }

  private long end(TableRef table) {
    put("roster", Map.of("format", 5, "members", List.of(context.self())));
    put(
        NodeRecord.key(ID),
        Map.of(
            "format",
            Records.FORMAT,
            "member",
            context.self(),
            "state",
            "LIVE",
            "progress",
            progress));
    return loop.await(LoggedEnds.read(loop, context.storage()))
        .getOrDefault(new LoggedEnds.Bucket(table.uuid(), 0), 0L);
  }

  private void put(String key, Object record) {
    loop.await(store.put(key, Unpooled.wrappedBuffer(Json.write(record))));
  }

  private static String segment(long slot) {
    return "logs/%s/%016x".formatted(ID, slot);
  }
}
