package dev.firth.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A store in memory whose requests take simulated time, are counted, and can go wrong. */
final class SlowStore implements Store {
  final MemoryStore memory;
  boolean latency = true;
  int slowdown = 1;

  /** The share of requests that take effect and then lose their reply. */
  double lostReplies;

  /** The keys whose conditional puts are refused for good. */
  Predicate<String> refuse = _ -> false;

  /** The keys whose reads fail, and how. */
  final Map<String, StoreException> unreadable = new HashMap<>();

  /** How far its clock is behind the nodes'. */
  long behindMs;

  /** Is told the key of each read. */
  Consumer<String> onRead = _ -> {};

  /** What a key's conditional put waits for. */
  Function<String, CompletableFuture<Void>> beforePut = _ -> completedFuture(null);

  long puts;
  long gets;
  long putBytes;

  /** The most that reads of whole objects have had on their way at once. */
  long mostBytesBeingRead;

  private long bytesBeingRead;

  private final ManualLoop loop;

  SlowStore(ManualLoop loop) {
    this.loop = loop;
    memory = new MemoryStore(() -> loop.wallMs() - behindMs);
  }

  void putNow(String key, byte[] bytes) {
    memory.put(key, Unpooled.wrappedBuffer(bytes)).join();
  }

  List<String> keys(String prefix) {
    List<String> keys = new ArrayList<>();
    List<Listed> page;
    do {
      page = memory.list(prefix, keys.isEmpty() ? "" : keys.getLast()).join();
      page.forEach(listed -> keys.add(listed.key()));
    } while (!page.isEmpty());
    return keys;
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    long size = memory.get(key).join().map(Blob::objectSize).orElse(0L);
    bytesBeingRead += size;
    mostBytesBeingRead = Math.max(mostBytesBeingRead, bytesBeingRead);
    return read(key, () -> memory.get(key)).whenComplete((_, _) -> bytesBeingRead -= size);
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    return read(key, () -> memory.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return read(key, () -> memory.refresh(key, known));
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    ByteBuf copy = count(body);
    return slowly(() -> memory.put(key, copy));
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
    if (refuse.test(key)) {
      return failedFuture(new StoreException("refused", false));
    }
    ByteBuf copy = count(body);
    return beforePut
        .apply(key)
        .thenCompose(_ -> slowly(() -> memory.putIf(key, etag, copy)))
        .exceptionally(_ -> new PutResult.Unknown("lost"));
  }

  @Override
  public CompletableFuture<List<Listed>> list(String prefix, String after) {
    puts++;
    return slowly(() -> memory.list(prefix, after));
  }

  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    return slowly(() -> memory.delete(keys));
  }

  @Override
  public String root() {
    return memory.root();
  }

  private <T> CompletableFuture<T> read(String key, Supplier<CompletableFuture<T>> request) {
    gets++;
    onRead.accept(key);
    return slowly(
        () -> unreadable.containsKey(key) ? failedFuture(unreadable.get(key)) : request.get());
  }

  private ByteBuf count(ByteBuf body) {
    puts++;
    putBytes += body.readableBytes();
    return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
  }

  private <T> CompletableFuture<T> slowly(Supplier<CompletableFuture<T>> request) {
    long halfMs = latency ? loop.random().nextLong(25, 101) * slowdown : 0;
    boolean lost = loop.random().nextDouble() < lostReplies;
    return loop.sleep(halfMs)
        .thenCompose(_ -> request.get())
        .thenCompose(
            value ->
                loop.sleep(halfMs)
                    .thenCompose(
                        _ ->
                            lost
                                ? failedFuture(new StoreException("lost", true))
                                : completedFuture(value)));
  }
}
