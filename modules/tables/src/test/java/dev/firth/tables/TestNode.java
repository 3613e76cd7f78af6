package dev.firth.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Feature;
import dev.firth.store.Storage;
import dev.firth.tables.assembly.Tables;
import dev.firth.tables.head.Heads;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One node's tables. Node 0 tends everything. */
final class TestNode implements Peers, Owners {
  /** As between real nodes. */
  private static final int LARGEST_CALL_BYTES = 64 << 20;

  final Tables tables;
  final Storage storage;
  boolean paused;
  int waitsForWriters;

  /** Whether a node is frozen is read at once, but answered only when this completes. */
  CompletableFuture<Void> awake = Futures.done();

  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> byLetter = new HashMap<>();
  private final Set<String> doubted = new HashSet<>();
  private final TestCluster cluster;
  private final int index;
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();

  TestNode(TestCluster cluster, int index) {
    this.cluster = cluster;
    this.index = index;
    storage = new Storage(cluster.loop, cluster.store);
    tables =
        new Tables(
            cluster.loop,
            storage,
            this,
            this,
            Map.of("s3.region", "here"),
            cluster.memoryBytes,
            cluster.graceMs,
            Heads.Migrator.NONE);
  }

  ApiResponse call(String method, String path, Object body) {
    return call(method, path, body, Access.OPEN);
  }

  ApiResponse call(String method, String path, Object body, Access access) {
    return handle(
        new ApiRequest(
            method, List.of(path.split("/")), Map.of(), Map.of(), Json.write(body), access));
  }

  ApiResponse load(Map<String, String> headers) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    return handle(new ApiRequest("GET", path, Map.of(), headers, new byte[0], Access.OPEN));
  }

  ApiResponse handle(ApiRequest request) {
    return cluster.loop.await(tables.catalog().handle(request));
  }

  @Override
  public CompletableFuture<Void> awaitWriters(TableRef table, int buckets) {
    waitsForWriters++;
    return Futures.done();
  }

  @Override
  public CompletableFuture<byte[]> call(
      String url, String operation, byte[] request, long timeoutMs) {
    TestNode peer = cluster.node(Integer.parseInt(url));
    if (request.length > LARGEST_CALL_BYTES || cluster.losesCall.test(operation)) {
      return failedFuture(new FirthException(ErrorCode.UNAVAILABLE, "The connection closed"));
    }
    if (cluster.linksCut) {
      cluster.held.add(() -> peer.handlers.get(operation).apply(request));
    }
    CompletableFuture<byte[]> answer =
        cluster.linksCut || peer.paused
            ? new CompletableFuture<>()
            : cluster.loop.sleep(1).thenCompose(_ -> peer.handlers.get(operation).apply(request));
    return Futures.within(cluster.loop, timeoutMs, operation, answer);
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    handlers.put(operation, handler);
  }

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Peer self() {
    return new Peer("node-" + index, "node-" + index, Integer.toString(index));
  }

  @Override
  public List<Peer> members() {
    return cluster.nodes.stream().map(TestNode::self).toList();
  }

  @Override
  public CompletableFuture<Located> locate(TableRef table, int bucket) {
    // A paused node's buckets have been taken over.
    List<TestNode> running = cluster.nodes.stream().filter(node -> !node.paused).toList();
    return completedFuture(new Located(running.get(bucket % running.size()).self(), 0, 0));
  }

  @Override
  public void doubt(String incarnation) {
    doubted.add(incarnation);
  }

  @Override
  public boolean understands(String incarnation, Feature feature) {
    return cluster.peersRelease >= feature.level();
  }

  @Override
  public Condition condition(String incarnation) {
    return cluster.linksCut && doubted.contains(incarnation)
        ? Condition.OUT_OF_REACH
        : Condition.WELL;
  }

  /** A letter takes up to a second each way. */
  @Override
  public CompletableFuture<byte[]> callByLetter(String to, String operation, byte[] request) {
    TestNode peer = cluster.node(to);
    return peer.paused
        ? new CompletableFuture<>()
        : post()
            .thenCompose(_ -> peer.byLetter.get(operation).apply(request))
            .thenCompose(reply -> post().thenApply(_ -> reply));
  }

  private CompletableFuture<Void> post() {
    return cluster.loop.sleep(cluster.loop.random().nextLong(300, 1_000));
  }

  @Override
  public void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    byLetter.put(operation, handler);
  }

  @Override
  public CompletableFuture<Ends> ends(TableRef table, List<Integer> buckets, long cutMs) {
    List<End> ends =
        buckets.stream().map(b -> new End(b, cluster.ends.getOrDefault(b, 0L))).toList();
    long throughMs =
        buckets.stream()
            .map(b -> cluster.unoffered.getOrDefault(b, cutMs))
            .reduce(cutMs, Math::min);
    return completedFuture(new Ends(ends, throughMs, false));
  }

  @Override
  public boolean reachesStore() {
    return true;
  }

  @Override
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    if (cluster.closeFails) {
      return failedFuture(new FirthException(ErrorCode.UNAVAILABLE, "An owner does not answer"));
    }
    cluster.closed.add(table);
    return Futures.done();
  }

  @Override
  public CompletableFuture<Void> finishDoubling(TableRef table) {
    return tables
        .streams()
        .load(table)
        .thenCompose(
            found ->
                Futures.each(
                    found.stream().toList(),
                    open -> tables.streams().finishDoubling(table, 2 * open.layout().buckets())));
  }

  @Override
  public boolean tends(String name) {
    return index == 0;
  }

  @Override
  public CompletableFuture<Boolean> frozen(String incarnation) {
    boolean frozen = cluster.frozen.contains(incarnation);
    return awake.thenApply(_ -> frozen);
  }
}
