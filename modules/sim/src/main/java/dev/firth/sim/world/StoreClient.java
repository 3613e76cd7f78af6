package dev.firth.sim.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.sim.world.Request.Verb;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.Store;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One process's way to the simulated store. */
final class StoreClient implements Store {
  private static final byte[] NO_BODY = {};

  private final SimStore store;
  private final @Nullable Host host;

  StoreClient(SimStore store, @Nullable Host host) {
    this.store = store;
    this.host = host;
  }

  @Override
  public CompletableFuture<Optional<Blob>> get(String key) {
    return read(key, blob -> blob);
  }

  @Override
  public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
    return read(
        key,
        blob -> {
          int size = blob.bytes().length;
          int from = Math.clamp(offset < 0 ? size + offset : offset, 0, size);
          int to = Math.clamp((long) from + length, from, size);
          return new Blob(Arrays.copyOfRange(blob.bytes(), from, to), blob.etag(), size);
        });
  }

  @Override
  public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return read(key, blob -> blob.etag().equals(known.etag()) ? known : blob);
  }

  @Override
  public CompletableFuture<Void> put(String key, ByteBuf body) {
    Request request = new Request(host, Verb.PUT, key, ByteBufUtil.getBytes(body));
    return store.submit(request, () -> store.write(request), _ -> "").thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<PutResult> putIf(String key, @Nullable String etag, ByteBuf body) {
    Request request = new Request(host, Verb.PUT_IF, key, ByteBufUtil.getBytes(body));
    return store
        .<PutResult>submit(
            request,
            () ->
                Objects.equals(etag, store.read(key) instanceof Blob blob ? blob.etag() : null)
                    ? new PutResult.Won(store.write(request))
                    : new PutResult.Lost(),
            result -> result instanceof PutResult.Won ? "won " + text(request.body()) : "lost")
        .exceptionally(PutResult.Unknown::after);
  }

  @Override
  public CompletableFuture<List<Listed>> list(String prefix, String after) {
    return store.submit(
        new Request(host, Verb.LIST, prefix, NO_BODY),
        () -> store.list(prefix, after),
        page -> page.size() + " keys");
  }

  /** A batch is no transaction: its halves meet their fates apart. */
  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    int half = keys.size() / 2;
    return half == 0
        ? deleteAtOnce(keys)
        : Futures.each(
            List.of(keys.subList(0, half), keys.subList(half, keys.size())), this::deleteAtOnce);
  }

  private CompletableFuture<Void> deleteAtOnce(List<String> keys) {
    Request request = new Request(host, Verb.DELETE, keys.getFirst(), NO_BODY);
    return store
        .submit(
            request,
            () -> {
              keys.forEach(key -> store.delete(request, key));
              return keys.size();
            },
            count -> count + " keys")
        .thenAccept(_ -> {});
  }

  @Override
  public String root() {
    return SimStore.ROOT;
  }

  private CompletableFuture<Optional<Blob>> read(String key, UnaryOperator<Blob> view) {
    return store.submit(
        new Request(host, Verb.GET, key, NO_BODY),
        () -> Optional.ofNullable(store.find(key)).map(view),
        found -> found.isPresent() ? "" : "absent");
  }

  private static String text(byte[] body) {
    return body.length > 0 && body[0] == '{'
        ? new String(body, 0, Math.min(body.length, 400), UTF_8)
        : body.length + " bytes";
  }
}
