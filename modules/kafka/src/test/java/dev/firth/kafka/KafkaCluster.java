package dev.firth.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.Trust;
import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.local.Ports;
import dev.firth.node.NodeSettings;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.NodeServer;
import dev.firth.server.ServerSettings;
import dev.firth.server.auth.Tokens;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Threads;
import dev.firth.server.net.Tls;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.store.Stored;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import io.netty.buffer.Unpooled;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.jspecify.annotations.Nullable;

/** Patient nodes with Kafka ports in this process, on real sockets and a store in memory. */
public final class KafkaCluster implements AutoCloseable {
  /** What the nodes but the first give Kafka clients as their address. */
  private enum Addresses {
    OWN,
    FIRST_NODES,
    UNUSED_PORT
  }

  private MemoryStore store = new MemoryStore(System::currentTimeMillis);
  private final List<NodeServer> servers = new ArrayList<>();
  private final List<Integer> ports = new ArrayList<>();
  private final Map<Integer, Loop> loops = new HashMap<>();
  private final Map<Integer, Loop> pulses = new HashMap<>();
  private final @Nullable Tokens tokens;
  private final @Nullable Tls tls;
  private final Addresses addresses;
  private final Path authority;
  private final SSLContext trust;
  private final HttpClient http;
  private volatile Supplier<CompletableFuture<Void>> afterLogPut = Futures::done;
  private volatile Function<String, CompletableFuture<Void>> beforeGet = _ -> Futures.done();

  public KafkaCluster(int nodes) throws Exception {
    this(nodes, null, 1_000);
  }

  /** With tokens, the nodes also use TLS. */
  public KafkaCluster(int nodes, @Nullable Tokens tokens, int maxConnections) throws Exception {
    this(nodes, tokens, maxConnections, Addresses.OWN);
  }

  /** Nodes that all give Kafka clients the first one's address. */
  public static KafkaCluster behindOneAddress(int nodes) throws Exception {
    return new KafkaCluster(nodes, null, 1_000, Addresses.FIRST_NODES);
  }

  /** Nodes that reach each other, of which Kafka clients reach only the first. */
  public static KafkaCluster withOneReachable(int nodes) throws Exception {
    return new KafkaCluster(nodes, null, 1_000, Addresses.UNUSED_PORT);
  }

  private KafkaCluster(int nodes, @Nullable Tokens tokens, int maxConnections, Addresses addresses)
      throws Exception {
    this.addresses = addresses;
    this.tokens = tokens;
    X509Bundle self =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    authority = self.toTempCertChainPem().toPath();
    tls =
        tokens == null ? null : Tls.load(authority, self.toTempPrivateKeyPem().toPath(), authority);
    trust = Trust.certificatesIn(authority);
    http = HttpClient.newBuilder().sslContext(trust).build();
    for (int i = 0; i < nodes; i++) {
      start(i, maxConnections);
    }
  }

  public void addNode() throws IOException {
    start(servers.size(), 1_000);
  }

  public NodeServer server(int node) {
    return servers.get(node);
  }

  public Loop loop(int node) {
    return requireNonNull(loops.get(node));
  }

  public int kafkaPort(int node) {
    return ports.get(node) + 2;
  }

  /** The settings that lead a Kafka client here, and more as names and values in turn. */
  public Map<String, Object> config(Object... more) {
    Map<String, Object> config = new HashMap<>();
    config.put("bootstrap.servers", "127.0.0.1:" + kafkaPort(0));
    config.put("enable.metrics.push", false);
    if (tokens != null) {
      config.put("security.protocol", "SASL_SSL");
      config.put("ssl.truststore.type", "PEM");
      config.put("ssl.truststore.location", authority.toString());
    }
    for (int i = 0; i < more.length; i += 2) {
      config.put((String) more[i], more[i + 1]);
    }
    return config;
  }

  /** As {@link #config}, with a token as PLAIN's password. */
  public Map<String, Object> configWith(String token, Object... more) {
    Map<String, Object> config = config(more);
    config.put("sasl.mechanism", "PLAIN");
    config.put(
        "sasl.jaas.config",
        "%s required username=\"token\" password=\"%s\";"
            .formatted(PlainLoginModule.class.getName(), token));
    return config;
  }

  public FirthClient connect(@Nullable String token) {
    return FirthClient.connect(ClientSettings.of(url(0)).withToken(token).withTls(trust));
  }

  public void createTable(String name, String columns, Map<String, String> properties) {
    try (FirthClient client = connect(tokens == null ? null : tokens.forNode())) {
      client.catalog().createTable(name, columns, null, properties);
    }
  }

  /** Writes JSON Lines over HTTP, under a new ID. */
  public void write(String table, String lines) throws Exception {
    send("POST", "/api/tables/" + table + "/writes", lines);
  }

  /** Calls node 0 with every right, and returns the body of its answer, which must be a success. */
  public String send(String method, String path, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url(0) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (path.endsWith("/writes")) {
      request
          .header("Content-Type", "application/x-ndjson")
          .header("Idempotency-Key", UUID.randomUUID().toString());
    }
    if (tokens != null) {
      request.header("Authorization", "Bearer " + tokens.forNode());
    }
    HttpResponse<String> answer;
    do {
      answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } while (answer.statusCode() == 429 || answer.statusCode() == 503);
    assertThat(answer.statusCode()).as(answer.body()).isBetween(200, 299);
    return answer.body();
  }

