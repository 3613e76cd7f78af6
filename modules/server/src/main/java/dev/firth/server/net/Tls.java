package dev.firth.server.net;

import dev.firth.server.auth.ReloadedFiles;
import io.grpc.netty.GrpcSslContexts;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.jspecify.annotations.Nullable;

/**
 * TLS, by BoringSSL, for a node's ports and for its connections to other nodes. Ask for a context
 * for each new connection, since the files may have been reloaded.
 */
public final class Tls {
  /** What TLS adds to the memory of an idle connection. */
  public static final int CONNECTION_BYTES = 8 << 10;

  private record Contexts(SslContext http, SslContext flight, SslContext peers, Instant expiry) {}

  private final ReloadedFiles<Contexts> files;

  private Tls(ReloadedFiles<Contexts> files) {
    this.files = files;
  }

  /** Loads PEM files. Without {@code trusted}, peers must be trusted by the system. */
  public static Tls load(Path certificates, Path key, @Nullable Path trusted) throws IOException {
    List<Path> paths =
        trusted == null ? List.of(certificates, key) : List.of(certificates, key, trusted);
    return new Tls(
        new ReloadedFiles<>(
            "the TLS certificate", () -> paths, () -> contexts(certificates, key, trusted)));
  }

  public SslContext http() {
    return files.get().http();
  }

  public SslContext flight() {
    return files.get().flight();
  }

  /** Checks that a node's certificate names the host in its URL. */
  public SslContext peers() {
    return files.get().peers();
  }

  /** When the certificate that is being served expires. */
  public Instant expiry() {
    return files.get().expiry();
  }

  public ReloadedFiles<?> files() {
    return files;
  }

  private static Contexts contexts(Path certificates, Path key, @Nullable Path trusted)
      throws IOException {
    SslContextBuilder peers = client().endpointIdentificationAlgorithm("HTTPS");
    if (trusted != null) {
      peers.trustManager(trusted.toFile());
    }
    SslContext http = server(certificates, key).build();
    if (!canShakeHands(http)) {
      throw new IllegalArgumentException(key + " is not a usable key for " + certificates);
    }
    return new Contexts(
        http,
        GrpcSslContexts.configure(server(certificates, key), SslProvider.OPENSSL).build(),
        peers.build(),
        expiryOf(certificates));
  }

  private static SslContextBuilder client() {
    return SslContextBuilder.forClient().sslProvider(SslProvider.OPENSSL);
  }

  private static SslContextBuilder server(Path certificates, Path key) {
    return SslContextBuilder.forServer(certificates.toFile(), key.toFile())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3", "TLSv1.2");
  }

  /**
   * Tries a handshake in memory. Halfway through a renewal the key does not match the certificate,
   * and nothing else notices that.
   */
  private static boolean canShakeHands(SslContext context) throws IOException {
    SslContext trusting =
        client()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    SslHandler handler = trusting.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(handler);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (deliver(client, server) || deliver(server, client)) {}
      return handler.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static boolean deliver(EmbeddedChannel from, EmbeddedChannel to) {
    Object message = from.readOutbound();
    if (message != null) {
      to.writeInbound(message);
    }
    return message != null;
  }

  /** The file may hold the key too. Its first certificate is the node's own. */
  private static Instant expiryOf(Path certificates) throws IOException {
    try (PEMParser pem =
        new PEMParser(Files.newBufferedReader(certificates, StandardCharsets.ISO_8859_1))) {
      for (Object found = pem.readObject(); found != null; found = pem.readObject()) {
        if (found instanceof X509CertificateHolder certificate) {
          return certificate.getNotAfter().toInstant();
        }
      }
    }
    throw new IllegalArgumentException(certificates + " has no line that begins a certificate");
  }
}
