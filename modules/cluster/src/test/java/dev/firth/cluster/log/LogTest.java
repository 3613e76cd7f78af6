package dev.firth.cluster.log;

import static dev.firth.cluster.Writes.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.ids.Digest;
import dev.firth.rowformat.LoggedRows;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a.b", "t"));

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "writer");
  private final List<Answer> answers = new ArrayList<>();
  private final LogWriter log = new LogWriter(context, () -> true, Section::release);
  private long offset;

  @Test
  void acknowledgesOnlyTheUnbrokenPrefix() {
    store.hold(key(1));
    write(10);
    write(10);
    write(10);
    assertThat(answers).hasSize(1);

    store.release();
    loop.advance(100);
    assertThat(answers).extracting(a -> ((Answer.Ack) a).offset()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void segmentsKeepTheirSizeAndQueueBehindASlowPut() {
    store.hold(key(0));
    for (int i = 0; i < 40; i++) {
      write(4 << 20);
      append(TABLE, 100);
    }
    assertThat(segments()).hasSize(23);

    store.release();
    loop.advance(1_000);

    assertThat(answers).hasSize(80);
    assertThat(segments()).allMatch(segment -> segment.size() < 11 << 20);
  }

  @Test
  void aWaitBehindOneSlowPutIsNotTheNodesOwnEvenAfterThatHasLanded() {
    store.hold(key(0));
    segmentsIn2400Ms(10);
    assertThat(log.ownDelayMs()).isZero();

    store.release();
    store.hold(key(24));
    loop.advance(100);

    assertThat(log.position()).isEqualTo(24);
    assertThat(log.delayMs()).isGreaterThan(900);
    assertThat(log.ownDelayMs()).isBetween(1L, 100L);
  }

  private List<Listed> segments() {
    return loop.await(store.behind().list(Segment.prefix("writer"), ""));
  }

  @Test
  void aFewLogsWithCpuToSpareDoNotGather() {
    log.setPace(16, false);
    store.hold(key(0));

    assertThat(segmentsIn2400Ms(10)).as("all that may be in flight").isEqualTo(24);
  }

  @Test
  void smallSegmentsGatherOnlyWhileAnEarlierOneIsOnItsWay() {
    log.setPace(64, false);
    assertThat(segmentsIn2400Ms(10)).as("on a store that answers at once").isBetween(39L, 41L);

    store.hold(key(log.openSlot()));
    assertThat(segmentsIn2400Ms(10)).isBetween(9L, 11L);
  }

  @Test
  void largeSegmentsDoNotWaitForEarlierOnes() {
    log.setPace(64, false);
    store.hold(key(0));

    assertThat(segmentsIn2400Ms(200_000)).isBetween(19L, 21L);
  }

  @Test
  void aMoveDoesNotWaitForASegmentToGatherMore() {
    log.setPace(1, true);
    store.hold(key(0));
    append(TABLE, 10);
    loop.advance(SEGMENT_MS);
    append(TABLE, 10);

    var _ = log.durable();
    loop.advance(SEGMENT_MS);

    assertThat(log.openSlot()).isEqualTo(2);
  }

  private long segmentsIn2400Ms(int bytesEach10Ms) {
    long before = log.openSlot();
    for (int i = 0; i < 240; i++) {
      append(TABLE, bytesEach10Ms);
      loop.advance(10);
    }
    return log.openSlot() - before;
  }

  @Test
  void aSealInAHoleEndsTheLogThere() {
    write(10);
    store.hold(key(1));
    write(10);
    write(10);

    DeadLog.Sealed sealed = loop.await(heir().seal(0, 0));
    store.release();
    loop.advance(100);

    assertThat(sealed.end()).isEqualTo(1);
    assertThat(sealed.parts()).hasSize(1);
    assertThat(loop.await(heir().seal(0, 0)).end()).isEqualTo(1);
    assertThat(context.life().over()).isTrue();
    assertThat(answers).hasSize(3).filteredOn(Answer.Ack.class::isInstance).hasSize(1);
  }

  @Test
  void anHeirReadsBackSharesOfEverySize() {
    List<byte[]> written = new ArrayList<>();
    for (int size : new int[] {1, 100_000, 127_000, 300_000, 3_000_000}) {
      written.add(append(TABLE, size));
      written.add(append(new TableRef(new UUID(3, size), TABLE.name()), 120_000));
      written.add(append(TABLE, size / 2 + 1));
      loop.advance(100);
    }
    DeadLog heir = heir();
    List<LoggedRows> read = new ArrayList<>();
    loop.await(heir.seal(0, 2))
        .parts()
        .forEach(part -> read.addAll(loop.await(heir.rows(List.of(part)))));

    read.sort(Comparator.comparingLong(LoggedRows::offset));
    assertThat(read)
        .extracting(LoggedRows::bytes)
        .isEqualTo(written.stream().map(ByteBuffer::wrap).toList());
  }

  @Test
  void aLostSegmentFailsOnlyTheTablesThatTheNextSaysItHad() {
    TableRef other = new TableRef(new UUID(3, 4), new TableName("a", "other"));
    write(10);
    append(other, 10);
    loop.advance(100);
    byte[] good = loop.await(context.storage().get(key(0))).orElseThrow().bytes();
    List<Runnable> losses =
        List.of(
            () -> loop.await(context.storage().delete(List.of(key(0)))),
            () -> replace(Arrays.copyOf(good, 30)),
            () -> replace(Arrays.copyOf(good, good.length - 45)),
            () -> replace(new byte[good.length]));
    for (Runnable loss : losses) {
      loss.run();
      DeadLog heir = heir();
      List<Part> parts = loop.await(heir.seal(0, 2)).parts();

      assertThat(parts).extracting(Part::table).containsExactly(TABLE, other);
      assertThatThrownBy(() -> loop.await(heir.rows(List.of(parts.getFirst()))))
          .hasMessageContaining(key(0));
      assertThat(loop.await(heir.rows(List.of(parts.getLast())))).hasSize(1);
    }
  }

  @Test
  void writesSkipASlotThatWasSlowToAnswer() {
    long filled = writePastAFiller();

    DeadLog.Sealed sealed = loop.await(heir().seal(0, 0));

    assertThat(sealed.parts())
        .hasSameSizeAs(answers)
        .extracting(Part::slot)
        .contains(filled - 1, filled + 1)
        .doesNotContain(filled);
  }

  @Test
  void theSegmentAfterAFillerDescribesTheOneBeforeIt() {
    long filled = writePastAFiller();
    loop.await(context.storage().delete(List.of(key(filled - 1))));

    assertThat(loop.await(heir().seal(0, log.position())).parts())
        .filteredOn(Part::isUnreadable)
        .extracting(Part::slot)
        .containsExactly(filled - 1);
  }

  @Test
  void aLostFillerStopsNothing() {
    long filled = writePastAFiller();
    loop.await(context.storage().delete(List.of(key(filled))));

    assertThat(loop.await(heir().seal(0, log.position())).parts())
        .hasSameSizeAs(answers)
        .noneMatch(Part::isUnreadable);
  }

  /** Two slow puts make the log look ahead, where one more slot is slow. */
  private long writePastAFiller() {
    long slow = 40;
    store.hold(key(1), key(3), key(slow));
    for (int i = 0; i < 5; i++) {
      write(10);
      loop.advance(3 * SEGMENT_MS);
    }
    loop.advance(2_000);
    store.release();
    while (log.position() <= slow + 1) {
      write(10);
    }
    return slow;
  }

  @Test
  void aMissingSegmentThatNothingDescribesIsNeverSkipped() {
    write(10);
    write(10);
    loop.await(context.storage().delete(List.of(key(1))));

    assertThatThrownBy(() -> loop.await(heir().seal(0, 2))).hasMessageContaining("is missing");
  }

  @Test
  void aDamagedSealIsNotTakenForTheSegmentThatLostItsSlot() {
    store.hold(key(0));
    write(10);
    write(10);
    loop.await(heir().seal(0, 0));
    store.release();
    loop.advance(100);
    replace(new byte[Segment.HEADER_BYTES]);

    assertThatThrownBy(() -> loop.await(heir().seal(0, 0))).hasMessageContaining("is corrupt");
  }

  @Test
  void everyChangedBitAndEveryCutIsNoticedUnlessItSparesTheIndexAndTheRows() {
    append(TABLE, 30);
    write(20);
    List<Part> parts = loop.await(heir().seal(0, 1)).parts();
    long rowsEnd = parts.getLast().position() + parts.getLast().length();
    List<LoggedRows> rows = loop.await(read(heir()));
    byte[] good = loop.await(context.storage().get(key(0))).orElseThrow().bytes();
    for (int bit = 0; bit < good.length * 8; bit++) {
      byte[] flipped = good.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      if (bit / 8 < rowsEnd) {
        assertCorrupt(flipped);
      } else {
        replace(flipped);
        assertThat(loop.await(read(heir()))).isEqualTo(rows);
      }
      if (bit / 8 >= rowsEnd) {
        replace(Arrays.copyOf(good, bit / 8));
        assertThat(loop.await(read(heir()))).isEqualTo(rows);
      } else {
        assertCorrupt(Arrays.copyOf(good, bit / 8));
      }
    }
  }

  @Test
  void aPartOfACorruptIndexGivesNoRowsThoughALaterReadIsSound() {
    write(20);
    byte[] good = loop.await(context.storage().get(key(0))).orElseThrow().bytes();
    byte[] flipped = good.clone();
    flipped[Segment.HEADER_BYTES] ^= 1;
    replace(flipped);
    DeadLog heir = heir();
    Part unknown = loop.await(heir.seal(0, 1)).parts().getFirst();

    replace(good);
    loop.await(
        heir.parts(TABLE, List.of(0L))
            .thenCompose(parts -> heir.rows(List.of(parts.getFirst())))
            .exceptionally(_ -> List.of()));

    assertThatThrownBy(() -> loop.await(heir.rows(List.of(unknown))))
        .hasMessageContaining("is corrupt");
  }

  private CompletableFuture<List<LoggedRows>> read(DeadLog heir) {
    return heir.seal(0, 1).thenCompose(found -> heir.rows(List.of(found.parts().getFirst())));
  }

  private void replace(byte[] segment) {
    loop.await(context.storage().delete(List.of(key(0))));
    loop.await(context.storage().put(key(0), segment));
  }

  private void assertCorrupt(byte[] segment) {
    replace(segment);
    DeadLog heir = heir();
    assertThatThrownBy(
            () ->
                loop.await(heir.seal(0, 1)).parts().forEach(p -> loop.await(heir.rows(List.of(p)))))
        .isInstanceOf(FirthException.class)
        .hasMessageContaining(key(0) + " is corrupt");
  }

  private void write(int size) {
    append(TABLE, size);
    loop.advance(100);
  }

  private byte[] append(TableRef table, int size) {
    byte[] bytes = new byte[size];
    loop.random().nextBytes(bytes);
    ByteBuffer rows = ByteBuffer.wrap(bytes);
    log.append(
        table,
        new Share(table, 0, "é:" + offset, Place.ALONE, 0, 1, rows),
        1,
        offset,
        Digest.NONE,
        0);
    log.answer(new Answer.Ack(0, 1, offset++, 1, false, ""), answers::add);
    return bytes;
  }

  private DeadLog heir() {
    return new DeadLog(loop, new Storage(loop, store.behind()), "writer");
  }

  private static String key(long slot) {
    return Segment.key("writer", slot);
  }
}
