package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.ClientSettings;
import dev.firth.client.FirthClient;
import dev.firth.client.Trust;
import dev.firth.local.Ports;
import dev.firth.node.NodeSettings;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.server.auth.Tokens;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Tls;
import dev.firth.server.peer.PeerHandshake;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import dev.firth.store.Store;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Whole patient nodes in this process, on real sockets and a store in memory. */
final class TestCluster implements AutoCloseable {
  static final String COLUMNS = "robot string not null, value long";
  static final long BODY_BYTES = 48 << 20;
  static final List<Map<String, Object>> OF_MANY_ROBOTS =
      IntStream.range(0, 40).mapToObj(n -> Map.<String, Object>of("robot", "r" + n)).toList();

  record Reply(int status, String text) {
    JsonNode json() {
      return Json.read(text.getBytes(UTF_8), JsonNode.class);
    }

    String code() {
      return json().at("/error/code").asText();
    }
  }

  private record Hold(CompletableFuture<Void> reached, CompletableFuture<Void> gate) {}

  final @Nullable Path authority;
  final @Nullable Tls tls;
  private final @Nullable Tokens tokens;
  private final @Nullable SSLContext trust;
  private final MemoryStore store = new MemoryStore(System::currentTimeMillis);
  private final List<NodeServer> servers = new ArrayList<>();
  private final List<Integer> ports = new ArrayList<>();
  private final List<EventLoopGroup> storeThreads = new ArrayList<>();
  private final Map<String, Hold> holds = new ConcurrentHashMap<>();
  private final List<NodeServices> services = new ArrayList<>();
  private final HttpClient http;
  private final Connections.Limits connections;

  /** With tokens, the nodes also use TLS. */
  TestCluster(int nodes, @Nullable Tokens tokens) throws Exception {
    this(nodes, tokens, new Connections.Limits(64 << 20, 1_000));
  }

  TestCluster(int nodes, @Nullable Tokens tokens, Connections.Limits connections) throws Exception {
    this.connections = connections;
    this.tokens = tokens;
    X509Bundle root = newAuthority();
    authority = tokens == null ? null : root.toTempRootCertPem().toPath();
    trust = tokens == null ? null : Trust.certificatesIn(authority);
    http =
        trust == null
            ? HttpClient.newHttpClient()
            : HttpClient.newBuilder().sslContext(trust).build();
    tls = tokens == null ? null : tlsFor(root);
    for (int i = 0; i < nodes; i++) {
      start("node-" + i);
    }
  }

