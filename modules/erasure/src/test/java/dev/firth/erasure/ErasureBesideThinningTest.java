package dev.firth.erasure;

import static dev.firth.erasure.ErasureTest.awaitState;
import static dev.firth.erasure.ErasureTest.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.SnapshotRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams push versions out of the recent ones faster than an erasure can write its root. */
class ErasureBesideThinningTest {
  private static final long GRACE_MS = 20_000;
  private static final long HOUR_MS = 3_600_000;

  private final OneNode node = new OneNode(GRACE_MS);
  private int written;

  /** The first age limit leaves the thinning to joins, and the second to new roots. */
  @ParameterizedTest
  @ValueSource(longs = {24 * HOUR_MS, 100})
  void itEndsThoughTheHistoryIsThinnedDuringEveryTry(long maxAgeMs) {
    Engine engine = tableThatKeeps(maxAgeMs);
    startErasing();
    writeVersions(12);
    node.loop.advance(GRACE_MS / 2);

    for (int i = 0; i < 5 && state().equals("expiring"); i++) {
      CompletableFuture<Void> root = holdNextRoot();
      writeVersions(12);
      root.complete(null);
      node.loop.advance(100);
    }

    assertThat(state()).isEqualTo("deleting");
    awaitState(node, "e", "erased");
    assertThat(engine.numbers()).hasSize(written);
  }

  @Test
  void oneThatIsBlockedKeepsNoVersionForLong() {
    Engine engine = tableThatKeeps(100);
    writeVersions(1);
    long tagged = engine.table().currentSnapshot().snapshotId();
    engine.change(next -> next.setRef("audit", SnapshotRef.tagBuilder(tagged).build()));
    writeVersions(1);
    startErasing();
    long sealed = engine.table().currentSnapshot().snapshotId();
    writeVersions(12);
    assertThat(engine.table().snapshot(sealed)).isNotNull();

    node.loop.advance(HOUR_MS);
    writeVersions(12);

    assertThat(state()).isEqualTo("expiring");
    assertThat(engine.table().snapshot(sealed)).isNull();
  }

  private Engine tableThatKeeps(long maxAgeMs) {
    return new Engine(
        node,
        "firth.recent-snapshots",
        "4",
        "firth.compaction.enabled",
        "false",
        "history.expire.max-snapshot-age-ms",
        String.valueOf(maxAgeMs));
  }

  /** No file has the rows, so the seal falls on an append, which a join can replace. */
  private void startErasing() {
    writeVersions(3);
    call(node, "PUT", "e", "{'where': ['robot=1']}");
    for (int i = 0; i < 600 && !state().equals("expiring"); i++) {
      node.loop.advance(100);
    }
  }

  /** With no stream writing and no gap left, the next manifest is the erasure's. */
  private CompletableFuture<Void> holdNextRoot() {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    CompletableFuture<Void> held = new CompletableFuture<>();
    List<String> manifests = new ArrayList<>();
    node.calls =
        (method, key) -> {
          if (method.equals("putIf") && key.endsWith(Keys.MANIFEST)) {
            manifests.add(key);
            reached.complete(null);
          }
        };
    node.manifestPuts =
        () -> manifests.getLast().equals(manifests.getFirst()) ? held : Futures.done();
    node.loop.await(reached);
    return held;
  }

  private void writeVersions(int count) {
    for (int i = 0; i < count; i++) {
      node.write(OneNode.SELF, "{'robot': 2, 'n': %d}".formatted(written++));
      node.loop.advance(500);
    }
  }

  private String state() {
    return call(node, "GET", "e", "").path("state").asText();
  }
}
