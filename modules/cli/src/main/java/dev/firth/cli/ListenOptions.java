package dev.firth.cli;

import dev.firth.server.net.Tls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a node listens, and by what address others reach it. */
final class ListenOptions {
  @Option(names = "--host", description = "The address to listen on (${DEFAULT-VALUE}).")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "The HTTP port (${DEFAULT-VALUE}).")
  int port = 8471;

  @Option(names = "--flight-port", paramLabel = "PORT", description = "The Flight port (the next).")
  @Nullable Integer flightPort;

  @Option(
      names = "--advertise",
      paramLabel = "HOST[:PORT]",
      description =
          "Where other nodes and clients reach this node (--host, or this machine's name).")
  @Nullable String advertise;

  @Option(
      names = "--kafka-port",
      paramLabel = "PORT",
      description = "The port for Kafka clients (none).")
  @Nullable Integer kafkaPort;

  @Option(
      names = "--kafka-advertise",
      paramLabel = "HOST[:PORT]",
      description = "Where Kafka clients reach this node (the host of --advertise).")
  @Nullable String kafkaAdvertise;

  @Option(names = "--tls-cert", paramLabel = "PEM", description = "The node's certificate chain.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "Its private key.")
  @Nullable Path key;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description = "Who signed the other nodes' certificates, if the system does not trust them.")
  @Nullable Path trusted;

  @Option(
      names = "--run-open-to-anyone",
      description = "Listen beyond loopback without TLS or tokens.")
  boolean runOpen;

  InetSocketAddress http() {
    return address(port);
  }

  InetSocketAddress flight() {
    return address(flightPort == null ? port + 1 : flightPort);
  }

  String url() throws IOException {
    URI advertised = advertised();
    int reachedAt = advertised.getPort() < 0 ? port : advertised.getPort();
    return (key == null ? "http://" : "https://") + advertised.getHost() + ":" + reachedAt;
  }

  String flightUrl() throws IOException {
    return (key == null ? "grpc://" : "grpc+tls://")
        + advertised().getHost()
        + ":"
        + flight().getPort();
  }

  @Nullable InetSocketAddress kafka() {
    return kafkaPort == null ? null : address(kafkaPort);
  }

  /** The {@code host:port} that Kafka clients are given, if they are served. */
  @Nullable String kafkaAddress() throws IOException {
    if (kafkaPort == null) {
      if (kafkaAdvertise != null) {
        throw new IllegalArgumentException("--kafka-advertise needs --kafka-port");
      }
      return null;
    } else if (kafkaAdvertise == null) {
      return advertised().getHost() + ":" + kafkaPort;
    }
    URI given = hostAndPort("--kafka-advertise", kafkaAdvertise);
    return given.getHost() + ":" + (given.getPort() < 0 ? kafkaPort : given.getPort());
  }

  @Nullable Tls tls() throws IOException {
    if ((certificate == null) != (key == null)) {
      throw new IllegalArgumentException("--tls-cert and --tls-key go together");
    }
    try {
      return certificate == null || key == null ? null : Tls.load(certificate, key, trusted);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("no such file: " + e.getFile(), e);
    }
  }

  private InetSocketAddress address(int number) {
    if (number == 0) {
      throw new IllegalArgumentException("A node needs a fixed port, since it tells others of it");
    }
    return new InetSocketAddress(host, number);
  }

  private URI advertised() throws IOException {
    String name = advertise;
    if (name == null) {
      boolean wildcard = InetAddress.getByName(host).isAnyLocalAddress();
      name = wildcard ? InetAddress.getLocalHost().getCanonicalHostName() : host;
    }
    return hostAndPort("--advertise", name);
  }

  private static URI hostAndPort(String option, String name) {
    boolean bare = !name.startsWith("[") && NetUtil.isValidIpV6Address(name);
    URI uri = URI.create("http://" + (bare ? "[" + name + "]" : name));
    if (uri.getHost() == null || !uri.getPath().isEmpty()) {
      throw new IllegalArgumentException(option + " takes HOST or HOST:PORT, not '" + name + "'");
    }
    return uri;
  }
}