  /** Delays the answers to puts of log segments. The result completes once one has been stored. */
  public CompletableFuture<Void> delayLogUntil(CompletableFuture<Void> released) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    afterLogPut =
        () -> {
          stored.complete(null);
          return released;
        };
    return stored;
  }

  /** Answers each get once the future for its key has completed. */
  public void delayGets(Function<String, CompletableFuture<Void>> delay) {
    beforeGet = delay;
  }

  /** A copy of the store as it is at one instant. */
  public MemoryStore backUp() {
    return copyOf(store);
  }

  /** A new store, whose objects have the time of this call. */
  public static MemoryStore copyOf(MemoryStore from) {
    return copy(from, new MemoryStore(System::currentTimeMillis));
  }

  private static MemoryStore copy(MemoryStore from, MemoryStore copy) {
    synchronized (from) {
      for (var page = from.list("", "").join();
          !page.isEmpty();
          page = from.list("", page.getLast().key()).join()) {
        for (Listed object : page) {
          byte[] bytes = from.get(object.key()).join().orElseThrow().bytes();
          copy.put(object.key(), Unpooled.wrappedBuffer(bytes)).join();
        }
      }
    }
    return copy;
  }

  /** Kills the nodes, and starts them at the same addresses on a backup, as the manual says. */
  public void restore(MemoryStore backup) throws IOException {
    servers.forEach(NodeServer::close);
    try (Threads threads = new Threads()) {
      Loop loop = threads.protocol();
      Futures.enter(loop, () -> new RestoreRecorder(loop, new Storage(loop, backup)).mark()).join();
    }
    startOn(backup);
  }

  /** Kills any nodes that run, and starts them at the same addresses on this store. */
  public void startOn(MemoryStore other) throws IOException {
    servers.forEach(NodeServer::close);
    servers.clear();
    store = other;
    for (int node = 0; node < ports.size(); node++) {
      start(node, 1_000);
    }
  }

  /** Drains the nodes, and gives their store. */
  public MemoryStore stop() {
    servers.forEach(server -> server.drain().join());
    return store;
  }

  /** Copies a backup over the store while the only node hangs, and wakes that afterwards. */
  public MemoryStore restoreUnderHungNode(MemoryStore backup) throws InterruptedException {
    CountDownLatch hung = new CountDownLatch(2);
    CompletableFuture<Void> wake = new CompletableFuture<>();
    for (Loop loop : List.of(loop(0), requireNonNull(pulses.get(0)))) {
      loop.execute(
          () -> {
            hung.countDown();
            wake.join();
          });
    }
    hung.await();
    for (var page = store.list("", "").join(); !page.isEmpty(); page = store.list("", "").join()) {
      store.delete(page.stream().map(Listed::key).toList()).join();
    }
    copy(backup, store);
    Thread.sleep(4_000);
    wake.complete(null);
    return store;
  }

  /** Waits until a table's head has a bucket's rows below an offset. */
  public void awaitCommitted(String table, int bucket, long offset) throws InterruptedException {
    String key = Keys.head(TableName.parse(table));
    while (Stored.require(key, store.get(key).join(), Head.class)
            .value()
            .visible()
            .orElseThrow()
            .progress()
            .offsets()
            .get(bucket)
        < offset) {
      Thread.sleep(50);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
    servers.parallelStream().forEach(NodeServer::close);
  }

  private Store storeFor(Executor loop) {
    MemoryStore own = store;
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              Object answer = method.invoke(own, arguments);
              if (method.getName().equals("get") || method.getName().equals("refresh")) {
                return beforeGet
                    .apply((String) arguments[0])
                    .thenCompose(_ -> (CompletableFuture<?>) answer);
              }
              return method.getName().equals("putIf") && ((String) arguments[0]).startsWith("logs/")
                  ? ((CompletableFuture<?>) answer)
                      .thenCombineAsync(afterLogPut.get(), (result, _) -> result, loop)
                  : answer;
            });
  }

  private String url(int node) {
    return (tls == null ? "http" : "https") + "://127.0.0.1:" + ports.get(node);
  }

  private void start(int node, int maxConnections) throws IOException {
    if (node == ports.size()) {
      ports.add(Ports.reserve(4));
    }
    int port = ports.get(node);
    int advertised =
        switch (addresses) {
          case OWN -> kafkaPort(node);
          case FIRST_NODES -> kafkaPort(0);
          case UNUSED_PORT -> node == 0 ? kafkaPort(0) : port + 3;
        };
    var settings =
        new NodeSettings(
            "node-" + node,
            url(node),
            "",
            "127.0.0.1:" + advertised,
            128 << 20,
            16 << 20,
            16 << 20,
            Map.of(),
            60_000,
            true);
    NodeServer server =
        new NodeServer(
            new ServerSettings(
                settings,
                address(port),
                address(port + 1),
                128 << 20,
                new Connections.Limits(64 << 20, maxConnections),
                tls,
                tokens,
                false),
            this::storeFor);
    servers.add(server);
    server.start(
        new KafkaListener(address(kafkaPort(node))),
        services -> {
          loops.put(node, services.loop());
          pulses.put(node, services.threads().pulse());
        });
  }

  private static InetSocketAddress address(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
