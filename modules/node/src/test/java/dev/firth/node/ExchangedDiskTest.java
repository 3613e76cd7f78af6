package dev.firth.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;

/** A store on which a swap can create its object, as MinIO's can, gets an empty disk. */
final class ExchangedDiskTest {
  private final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);
  private final MemoryStore right = new MemoryStore(loop::wallMs);
  private MemoryStore disk = right;
  private boolean exchangeInNextHeartbeat;

  @Test
  void aHeartbeatThatLandsOnTheEmptyDiskDoesNotMakeItTheRightOne() {
    LoneNode node = new LoneNode("node", loop, new LaxStore());
    node.catalog("POST namespaces", "{'namespace': ['fleet']}");
    node.catalog(
        "POST namespaces/fleet/tables",
        """
        {'name': 't', 'properties': {'firth.bucket-key': 'n', 'firth.buckets': '1'},
         'schema': {'type': 'struct',
         'fields': [{'id': 1, 'name': 'n', 'type': 'long', 'required': true}]}}""");
    node.write("t", "first", "{'n': 1}");
    loop.advance(3_000);
    Share second = node.share("t", "second", Place.ALONE, "{'n': 1}");

    exchangeInNextHeartbeat = true;
    while (exchangeInNextHeartbeat) {
      loop.advance(1);
    }

    for (int tries = 0; tries < 3; tries++) {
      CompletableFuture<Answer> answer = node.submit(second);
      loop.advance(20_000);
      assertThat(answer.getNow(null)).isInstanceOf(Answer.Refusal.class);
    }

    disk = right;
    loop.advance(60_000);
    assertThat(node.write("t", "second", "{'n': 1}").duplicate()).isFalse();
    loop.advance(10_000);
    Table table = node.load("t");
    assertThat(LoneNode.rows(table, table.currentSnapshot().snapshotId())).hasSize(2);
  }

  /** It looks for an object before it swaps it, as the S3 client does on such a store. */
  private final class LaxStore implements Store {
    @Override
    public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
      if (etag != null && get(key).join().isEmpty()) {
        return completedFuture(new PutResult.Lost());
      } else if (exchangeInNextHeartbeat && key.startsWith("nodes/")) {
        exchangeInNextHeartbeat = false;
        disk = new MemoryStore(loop::wallMs);
        return disk.putIf(key, null, body);
      }
      return disk.putIf(key, etag, body);
    }

    @Override
    public boolean swapsMayCreate() {
      return true;
    }

    @Override
    public CompletableFuture<Optional<Blob>> get(String key) {
      return disk.get(key);
    }

    @Override
    public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
      return disk.getRange(key, offset, length);
    }

    @Override
    public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
      return disk.refresh(key, known);
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuf body) {
      return disk.put(key, body);
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after) {
      return disk.list(prefix, after);
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
      return disk.delete(keys);
    }

    @Override
    public String root() {
      return disk.root();
    }
  }
}
