package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Workers and nodes of an earlier release write to the store after the upgrade. */
final class EarlierWritersTest {
  private static final String HEADS = "catalog/tables/fleet/";

  private final ManualLoop loop;
  private final MemoryStore store;
  private final LoneNode node;

  EarlierWritersTest() throws IOException {
    StoreDump dump = read("0.2.0");
    loop = new ManualLoop(2, dump.lastModifiedMs() + 3_600_000);
    store = dump.restore(loop::wallMs);
    node = new LoneNode("upgraded", loop, store);
  }

  @Test
  @ExpectedToFail(
      value = "The table names the worker's own file, of which there is no copy",
      withExceptions = AssertionError.class)
  void committedRowsOutlastAWorkerThatWritesItsFileAgain() {
    List<String> files =
        keysUnder(store, "tables/").stream()
            .filter(key -> key.matches(".*/_imports/.*parquet"))
            .toList();
    // The open import's file has another row, and the same length.
    byte[] other = bytes(store, files.getFirst());
    loop.advance(10 * LoneNode.GRACE_MS);

    files.forEach(file -> store.put(file, Unpooled.wrappedBuffer(other)).join());

    Table history = node.load("history");
    assertThat(LoneNode.rows(history, history.currentSnapshot().snapshotId()))
        .map(row -> row.getField("n"))
        .containsExactly(100L);
  }

  /** It makes the puts with which that release made a table, under a name that is unused. */
  @Test
  @ExpectedToFail(
      value = "An old node is stopped by a head's format, and an unused name has no head",
      withExceptions = AssertionError.class)
  void aNodeOfTheFirstReleaseThatWakesMakesNoTable() throws IOException {
    MemoryStore old = read("0.1.0").restore(loop::wallMs);

    keysUnder(old, "tables/")
        .forEach(key -> store.put(key, Unpooled.wrappedBuffer(bytes(old, key))).join());
    store.putIf(HEADS + "late", null, Unpooled.wrappedBuffer(bytes(old, HEADS + "history"))).join();

    assertThat(node.catalog("GET namespaces/fleet/tables", "").findValuesAsText("name"))
        .containsExactly("events", "history");
  }

  private static StoreDump read(String release) throws IOException {
    return StoreDump.read(Path.of("src/test/resources/stores", release + ".jsonl"));
  }

  private static List<String> keysUnder(MemoryStore store, String prefix) {
    return store.list(prefix, "").join().stream().map(object -> object.key()).toList();
  }

  private static byte[] bytes(MemoryStore store, String key) {
    return store.get(key).join().orElseThrow().bytes();
  }
}
