package dev.firth.standin;

import static dev.firth.standin.Stores.body;
import static dev.firth.standin.Stores.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.standin.admin.Counts;
import dev.firth.standin.admin.Fault;
import dev.firth.standin.admin.Latency;
import dev.firth.standin.admin.StandInAdmin;
import dev.firth.store.PutResult;
import dev.firth.store.StoreProbe;
import dev.firth.store.s3.S3Store;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FaultsTest {
  @TempDir Path directory;
  private List<StandIn> processes;
  private StandInAdmin admin;
  private S3Store store;

  @BeforeEach
  void start() throws IOException {
    processes = Stores.startGroup(directory, Stores.freeEndpoints(2));
    admin = new StandInAdmin(processes.getLast().endpoint(), Stores.SECRET);
    store = Stores.client(processes.getFirst());
    // A client sends no put until the store has answered it once.
    store.get("key").join();
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    admin.close();
    for (StandIn process : processes) {
      process.close();
    }
  }

  @Test
  void aSlowDownOrAConflictIsUnknownAndStoresNothing() {
    for (Fault.Kind kind : List.of(Fault.Kind.SLOW_DOWN, Fault.Kind.CONFLICT)) {
      admin.setFaults(List.of(Fault.always(kind, 0)));
      assertUnknown("key");
      admin.setFaults(List.of());
      assertThat(text(store, "key")).isEmpty();
    }
  }

  @Test
  void aLostReplyIsUnknownAndStored() {
    admin.setFaults(List.of(Fault.always(Fault.Kind.LOST_REPLY, 0)));
    List<String> keys = List.of("a", "b", "c", "d", "e");
    keys.forEach(this::assertUnknown);
    admin.setFaults(List.of());
    keys.forEach(key -> assertThat(text(store, key)).contains("ours"));
  }

  @Test
  void aLatePutLandsAfterAReadHasMissedIt() throws Exception {
    admin.setFaults(List.of(Fault.always(Fault.Kind.LATE, 2_000)));
    assertUnknown("key");
    assertThat(text(store, "key")).isEmpty();
    Stores.eventually(() -> text(store, "key").isPresent());
  }

  @Test
  void aCutSilencesOneAccessKeyUntilItsRequestTimesOut() {
    admin.setFaults(List.of(new Fault(Fault.Kind.CUT, "tester", null, 1, 0)));
    CompletableFuture<PutResult> cut = store.putIf("key", null, body("ours"));
    try (S3Store other = Stores.client(processes.getFirst().endpoint(), "s3://firth", "other")) {
      assertThat(cut.join().toString()).contains("Unknown", "no answer");
      assertThat(text(other, "key")).isEmpty();
    }
  }

  @Test
  void latencyAndSlowTailsDelayRequests() {
    admin.setLatency(new Latency(100, 110));
    admin.setFaults(List.of(new Fault(Fault.Kind.SLOW, null, "slow/", 1, 300)));
    assertThat(millisToRead("fast/key")).isGreaterThanOrEqualTo(100);
    assertThat(millisToRead("a/slow/key")).isGreaterThanOrEqualTo(400);
  }

  @Test
  void countsEachRequestOnceAndFlagsRewrites() {
    for (int i = 0; i < 10; i++) {
      store.put("data/" + i, body("one")).join();
    }
    store.put("data/1", body("one")).join();
    store.put("data/2", body("two")).join();
    store.putIf("data/3", null, body("two")).join();
    store.get("data/4").join();
    store.list("data/", "").join();
    store.delete(List.of("data/5", "data/6", "data/7")).join();
    Counts counts = admin.counts();
    assertThat(counts.requests())
        .isEqualTo(Map.of("tester", Map.of("put", 13L, "get", 2L, "list", 1L, "delete", 1L)));
    assertThat(counts.rewritten()).containsExactly("data/2");
    assertThat(counts.lost()).isEqualTo(Map.of("data/", 1L));
    assertThat(counts.lateMs().values().stream().mapToLong(n -> n).sum()).isEqualTo(17);
  }

  @Test
  void theProbeAcceptsASoundStoreThatIsOnlyUnreliable() {
    admin.setFaults(
        Stream.of(Fault.Kind.SLOW_DOWN, Fault.Kind.CONFLICT, Fault.Kind.LOST_REPLY, Fault.Kind.LATE)
            .map(kind -> new Fault(kind, null, null, 0.1, 30))
            .toList());
    try (ThreadLoop loop = new ThreadLoop()) {
      assertThat(
              loop.call(
                  () ->
                      Futures.each(Collections.nCopies(30, store), s -> StoreProbe.check(loop, s))))
          .succeedsWithin(Duration.ofSeconds(50));
    }
  }

  private void assertUnknown(String key) {
    assertThat(store.putIf(key, null, body("ours")).join()).isInstanceOf(PutResult.Unknown.class);
  }

  private long millisToRead(String key) {
    long startNanos = System.nanoTime();
    store.get(key).join();
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
