package dev.firth.ids;

import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A store that takes 50 to 200 ms of its loop's time, counts requests and can refuse them. */
final class SlowStore implements Store {
  final MemoryStore memory;
  int reads;
  int puts;
  double refusals;
  private final Loop loop;

  SlowStore(Loop loop) {
    this.loop = loop;
    this.memory = new MemoryStore(loop::wallMs);
  }

  private <T> CompletableFuture<T> later(Supplier<CompletableFuture<T>> request) {
    boolean refused = loop.random().nextDouble() < refusals;
    return loop.sleep(loop.random().nextLong(50, 201))
        .thenCompose(
            _ ->
                refused
                    ? CompletableFuture.failedFuture(new StoreException("refused", false))
                    : request.get());
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    return getRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    reads++;
    return later(() -> memory.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return get(key);
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    puts++;
    return later(() -> memory.put(key, body));
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
    puts++;
    return later(() -> memory.putIf(key, etag, body));
  }

  @Override
  public CompletableFuture<List<Listed>> list(String prefix, String after) {
    return later(() -> memory.list(prefix, after));
  }

  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    return later(() -> memory.delete(keys));
  }

  @Override
  public String root() {
    return memory.root();
  }
}
