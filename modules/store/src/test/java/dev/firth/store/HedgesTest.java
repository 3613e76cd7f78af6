package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HedgesTest {
  private static final long LARGE = 30 << 20;
  private static final long SMALL = 1_000;

  private static final byte[] BODY = new byte[(int) LARGE];

  private final Hedges hedges = new Hedges(3);
  private final ManualLoop loop = new ManualLoop(1);
  private final Map<String, Integer> sent = new HashMap<>();
  private long takesMs;

  /** On a store that takes only puts, each in the same time. */
  private final Storage storage =
      new Storage(
          loop,
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(),
                  new Class<?>[] {Store.class},
                  (_, _, arguments) -> {
                    sent.merge((String) arguments[0], 1, Integer::sum);
                    return loop.sleep(takesMs).thenApply(_ -> new PutResult.Won("etag"));
                  }));

  @Test
  void aLullOnAFullLinkLetsNoLargeCopyGo() {
    assertThat(hedges.trySpend(LARGE)).isTrue();
    for (int i = 0; i < 100; i++) {
      hedges.succeeded(0, 4_000, LARGE);
    }
    hedges.succeeded(0, 300, LARGE);

    assertThat(hedges.trySpend(LARGE)).isFalse();
  }

  @Test
  void onAFullLinkLargeCopiesStopWhileAStuckSmallRequestIsStillSentAgain() {
    for (int i = 0; i < 10; i++) {
      put("large", LARGE, 10_000);
      for (int small = 0; small < 500; small++) {
        put("small", SMALL, 10);
      }
    }
    assertThat(sent.get("large")).as("one copy, before any has ended late").isEqualTo(11);

    put("stuck", SMALL, 600);
    assertThat(sent.get("stuck")).isEqualTo(2);
  }

  @Test
  void whileEveryRequestIsLateNoCopiesAreEarned() {
    for (int i = 0; i < 100; i++) {
      put("early", SMALL, 800);
    }
    put("large", LARGE, 10_000);
    for (int i = 0; i < 100; i++) {
      put("late", SMALL, 800);
      put("late", LARGE, 10_000);
    }

    assertThat(sent.get("late")).isEqualTo(200);
  }

  @Test
  void copiesAreATenthOfWhatEndsOnTime() {
    int copies = 0;
    for (int i = 0; i < 1_000; i++) {
      hedges.succeeded(0, 100, i % 2 == 0 ? LARGE : SMALL);
      copies += hedges.trySpend(LARGE) ? 1 : 0;
    }

    assertThat(copies).isBetween(50, 53);
  }

  @Test
  void aLongCalmSavesUpOnlyAFewCopies() {
    for (int i = 0; i < 1_000; i++) {
      hedges.succeeded(0, 100, LARGE);
    }
    int copies = 0;
    while (hedges.trySpend(SMALL)) {
      copies++;
    }

    assertThat(copies).isEqualTo(3);
  }

  @Test
  void aLargePutIsHedgedSoonAfterItsBodyHasBeenSent() {
    List<String> tries = new ArrayList<>();
    long startMs = loop.nowMs();
    Store network =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {NetworkStore.class},
                (self, method, arguments) -> {
                  if (method.getName().equals("forTry")) {
                    tries.add((loop.nowMs() - startMs) + " ms, new connection: " + arguments[0]);
                    loop.schedule(1_000, (Runnable) arguments[1]);
                    return self;
                  }
                  long answerMs = tries.size() == 1 ? 5_000 : 1_100;
                  return loop.sleep(answerMs).thenApply(_ -> new PutResult.Won("etag"));
                });

    loop.await(new Storage(loop, network).put("large", Unpooled.wrappedBuffer(BODY)));

    assertThat(tries)
        .containsExactly("0 ms, new connection: false", "1450 ms, new connection: true");
  }

  @Test
  void lateDataFilesLeaveTheLogItsHedges() {
    for (int i = 0; i < 100; i++) {
      put("late.parquet", 4 << 20, 3_000);
    }

    put("logs/straggler", 4 << 20, 1_000);

    assertThat(sent.get("logs/straggler")).isEqualTo(2);
  }

  @Test
  void putsThatWereALittleLateLeaveACopyForAStraggler() {
    for (int i = 0; i < 100; i++) {
      put("logs/quick", 1 << 20, 100);
      put("logs/quick", 1 << 20, 100);
      put("logs/late", 4 << 20, 900);
    }
    assertThat(sent.get("logs/late")).as("the budget has run out").isLessThan(190);

    put("logs/straggler", 4 << 20, 5_000);

    assertThat(sent.get("logs/straggler")).isEqualTo(2);
  }

  @Test
  void aRequestIsLateAfterTwiceTheUsualTime() {
    for (int i = 0; i < 200; i++) {
      put("quick", SMALL, 100);
    }
    put("late on a quick store", SMALL, 300);
    for (int i = 0; i < 200; i++) {
      put("slow", SMALL, 400);
    }
    put("in time on a slow store", SMALL, 700);

    assertThat(sent)
        .containsEntry("late on a quick store", 2)
        .containsEntry("in time on a slow store", 1);
  }

  private void put(String key, long bytes, long ms) {
    takesMs = ms;
    loop.await(storage.put(key, Unpooled.wrappedBuffer(BODY, 0, (int) bytes)));
  }
}
