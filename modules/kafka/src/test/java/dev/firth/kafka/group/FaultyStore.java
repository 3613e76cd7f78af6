package dev.firth.kafka.group;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import dev.firth.store.StoreException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's link to the store. Requests take time, and they or their answers may be lost or late.
 */
final class FaultyStore implements Store {
  /**
   * The part of all requests that fail. Half of those take effect all the same, some much later.
   */
  double failing;

  int puts;
  int reads;

  private final Store store;
  private final Loop world;
  private final Loop node;

  FaultyStore(Store store, Loop world, Loop node) {
    this.store = store;
    this.world = world;
    this.node = node;
  }

  private <T> CompletableFuture<T> trip(Supplier<CompletableFuture<T>> request) {
    if (world.random().nextDouble() >= failing) {
      return world
          .sleep(world.random().nextInt(5, 30))
          .thenCompose(_ -> request.get())
          .thenCompose(result -> node.sleep(10).thenApply(_ -> result));
    }
    if (world.random().nextBoolean()) {
      world.schedule(
          world.random().nextBoolean() ? 1 : world.random().nextInt(40_000),
          () -> request.get().join());
    }
    return node.sleep(world.random().nextInt(5, 500))
        .thenCompose(_ -> failedFuture(new StoreException("lost", true)));
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, @Nullable String etag, ByteBuf body) {
    puts++;
    return trip(() -> store.putIf(key, etag, body)).exceptionally(PutResult.Unknown::after);
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    return trip(() -> store.get(key));
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    return trip(() -> store.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    reads++;
    return trip(() -> store.refresh(key, known));
  }

  @Override
  public CompletableFuture<List<Listed>> list(String prefix, String after) {
    return trip(() -> store.list(prefix, after));
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    throw new AssertionError("Groups make only conditional puts");
  }

  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    throw new AssertionError("Groups delete nothing");
  }

  @Override
  public String root() {
    return store.root();
  }
}
