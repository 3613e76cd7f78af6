package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that share a store with a limit on writes, over which it refuses the excess share. */
class RequestBudgetTest {
  private static final int LIMIT = 3_500;
  private static final long TRIP_MS = 100;

  private final ManualLoop loop = new ManualLoop(1);
  private final int[] sentByTenth = new int[10_000];
  private final Map<String, Long> longestMs = new TreeMap<>();
  private final Map<String, Integer> done = new TreeMap<>();
  private Predicate<String> refuses = _ -> overTheLimit();
  private long sent;
  private long refused;
  private int names;

  @Test
  void aCleanUpDeletesAtNearlyTheStoresRateAndHoldsNoCommitUp() {
    Storage node = node();
    offer(node, "heads/", 100);
    offer(node(), "heads/", 500);
    long startMs = loop.nowMs();

    List<String> part = IntStream.range(0, 12_000).mapToObj(i -> "old/" + i).toList();
    loop.await(
        Futures.each(
            IntStream.range(0, 16).boxed().toList(), _ -> node.at(Priority.CLEANUP).delete(part)));

    long idealMs = 16 * 12_000 * 1_000L / (LIMIT - 600);
    assertThat(loop.nowMs() - startMs).isBetween(idealMs, idealMs * 14 / 10);
    assertThat(refused).isLessThan(sent / 15);
    assertThat(longestMs.get("heads/")).isLessThan(2_000);
  }

  @Test
  void overTheLimitFlushesWaitWhileLogsAndCommitsGoOn() {
    for (int i = 0; i < 3; i++) {
      Storage node = node();
      offer(node, "logs/", 20);
      offer(node, "heads/", 500);
      keepOut(node.at(Priority.FLUSH), "files/", 512);
      keepOut(node.at(Priority.UPKEEP), "merged/", 8);
    }
    settle();
    loop.advance(30_000);

    assertThat(refused).isLessThan(sent / 10);
    assertThat(sent - refused).isGreaterThan(30L * LIMIT * 9 / 10);
    assertThat(longestMs.get("logs/")).isLessThan(800);
    assertThat(longestMs.get("heads/")).isLessThan(1_200);
    assertThat(done.get("merged/")).isGreaterThan(30 * 100);
  }

  @Test
  void aStoreThatRefusesHalfWhateverItIsSentStillGetsAllUrgentWork() {
    refuses = _ -> loop.random().nextBoolean();
    offer(node(), "heads/", 1_000);
    settle();
    loop.advance(52_000);

    assertThat(done.get("heads/")).isGreaterThan(49_000);
    assertThat(longestMs.get("heads/")).isLessThan(7_000);
  }

  @Test
  void keysThatAreAlwaysRefusedSlowNoOthers() {
    refuses = key -> key.startsWith("stuck/");
    Storage node = node();
    offer(node, "heads/", 1_000);
    keepOut(node, "stuck/", 300);
    settle();
    loop.advance(15_000);

    assertThat(longestMs.get("heads/")).isEqualTo(TRIP_MS);
  }

  @Test
  void theLimitIsForgottenOnceTheStoreTakesEverything() {
    Storage node = node();
    keepOut(node, "heads/", 1_000);
    settle();
    assertThat(node.lossy()).isTrue();

    refuses = _ -> false;
    settle();
    settle();
    loop.advance(1_000);

    assertThat(longestMs.get("heads/")).isEqualTo(TRIP_MS);
    assertThat(node.lossy()).isFalse();
  }

  private void settle() {
    loop.advance(10_000);
    sent = 0;
    refused = 0;
    longestMs.clear();
    done.clear();
  }

  private void offer(Storage node, String folder, int perSecond) {
    for (int i = 0; i < perSecond / 20; i++) {
      var _ = put(node, folder);
    }
    loop.schedule(50, () -> offer(node, folder, perSecond));
  }

  private void keepOut(Storage node, String folder, int requests) {
    for (int i = 0; i < requests; i++) {
      var _ = put(node, folder).whenComplete((_, _) -> keepOut(node, folder, 1));
    }
  }

  private CompletableFuture<Void> put(Storage node, String folder) {
    long startMs = loop.nowMs();
    return node.put(folder + names++, new byte[1])
        .thenRun(
            () -> {
              longestMs.merge(folder, loop.nowMs() - startMs, Math::max);
              done.merge(folder, 1, Integer::sum);
            });
  }

  private Storage node() {
    return new Storage(
        loop,
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, _, arguments) ->
                    arguments[0] instanceof List<?> keys
                        ? delete(keys)
                        : putIf((String) arguments[0])));
  }

  private CompletableFuture<PutResult> putIf(String key) {
    PutResult result =
        takes(key) ? new PutResult.Won("etag") : new PutResult.Unknown("SlowDown", true);
    return loop.sleep(TRIP_MS).thenApply(_ -> result);
  }

  private CompletableFuture<Void> delete(List<?> keys) {
    List<String> left = new ArrayList<>();
    keys.stream().map(String::valueOf).filter(key -> !takes(key)).forEach(left::add);
    return loop.sleep(TRIP_MS + keys.size())
        .thenRun(
            () -> {
              if (!left.isEmpty()) {
                throw StoreException.slowDown("SlowDown").leaving(left);
              }
            });
  }

  private boolean takes(String key) {
    boolean refusal = refuses.test(key);
    sent++;
    refused += refusal ? 1 : 0;
    return !refusal;
  }

  private boolean overTheLimit() {
    int now = (int) (loop.nowMs() / 100);
    sentByTenth[now]++;
    int rate = IntStream.rangeClosed(Math.max(0, now - 9), now).map(i -> sentByTenth[i]).sum();
    return loop.random().nextDouble() * rate > LIMIT;
  }
}
