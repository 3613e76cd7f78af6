package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Compaction;
import dev.firth.compaction.Standing;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.BucketRows;
import dev.firth.rows.Conversion;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.JsonRows;
import dev.firth.rows.ParquetEncoder;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.Futures;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.Flush;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.tables.StreamTable;
import dev.firth.tables.assembly.Tables;
import dev.firth.tables.erasure.LiveTables;
import dev.firth.tables.head.Heads;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.latest.LatestTables;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.Answer;
import dev.firth.wire.Request;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/** A node's tables and upkeep on a simulated clock, with the test standing in for its streams. */
final class OneNode implements Owners, Peers, Erasures.OtherCopies {
  static final TableName EVENTS = new TableName("fleet", "events");
  static final String SELF = "self";

  /** Iceberg's client refuses metadata from the future, so the simulated time starts well back. */
  final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);

  final MemoryStore store = new MemoryStore(() -> loop.wallMs() + this.storeClockAheadMs);
  final Storage storage = new Storage(loop, withDelays());
  final Map<String, Standing> standings = new HashMap<>();
  final HeapBudget heap = loop.heap();
  final Tables tables;
  final Upkeep upkeep;
  long storeClockAheadMs;
  long flushedBytes;

  /** While this is false, the node gives up its upkeep, and forgets how far it had got. */
  boolean tending = true;

  /** Releases up to 0.5.0 did not store when rows were logged. */
  boolean storesTimes = true;

  /** The log segments that erasures wait for. */
  final List<String> logs = new ArrayList<>();

  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();
  private final Map<Integer, Long> ends = new HashMap<>();

  /** Runs once, when a compaction has uploaded its files and is about to commit them. */
  Runnable beforeRewrite = () -> {};

  /** A rewrite that has read the head goes on only when this completes. */
  CompletableFuture<Void> writerChecked = Futures.done();

  /** A read of an engine's data file waits for what this gives. */
  Supplier<CompletableFuture<Void>> dataReads = Futures::done;

  /** Where those files lie. Engines write to this folder, and nodes to {@code /rows/}. */
  String slowFolder = "/data/";

  /** A put of a manifest waits for this. */
  Supplier<CompletableFuture<Void>> manifestPuts = Futures::done;

  /** Is told of each call on the store that has a key, by its method's name and that key. */
  BiConsumer<String, String> calls = (_, _) -> {};

  /** Whether the store fails every put of latest rows. */
  boolean failsLatestRows;

  /** The ID of each write, from which a bad row may get its key. */
  String writeId = "";

  private final ByteBufAllocator allocator = new UnpooledByteBufAllocator(false);

  OneNode(long graceMs) {
    tables =
        new Tables(loop, storage, this, this, Map.of(), 16 << 20, graceMs, Heads.Migrator.NONE);
    upkeep =
        new Upkeep(
            withOneHeap(),
            storage,
            tables,
            this,
            this,
            id -> completedFuture(standing(id)),
            this,
            allocator,
            graceMs);
    tables.start();
    upkeep.start();
  }

  private Loop withOneHeap() {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("heap") ? heap : method.invoke(loop, arguments);
    return (Loop)
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Loop.class}, handler);
  }

  private Store withDelays() {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case String name
                  when failsLatestRows
                      && name.startsWith("put")
                      && arguments[0] instanceof String key
                      && key.contains(".latest") ->
                  failedFuture(new IllegalStateException("The put is refused"));
              case String name
                  when name.equals("getRange")
                      && arguments[0] instanceof String key
                      && key.contains(slowFolder) ->
                  dataReads
                      .get()
                      .thenCompose(
                          _ -> store.getRange(key, (long) arguments[1], (int) arguments[2]));
              case String name
                  when name.equals("putIf")
                      && arguments[0] instanceof String key
                      && key.endsWith(Keys.MANIFEST) ->
                  manifestPuts
                      .get()
                      .thenCompose(
                          _ -> store.putIf(key, (String) arguments[1], (ByteBuf) arguments[2]));
              default -> method.invoke(store, arguments);
            };
    InvocationHandler watched =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof String key) {
            calls.accept(method.getName(), key);
          }
          return handler.invoke(proxy, method, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Store.class}, watched);
  }

  StreamTable table() {
    return loop.await(tables.streams().load(EVENTS));
  }

  /** Flushes and commits rows of JSON, in which single quotes stand for double ones. */
  Flush write(String incarnation, String lines) {
    Flush flush = upload(incarnation, lines);
    commit(flush);
    return flush;
  }

  void commit(Flush flush) {
    List<Long> committed = table().committed();
    // A doubling makes buckets that do not begin at 0.
    IntStream.range(0, committed.size()).forEach(b -> ends.putIfAbsent(b, committed.get(b)));
    flush.ranges().forEach(range -> ends.put(range.bucket(), range.to()));
    loop.await(tables.streams().commit(table().ref(), List.of(flush)));
  }

  Flush upload(String incarnation, String lines) {
    StreamTable table = table();
    RowSchema schema = RowSchema.of(table.layout(), table.layout().schemaId());
    List<LoggedRows> shares = new ArrayList<>();
    List<Flush.Range> ranges = new ArrayList<>();
    byte[] body = lines.replace('\'', '"').getBytes(UTF_8);
    for (BucketRows rows : new Conversion(schema, writeId).read(JsonRows.of(body, true))) {
      long from = table.committed().get(rows.bucket());
      shares.add(
          new LoggedRows(rows.bucket(), from, rows.rowCount(), schema.schemaId(), rows.bytes())
              .loggedAt(storesTimes ? loop.wallMs() : LoggedRows.NO_TIME));
      ranges.add(new Flush.Range(rows.bucket(), from, from + rows.rowCount()));
    }
    List<DataFile> files = new ArrayList<>();
    for (EncodedFile file : ParquetEncoder.encode(table.layout(), shares, allocator)) {
      String key = DataKey.fresh(table.dataPrefix(), loop, incarnation, false);
      files.add(file.at(storage.uri(key)));
      flushedBytes += file.bytes().readableBytes();
      loop.await(storage.put(key, file.bytes()));
    }
    return new Flush(
        ranges, List.of(Entries.of(table.layout().spec(), files)), loop.wallMs(), loop.wallMs());
  }

  DataFile firstFile(Flush flush) {
    return flush.files().getFirst().decode(table().layout().spec()).getFirst();
  }

  /** The data files on the store, whether or not the table has them. */
  List<String> storedFiles() {
    return loop.await(storage.list(table().dataPrefix())).stream()
        .map(Listed::key)
        .map(storage::uri)
        .toList();
  }

  long liveFiles() {
    return Compaction.liveFiles(loop.await(tables.files().current(EVENTS)).orElseThrow());
  }

  long count(String counter) {
    return upkeep.counters().getOrDefault(counter, 0L);
  }

  private Standing standing(String incarnation) {
    return standings.getOrDefault(incarnation, Standing.LIVE);
  }

  @Override
  public CompletableFuture<Boolean> frozen(String incarnation) {
    Runnable once = beforeRewrite;
    beforeRewrite = () -> {};
    return Futures.callOn(
            Runnable::run,
            () -> {
              once.run();
              return standing(incarnation) != Standing.LIVE;
            })
        .thenCompose(frozen -> writerChecked.thenApply(_ -> frozen));
  }

  @Override
  public CompletableFuture<List<String>> logs() {
    return completedFuture(List.copyOf(logs));
  }

  @Override
  public CompletableFuture<Boolean> mayHaveRows(String key, TableRef table) {
    return completedFuture(true);
  }

  @Override
  public void sweepLogs() {}

  @Override
  public CompletableFuture<Void> redactImports(
      TableRef table,
      Supplier<CompletableFuture<List<String>>> openImports,
      Supplier<CompletableFuture<LiveTables>> liveTables) {
    return Futures.done();
  }

  @Override
  public Peer self() {
    return new Peer(incarnation(), "node", "");
  }

  @Override
  public List<Peer> members() {
    return List.of();
  }

  @Override
  public CompletableFuture<Located> locate(TableRef table, int bucket) {
    return completedFuture(new Located(self(), 0, 0));
  }

  @Override
  public CompletableFuture<byte[]> callByLetter(String to, String operation, byte[] request) {
    return new CompletableFuture<>();
  }

  @Override
  public void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {}

  @Override
  public CompletableFuture<Ends> ends(TableRef table, List<Integer> buckets, long cutMs) {
    List<End> known = buckets.stream().map(b -> new End(b, ends.getOrDefault(b, 0L))).toList();
    return completedFuture(new Ends(known, cutMs, false));
  }

  @Override
  public boolean reachesStore() {
    return true;
  }

  @Override
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    return Futures.done();
  }

  @Override
  public boolean tends(String name) {
    return tending;
  }

  @Override
  public Optional<Peer> tender(String name) {
    return Optional.of(self());
  }

  @Override
  public String incarnation() {
    return SELF;
  }

  @Override
  public CompletableFuture<byte[]> call(String url, String operation, byte[] body, long limitMs) {
    return url.equals(self().url()) && operation.equals(LatestTables.WAKE)
        ? handlers.get(operation).apply(body)
        : failedFuture(new UnsupportedOperationException("There is no other node"));
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    handlers.put(operation, handler);
  }

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    throw new UnsupportedOperationException("There is no other node");
  }
}
