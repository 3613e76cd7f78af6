package dev.firth.kafka.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.follow.Restores;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OffsetShiftTest {
  private static final UUID TABLE = new UUID(1, 1);
  private static final int MONDAY = 220_000_000;
  private static final int TUESDAY = MONDAY + 86_400;

  private final ManualLoop loop = new ManualLoop(1);
  private final Storage storage = new Storage(loop, new MemoryStore(loop::wallMs));

  @Test
  void aRestoreByAnEarlierReleaseShiftsNothing() {
    OffsetShift shift = restore(MONDAY, 5, "");

    assertThat(shift.toKafka(7)).isEqualTo(7);
    assertThat(shift.resume(7, -1, TABLE, 0, 0)).hasValue(7);
    assertThat(shift.endOf(0, TABLE, 0)).hasValue(5);
  }

  @Test
  void theNextRestoreTakesUnshiftedOffsetsForThoseSinceThatOne() {
    restore(MONDAY, 5, "");
    OffsetShift shift = restore(TUESDAY, 20);

    assertThat(shift.resume(7, -1, TABLE, 0, 0)).hasValue(7);
    assertThat(shift.resume(25, -1, TABLE, 0, 0)).hasValue(20);
    assertThat(shift.endOf(0, TABLE, 0)).hasValue(5);
  }

  @Test
  void anOffsetFarPastTheBackupGoesBackOnlyToItsEnd() {
    restore(MONDAY, 5);
    OffsetShift shift = restore(TUESDAY, 20);

    assertThat(shift.resume(base(MONDAY) + 4_000_000_000L, -1, TABLE, 0, 0)).hasValue(20);
    assertThat(shift.resume(base(MONDAY) + 100_000_000_000L, -1, TABLE, 0, 0))
        .as("the first offset of the name's eleventh table")
        .isEmpty();
    assertThat(shift.endOf(MONDAY, TABLE, 0)).hasValue(base(MONDAY) + 20);
  }

  @Test
  void anOffsetOfWhichTheBackupKnowsNothingGoesBackToTheEarliestRow() {
    OffsetShift shift = restore(TUESDAY, 20);

    assertThat(shift.resume(base(MONDAY) + 7, -1, TABLE, 0, 0)).isEmpty();
    assertThat(shift.resume(7, -1, TABLE, 0, 1)).isEmpty();
    assertThat(shift.resume(7, -1, new UUID(2, 2), 0, 0)).isEmpty();
  }

  @Test
  void soDoesAnOffsetOfAnotherTableOfTheSameName() {
    long origin = 10_000_000_000L;
    OffsetShift shift = restore(TUESDAY, origin + 20);

    assertThat(shift.resume(origin + 25, -1, TABLE, origin, 0)).hasValue(origin + 20);
    assertThat(shift.resume(2 * origin + 5, -1, TABLE, origin, 0)).isEmpty();
    assertThat(shift.resume(5, -1, TABLE, origin, 0)).isEmpty();
  }

  @Test
  void anOldOffsetMayExceedTheBaseIfItsTableBeginsHigh() {
    long origin = 100_000_000_000_000L;
    OffsetShift shift = restore(MONDAY + 60, origin + 20);
    long old = base(MONDAY) + origin + 25;

    assertThat(shift.isOld(old, TABLE, origin)).isTrue();
    assertThat(shift.resume(old, -1, TABLE, origin, 0)).isEmpty();
    assertThat(shift.isOld(shift.toKafka(origin), TABLE, origin)).isFalse();
  }

  @Test
  void aLeaderEpochCountsOnlyIfTheOffsetCanBeOfIt() {
    OffsetShift shift = restore(TUESDAY, 20);
    long current = shift.toKafka(30);

    assertThat(shift.resume(current, 0, TABLE, 0, 0)).hasValue(30);
    assertThat(shift.resume(current, TUESDAY, TABLE, 0, 0)).hasValue(30);
    assertThat(shift.resume(current, MONDAY, TABLE, 0, 0)).isEmpty();
    assertThat(shift.resume(base(TUESDAY + 60), TUESDAY + 60, TABLE, 0, 0)).isEmpty();
  }

  private static long base(int epoch) {
    return (long) epoch << 32;
  }

  private OffsetShift restore(int epoch, long end) {
    return restore(epoch, end, ", \"offset_base\": " + base(epoch));
  }

  private OffsetShift restore(int epoch, long end, String more) {
    String record =
        "{\"format\": 1, \"epoch\": %d, \"running\": [], \"offsets\": {\"%s\": [%d]}%s}"
            .formatted(epoch, TABLE, end, more);
    loop.await(storage.put("restores/" + epoch, record.getBytes(UTF_8)));
    return new OffsetShift(loop.await(Restores.load(storage)));
  }
}
