package dev.firth.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Crc;
import dev.firth.runtime.Futures;
import dev.firth.runtime.SummedBody;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A store in memory that answers at once. Its ETags are content hashes, as S3's are. */
public final class MemoryStore implements Store {
  private record Stored(Blob blob, long modifiedMs) {}

  private final NavigableMap<String, Stored> objects = new TreeMap<>();
  private final LongSupplier wallMs;

  public MemoryStore(LongSupplier wallMs) {
    this.wallMs = wallMs;
  }

  @Override
  public synchronized CompletableFuture<Optional<Blob>> get(String key) {
    return completedFuture(find(key));
  }

  @Override
  public synchronized CompletableFuture<Optional<Blob>> getRange(
      String key, long offset, int length) {
    return completedFuture(find(key).map(blob -> range(blob, offset, length)));
  }

  @Override
  public synchronized CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
    return completedFuture(find(key).map(b -> b.etag().equals(known.etag()) ? known : b));
  }

  @Override
  public synchronized CompletableFuture<Void> put(String key, ByteBuf body) {
    store(key, body);
    return Futures.done();
  }

  @Override
  public synchronized CompletableFuture<PutResult> putIf(
      String key, @Nullable String etag, ByteBuf body) {
    boolean holds = find(key).map(Blob::etag).equals(Optional.ofNullable(etag));
    return completedFuture(holds ? new PutResult.Won(store(key, body)) : new PutResult.Lost());
  }

  @Override
  public synchronized CompletableFuture<List<Listed>> list(String prefix, String after) {
    boolean fromPrefix = prefix.compareTo(after) > 0;
    return completedFuture(
        objects.tailMap(fromPrefix ? prefix : after, fromPrefix).entrySet().stream()
            .takeWhile(e -> e.getKey().startsWith(prefix))
            .limit(PAGE)
            .map(
                e ->
                    new Listed(
                        e.getKey(),
                        e.getValue().blob().objectSize(),
                        e.getValue().modifiedMs(),
                        e.getValue().blob().etag()))
            .toList());
  }

  @Override
  public synchronized CompletableFuture<Void> delete(List<String> keys) {
    keys.forEach(objects::remove);
    return Futures.done();
  }

  @Override
  public String root() {
    return "s3://memory/firth/";
  }

  private Optional<Blob> find(String key) {
    return Optional.ofNullable(objects.get(key)).map(Stored::blob);
  }

  private String store(String key, ByteBuf body) {
    byte[] bytes = ByteBufUtil.getBytes(body);
    if (Crc.of(ByteBuffer.wrap(bytes)) != SummedBody.crcOf(body)) {
      throw new IllegalArgumentException("The body of " + key + " fails its checksum");
    }
    String etag = UUID.nameUUIDFromBytes(bytes).toString();
    objects.put(key, new Stored(new Blob(bytes, etag, bytes.length), wallMs.getAsLong()));
    return etag;
  }

  private static Blob range(Blob blob, long offset, int length) {
    int size = blob.bytes().length;
    int from = Math.clamp(offset < 0 ? size + offset : offset, 0, size);
    int to = Math.clamp((long) from + length, from, size);
    return new Blob(Arrays.copyOfRange(blob.bytes(), from, to), blob.etag(), size);
  }
}
