package dev.firth.cli;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.firth.kafka.KafkaListener;
import dev.firth.node.NodeSettings;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.server.NodeServer;
import dev.firth.server.ServerSettings;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.store.s3.S3Settings;
import dev.firth.store.s3.S3Store;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code firth serve}. */
@Command(
    name = "serve",
    description = "Runs one node. Nodes on the same store form one cluster. SIGTERM drains it.",
    footer = {
      "",
      "Store credentials come from the standard AWS chain. Examples:",
      "  firth serve --store s3://lake/firth --endpoint http://127.0.0.1:9000",
      "  firth serve --store s3://lake/firth --host 0.0.0.0 --advertise node-1.example.com \\",
      "    --tls-cert node.pem --tls-key node.key --token-keys keys"
    })
final class ServeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ServeCommand.class);

  /** Within the 30 s that Kubernetes allows. After it, the other nodes take over as for a crash. */
  private static final long DRAIN_LIMIT_S = 25;

  private static final long MIN_MEMORY = 768L << 20;

  /** As MaxRAMPercentage in bin/jvm.options. {@link MemoryUse} divides that heap. */
  private static final int HEAP_PERCENT = 40;

  @Mixin PrefixOptions prefix = new PrefixOptions();

  @Option(
      names = "--reader-endpoint",
      paramLabel = "URL",
      description = "The store's address that the catalog gives its clients (--endpoint).")
  @Nullable URI readerEndpoint;

  @Option(names = "--name", description = "The node's name in logs and status (its address).")
  @Nullable String name;

  @Mixin ListenOptions listen = new ListenOptions();
  @Mixin SecretOptions secret = new SecretOptions();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.Memory.class,
      description = "The memory of the whole process, such as 4g (2g a core, up to 8g).")
  long memory = Long.MAX_VALUE;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      converter = Units.Time.class,
      description = "How long a file outlives the last version that names it (1h).")
  Duration grace = Duration.ofHours(1);

  /** For tests alone: see {@link NodeSettings#patient}. */
  @Option(names = "--patient", hidden = true)
  boolean patient;

  @Override
  public Integer call() throws IOException {
    prefix.store.followEnvironment(System.getenv());
    ServerSettings settings = settings();
    S3Settings s3 = prefix.settings();
    CompilerDirectives.install();
    NodeServer server = new NodeServer(settings, threads -> new S3Store(s3, threads));
    if (listen.kafka() instanceof InetSocketAddress kafka) {
      server.start(new KafkaListener(kafka));
    } else {
      server.start();
    }
    NodeSettings node = settings.node();
    LOG.info("{} is ready at {} and {}", node.name(), node.url(), node.flightUrl());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> drainAndHalt(server), "drain"));
    server.left().join();
    return 0;
  }

  /** Halting is the only way for a process that a signal stopped to report success. */
  private static void drainAndHalt(NodeServer server) {
    try {
      server
          .drain()
          .thenCompose(_ -> server.left())
          .orTimeout(DRAIN_LIMIT_S, TimeUnit.SECONDS)
          .join();
      LOG.info("Drained");
      Runtime.getRuntime().halt(0);
    } catch (CompletionException e) {
      LOG.warn("Could not drain, so other nodes will take over: {}", Futures.cause(e).toString());
      Runtime.getRuntime().halt(1);
    }
  }

  private ServerSettings settings() throws IOException {
    long heap = Math.min(memory / 100 * HEAP_PERCENT, Runtime.getRuntime().maxMemory());
    if (heap < MIN_MEMORY / 100 * (HEAP_PERCENT - 1)) {
      throw new IllegalArgumentException("A node needs at least 768m of memory");
    }
    String url = listen.url();
    NodeSettings node =
        new NodeSettings(
            name == null ? URI.create(url).getAuthority() : name,
            url,
            listen.flightUrl(),
            listen.kafkaAddress(),
            MemoryUse.ROWS.limit(heap),
            MemoryUse.WRITE_IDS.limit(heap),
            MemoryUse.TABLES.limit(heap),
            readerConfig(),
            grace.toMillis(),
            patient);
    return new ServerSettings(
        node,
        listen.http(),
        listen.flight(),
        Math.max(MemoryUse.REQUESTS.limit(heap), BodyBudget.LEAST_BYTES),
        Connections.Limits.within(MemoryUse.CONNECTIONS.limit(heap), mostOpenFiles()),
        listen.tls(),
        secret.tokens(),
        listen.runOpen);
  }

  private static long mostOpenFiles() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** PyIceberg and Iceberg for Java name the region differently. */
  private Map<String, String> readerConfig() {
    Map<String, String> config =
        new TreeMap<>(
            Map.of("s3.region", prefix.store.region, "client.region", prefix.store.region));
    URI endpoint = readerEndpoint == null ? prefix.store.endpoint : readerEndpoint;
    if (endpoint != null) {
      config.put("s3.endpoint", endpoint.toString());
      config.put("s3.path-style-access", "true");
    }
    config.putAll(prefix.encryption().properties());
    return config;
  }
}
