package dev.firth.cluster;

import dev.firth.cluster.ingest.Coordination;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.ids.StoredWriteIds;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Blob;
import dev.firth.store.Level;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.PutResult;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** Parts of a world for tests that need no catalog and no peers. */
public final class Fixtures {
  private Fixtures() {}

  public static Context context(Loop loop, Store store, String id) {
    return context(loop, store, id, null);
  }

  public static Context context(Loop loop, Store store, String id, Peers peers) {
    return context(loop, store, id, peers, 1 << 30);
  }

  public static Context context(Loop loop, Store store, String id, Peers peers, long bufferBytes) {
    return new Context(
        new Member(id, id, "http://" + id, "grpc://" + id, null, Level.ofThisRelease()),
        new Lifetime(loop),
        loop,
        new ClusterClock(loop),
        new Storage(loop, store),
        peers,
        UnpooledByteBufAllocator.DEFAULT,
        onlyForUploads(),
        new Counters(),
        new Overload(loop, new Counters()),
        bufferBytes,
        false);
  }

  private static StreamTables onlyForUploads() {
    InvocationHandler handler =
        (_, method, _) -> {
          if (!method.getName().equals("takesStoredEntries")) {
            throw new UnsupportedOperationException(method.getName());
          }
          return true;
        };
    return (StreamTables)
        Proxy.newProxyInstance(
            StreamTables.class.getClassLoader(), new Class<?>[] {StreamTables.class}, handler);
  }

  /** An owner of buckets that is sent no writes to coordinate. */
  public static Ingest ingest(Context context) {
    var ids = new StoredWriteIds(context.loop(), context.storage(), context.self().id(), 1 << 20);
    return new Ingest(context, ids, () -> true, _ -> new NoCoordination());
  }

  private static final class NoCoordination implements Coordination {
    @Override
    public void add(Share sent, Share sorted, long waitedMs, Consumer<Answer> callback) {
      throw new AssertionError(sent.id() + " is not a plain write");
    }

    @Override
    public boolean has(long ticket) {
      return false;
    }

    @Override
    public boolean isEmpty() {
      return true;
    }

    @Override
    public boolean isBackedUp() {
      return false;
    }
  }

  /** A table of two buckets. Rows of schema 0 can be logged, but not flushed. */
  public static KnownTable table(TableRef ref) {
    Schema schema = new Schema(1, Types.NestedField.required(1, "key", Types.LongType.get()));
    StreamLayout layout =
        new StreamLayout(Map.of(1, schema), 1, PartitionSpec.unpartitioned(), 1, 2);
    return new KnownTable(
        new StreamTable(ref, layout, "", List.of(0L, 0L)), () -> 0, new SchemaRoom(0), _ -> {});
  }

  /** A table of one bucket. */
  public static KnownTable table(TableRef ref, StreamLayout layout) {
    return new KnownTable(
        new StreamTable(ref, layout, "", List.of(0L)), () -> 0, new SchemaRoom(0), _ -> {});
  }

  /** A store that counts requests, and can delay them or hold those for one key. */
  public static final class HoldingStore implements Store {
    private final Loop loop;
    private final Store behind;
    private final long maxDelayMs;
    private CompletableFuture<Void> released = new CompletableFuture<>();
    private List<String> heldPrefixes = List.of();
    private long requests;

    public HoldingStore(Loop loop) {
      this(loop, new MemoryStore(loop::wallMs), 0);
    }

    public HoldingStore(Loop loop, Store behind, long maxDelayMs) {
      this.loop = loop;
      this.behind = behind;
      this.maxDelayMs = maxDelayMs;
    }

    public void hold(String... prefixes) {
      heldPrefixes = List.of(prefixes);
      released = new CompletableFuture<>();
    }

    public void release() {
      heldPrefixes = List.of();
      released.complete(null);
    }

    public Store behind() {
      return behind;
    }

    public long requests() {
      return requests;
    }

    private <T> CompletableFuture<T> pass(String key, Supplier<CompletableFuture<T>> request) {
      requests++;
      boolean held = heldPrefixes.stream().anyMatch(key::startsWith);
      long halfMs = loop.random().nextLong(maxDelayMs / 4, maxDelayMs + 1) / 2;
      return (held ? released : loop.sleep(halfMs))
          .thenCompose(_ -> request.get())
          .thenCombine(loop.sleep(2 * halfMs), (answer, _) -> answer);
    }

    @Override
    public CompletableFuture<Optional<Blob>> get(String key) {
      return pass(key, () -> behind.get(key));
    }

    @Override
    public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
      return pass(key, () -> behind.getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
      return pass(key, () -> behind.refresh(key, known));
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuf body) {
      ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
      return pass(key, () -> behind.put(key, copy));
    }

    @Override
    public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
      ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
      return pass(key, () -> behind.putIf(key, etag, copy));
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after) {
      return pass(prefix, () -> behind.list(prefix, after));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
      return pass("", () -> behind.delete(keys));
    }

    @Override
    public String root() {
      return behind.root();
    }
  }
}
