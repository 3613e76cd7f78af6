package dev.firth.imports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

/** How reports share a node's copies. */
class CopierTest {
  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final UnsteadyStore slow = new UnsteadyStore(loop, store);
  private final Copier copier = new Copier(loop, new Storage(loop, slow));

  @Test
  void partsOfManySmallFilesAreCopiedInTimeAndLetALaterOneBy() {
    var large = IntStream.range(0, 6).mapToObj(part -> copy(part, 9000, 500)).toList();
    var small = copy(6, 1, 500);

    loop.advance(2000);
    assertThat(small).isCompleted();
    loop.advance(28_000);
    assertThat(large).allMatch(part -> part.state() == Future.State.SUCCESS);
  }

  @Test
  void aStoreThatCopiesSideBySideGetsHundredsAtOnce() {
    slow.eachCopyBytesPerMs = 80_000;
    var other = copy(0, 2_000, 128 << 20);
    loop.await(copy(1, 2_000, 128 << 20));
    loop.await(other);

    assertThat(slow.mostCopying).isEqualTo(512);
    assertThat(loop.nowMs()).isLessThan(25_000);
  }

  @Test
  void aStoreThatIsFullGetsFewAtOnce() {
    slow.copiedBytesPerMs = 500_000;
    var part = copy(0, 1_000, 25 << 20);
    loop.advance(60_000);

    assertThat(part).isCompleted();
    assertThat(slow.mostCopying).isBetween(32, 64);
  }

  @Test
  void aStoreThatKeepsUpCopiesEachFileOnce() {
    assertEachFileIsCopiedOnceAt(100_000);
  }

  @Test
  void aSlowStoreCopiesEachFileOnce() {
    assertEachFileIsCopiedOnceAt(20_000);
  }

  @Test
  void aStoreThatIsFarSlowerCopiesEachFileOnce() {
    assertEachFileIsCopiedOnceAt(2_000);
  }

  @Test
  void aCopyThatNeverLandsIsMadeAgain() {
    slow.lostCopies = 1;
    var part = copy(0, 1, 25 << 20);

    loop.advance(40_000);

    assertThat(part).isCompletedWithValue(List.of(store.list("0/", "").join().getFirst().key()));
  }

  private void assertEachFileIsCopiedOnceAt(long bytesPerMs) {
    slow.copiedBytesPerMs = bytesPerMs;
    var part = copy(0, 32, 25 << 20);
    loop.advance(600_000);

    assertThat(store.list("0/", "").join().size()).as("copies on the store").isEqualTo(32);
    assertThat(part).isCompleted();
  }

  private CompletableFuture<List<String>> copy(int part, int count, long bytes) {
    String key = "written/" + part + ".parquet";
    store.put(key, Unpooled.wrappedBuffer(new byte[1])).join();
    String etag = store.get(key).join().orElseThrow().etag();
    Report report = new Report("a", List.of(), Map.of(), null, null, null);
    return copier.copy(
        Collections.nCopies(count, new Copier.Source(store.root() + key, etag, bytes)),
        new KeptCopies(part + "/", report, PartitionSpec.unpartitioned(), List.of()),
        new ReportProgress());
  }
}