  static X509Bundle newAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=test root")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  static Tls tlsFor(X509Bundle root) throws Exception {
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(root);
    return Tls.load(
        leaf.toTempCertChainPem().toPath(),
        leaf.toTempPrivateKeyPem().toPath(),
        root.toTempRootCertPem().toPath());
  }

  /** Ends the thread that the node has for its store, which this cluster's store does not use. */
  void endAThread(int node) {
    storeThreads.get(node).next().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  NodeServer server(int node) {
    return servers.get(node);
  }

  /** A cluster of one node, on a copy of this one's store as it is now. */
  TestCluster copy() throws Exception {
    TestCluster copy = new TestCluster(0, tokens);
    copy.fill(backup());
    copy.start("copy");
    return copy;
  }

  Map<String, byte[]> backup() {
    Map<String, byte[]> objects = new TreeMap<>();
    synchronized (store) {
      for (Listed object : store.list("", "").join()) {
        objects.put(object.key(), store.get(object.key()).join().orElseThrow().bytes());
      }
    }
    return objects;
  }

  /** Stops a cluster of one node, and starts that at the same address on the backup. */
  void restore(Map<String, byte[]> backup) throws IOException {
    servers.removeFirst().close();
    store.delete(List.copyOf(backup().keySet())).join();
    fill(backup);
    start("node-0", ports.removeFirst());
  }

  private void fill(Map<String, byte[]> objects) {
    objects.forEach((key, bytes) -> store.put(key, Unpooled.wrappedBuffer(bytes)).join());
  }

  /** One of the cluster's incarnations. */
  String incarnation() {
    byte[] roster = store.get("roster").join().orElseThrow().bytes();
    return Json.read(roster, JsonNode.class).at("/members/0/id").asText();
  }

  /** Passes for one of the cluster's nodes, and takes any other for one. */
  PeerHandshake member() {
    return new PeerHandshake() {
      @Override
      public CompletableFuture<String> own() {
        return CompletableFuture.completedFuture(incarnation());
      }

      @Override
      public CompletableFuture<Void> vouch(@Nullable String incarnation) {
        return Futures.done();
      }
    };
  }

  /** Those of the node that was started last. */
  NodeServices services() {
    return services.getLast();
  }

  MemoryStore store() {
    return store;
  }

  int port(int node) {
    return ports.get(node);
  }

  String url(int node) {
    return urlOf(port(node));
  }

  FirthClient client(int node, @Nullable String token) {
    return FirthClient.connect(
        ClientSettings.of(url(node))
            .withToken(token)
            .withTls(trust)
            .withGiveUpAfter(Duration.ofSeconds(20)));
  }

  void createTable(String name, int buckets) {
    try (FirthClient client = client(0, tokens == null ? null : tokens.forNode())) {
      client.catalog().createTable(name, COLUMNS, "robot", buckets);
    }
  }

  /** Adds an optional column to a table that has {@link #COLUMNS}. */
  void addColumn(String namespace, String table, String column) throws Exception {
    changeSchema(
        namespace,
        table,
        schema ->
            schema
                .withArrayProperty("fields")
                .addObject()
                .put("id", 100)
                .put("name", column)
                .put("type", "string")
                .put("required", false));
  }

  void set(String namespace, String table, String property, String value) throws Exception {
    set(namespace, table, Map.of(property, value));
  }

  void set(String namespace, String table, Map<String, String> properties) throws Exception {
    var update = Map.of("action", "set-properties", "updates", properties);
    byte[] commit = Json.write(Map.of("requirements", List.of(), "updates", List.of(update)));
    String path = "/iceberg/v1/namespaces/" + namespace + "/tables/" + table;
    Reply reply = sendAsNode("POST", path, new String(commit, UTF_8));
    if (reply.status() != 200) {
      throw new IllegalStateException(reply.text());
    }
  }

  Reply sendAsNode(String method, String path, String body) throws Exception {
    return tokens == null
        ? send(0, method, path, body)
        : send(0, method, path, body, "Authorization", "Bearer " + tokens.forNode());
  }

  void changeSchema(String namespace, String table, Consumer<JsonNode> change) throws Exception {
    String path = "/iceberg/v1/namespaces/" + namespace + "/tables/" + table;
    var schema =
        sendAsNode("GET", "/api/tables/" + namespace + "." + table, "").json().get("schema");
    change.accept(schema);
    Reply reply =
        sendAsNode(
            "POST",
            path,
            """
            {"requirements": [], "updates": [{"action": "add-schema", "schema": %s},
                                             {"action": "set-current-schema", "schema-id": -1}]}
            """
                .formatted(schema));
    if (reply.status() != 200) {
      throw new AssertionError(reply.text());
    }
  }

  Reply send(int node, String method, String path, String body, String... headers)
      throws Exception {
    return send(node, method, path, body.getBytes(UTF_8), headers);
  }

  Reply send(int node, String method, String path, byte[] body, String... headers)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url(node) + path))
            .timeout(Duration.ofSeconds(30))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }

  /** Writes JSON lines, unless the headers name another type. */
  Reply write(int node, String table, String id, String body, String... headers) throws Exception {
    List<String> all =
        new ArrayList<>(List.of("Idempotency-Key", id, "Content-Type", "application/x-ndjson"));
    all.addAll(List.of(headers));
    return send(node, "POST", "/api/tables/" + table + "/writes", body, all.toArray(String[]::new));
  }

  /** The status of a request to enter a protocol. The JDK's client cannot send one. */
  int upgrade(String protocol, String token) throws IOException {
    try (Socket socket = askToUpgrade(protocol, token)) {
      return Integer.parseInt(
          new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }
  }

  Socket askToUpgrade(String protocol, String token) throws IOException {
    Socket socket = trust.getSocketFactory().createSocket("127.0.0.1", port(0));
    String request =
        "GET %s HTTP/1.1\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n%s: %s\r\n\r\n"
            .formatted(Frames.PATH, protocol, token, Frames.NODE_HEADER, incarnation());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  /** Waits until the bodies that node 0 holds in memory meet a condition. */
  void awaitBodyBytes(DoublePredicate condition) throws Exception {
    while (!condition.test(
        Double.parseDouble(
            send(0, "GET", "/metrics", "")
                .text()
                .replaceFirst("(?s).*\nfirth_body_bytes (\\S+).*", "$1")))) {
      Thread.sleep(20);
    }
  }

  static String row(String robot, long value) {
    return "{\"robot\": \"%s\", \"value\": %d}\n".formatted(robot, value);
  }

  /** Also closes a client whose failed writes the test has looked at. */
  void closeWith(FirthClient client) {
    try {
      client.close();
    } catch (FirthException _) {
      // It reports those failures again.
    }
    close();
  }

  @Override
  public void close() {
    http.shutdownNow();
    servers.parallelStream().forEach(NodeServer::close);
  }

  void start(String name) throws IOException {
    start(name, Ports.reserve(2));
  }

  /** Starts a node that knows the store by this address. */
  void start(String name, String endpoint) throws IOException {
    start(name, Ports.reserve(2), Map.of("s3.endpoint", endpoint));
  }

  private void start(String name, int port) throws IOException {
    start(name, port, Map.of());
  }

  private void start(String name, int port, Map<String, String> readerConfig) throws IOException {
    NodeServer server =
        new NodeServer(
            new ServerSettings(
                new NodeSettings(
                    name,
                    urlOf(port),
                    "",
                    null,
                    128 << 20,
                    16 << 20,
                    16 << 20,
                    readerConfig,
                    60_000,
                    true),
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port + 1),
                BODY_BYTES,
                connections,
                tls,
                tokens,
                false),
            threads -> {
              storeThreads.add(threads);
              return holding();
            });
    server.start(services::add);
    servers.add(server);
    ports.add(port);
  }

  /** Makes reads of a key wait for the gate. The result completes when the first arrives. */
  CompletableFuture<Void> holdReads(String key, CompletableFuture<Void> gate) {
    return hold("get " + key, gate);
  }

  /** As {@link #holdReads}, for conditional puts. */
  CompletableFuture<Void> holdSwaps(String key, CompletableFuture<Void> gate) {
    return hold("putIf " + key, gate);
  }

  /** As {@link #holdReads}, for lists. */
  CompletableFuture<Void> holdLists(String prefix, CompletableFuture<Void> gate) {
    return hold("list " + prefix, gate);
  }

  private CompletableFuture<Void> hold(String call, CompletableFuture<Void> gate) {
    Hold hold = new Hold(new CompletableFuture<>(), gate);
    holds.put(call, hold);
    return hold.reached();
  }

  private Store holding() {
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (arguments != null
              && holds.get(method.getName() + " " + arguments[0]) instanceof Hold hold) {
            hold.reached().complete(null);
            return hold.gate()
                .thenCompose(
                    _ -> Futures.callOn(Runnable::run, () -> method.invoke(store, arguments)))
                .thenCompose(answer -> (CompletableFuture<?>) answer);
          }
          return method.invoke(store, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, calls);
  }

  private String urlOf(int port) {
    return (tokens == null ? "http" : "https") + "://127.0.0.1:" + port;
  }
}
