package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ages of objects on a store whose clock is stepped. */
class StoreClockTest {
  private static final long AGE_MS = 1_200_000;
  private static final long DAY_MS = 86_400_000;

  private final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);
  private final Storage storage = new Storage(loop, new MemoryStore(this::stamp));
  private final StoreClock clock = new StoreClock(loop, storage);
  private long errorMs;
  private int puts;

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, 0, DAY_MS})
  void aStepBetweenAReadingAndAPutChangesNoAge(long stepMs) {
    loop.await(clock.read());
    errorMs = stepMs;
    loop.advance(100);

    assertAgesFromNow(put("a"));
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, DAY_MS})
  void norDoesOneAfterTheObjectWasSeen(long stepMs) {
    Listed object = put("a");
    assertThat(hasAged(object)).isFalse();
    errorMs = stepMs;

    assertAgesFromNow(object);
  }

  @Test
  void oldObjectsAreDueAtOnceOnANewNodeAndShareAReading() {
    List<Listed> objects = IntStream.range(0, 10).mapToObj(n -> put("a" + n)).toList();
    loop.advance(AGE_MS + 2_000);
    puts = 0;

    assertThat(loop.await(Futures.map(objects, one -> clock.hasAged(one, AGE_MS))))
        .containsOnly(true);
    assertThat(puts).isOne();
  }

  @Test
  void aStepAheadBeforeANodesFirstReadingAgesNothing() {
    Listed object = put("a");
    errorMs = DAY_MS;

    assertAgesFromNow(object);
  }

  private void assertAgesFromNow(Listed object) {
    for (int sweep = 0; sweep < 4; sweep++) {
      assertThat(hasAged(object)).isFalse();
      loop.advance(AGE_MS / 4);
    }
    loop.advance(2_000);
    assertThat(hasAged(object)).isTrue();
  }

  private boolean hasAged(Listed object) {
    return loop.await(clock.hasAged(object, AGE_MS));
  }

  private Listed put(String key) {
    loop.await(storage.put(key, new byte[0]));
    return loop.await(storage.list(key)).getFirst();
  }

  private long stamp() {
    puts++;
    return loop.wallMs() + errorMs;
  }
}
