package dev.firth.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.ids.Digest;
import dev.firth.rowformat.LoggedRows;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Storage;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an heir has in memory does not grow with the length of a log. */
class LongLogTest {
  private static final TableRef STUCK = new TableRef(new UUID(1, 1), new TableName("a", "stuck"));
  private static final TableRef BUSY = new TableRef(new UUID(1, 2), new TableName("a", "busy"));
  private static final int SLOTS = 1_000;
  private static final int BUFFER_BYTES = 3 << 20;

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final DeadLog heir = heirWith(BUFFER_BYTES);

  private DeadLog heirWith(int bufferBytes) {
    return new DeadLog(
        loop,
        new Storage(loop, store),
        "writer",
        new ReplayMemory(bufferBytes),
        _ -> completedFuture(part -> part.table().equals(BUSY) && part.slot() < SLOTS - 1));
  }

  @BeforeEach
  void writeTheLog() {
    LogWriter log =
        new LogWriter(Fixtures.context(loop, store, "writer"), () -> true, Section::release);
    append(log, STUCK, 0);
    for (int slot = 0; slot < SLOTS; slot++) {
      append(log, BUSY, slot);
      loop.advance(100);
    }
    assertThat(log.position()).isEqualTo(SLOTS);
  }

  /** A quarter of the memory for rows, and never less than sixteen slots take. */
  @ParameterizedTest
  @CsvSource({"3, 16", "24, 32"})
  void onlySoManySlotsAreReadAtOnce(int bufferMiB, int slots) {
    DeadLog log = heirWith(bufferMiB << 20);
    long before = store.requests();
    store.hold(Segment.PREFIX);

    var _ = log.peek(0, SLOTS);
    loop.advance(10);

    assertThat(store.requests() - before).isEqualTo(slots);
  }

  @Test
  void spentPartsAreForgotten() {
    DeadLog.Sealed sealed = await(heir.seal(0, SLOTS));

    assertThat(sealed.end()).isEqualTo(SLOTS);
    assertThat(sealed.parts()).extracting(Part::table).containsExactly(STUCK, BUSY);
  }

  @Test
  void rowsThatWereReadLongAgoAreFetchedAgain() {
    List<Part> parts = await(heir.seal(0, SLOTS)).parts();
    long before = store.requests();

    List<LoggedRows> newest = await(heir.rows(List.of(parts.getLast())));
    assertThat(store.requests()).isEqualTo(before);
    List<LoggedRows> oldest = await(heir.rows(List.of(parts.getFirst())));
    assertThat(store.requests()).isEqualTo(before + 1);

    assertThat(newest).extracting(LoggedRows::bytes).containsExactly(rows(SLOTS - 1));
    assertThat(oldest).extracting(LoggedRows::bytes).containsExactly(rows(0));
  }

  private static void append(LogWriter log, TableRef table, int offset) {
    Share share = new Share(table, 0, "w:" + offset, Place.ALONE, 0, 1, rows(offset));
    log.append(table, share, 1, offset, Digest.NONE, 0);
  }

  private static ByteBuffer rows(int offset) {
    return ByteBuffer.allocate(10_000).putInt(0, offset + 1);
  }

  private <T> T await(CompletableFuture<T> future) {
    loop.advance(10_000);
    return future.resultNow();
  }
}
