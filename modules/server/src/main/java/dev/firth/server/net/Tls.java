package dev.firth.server.net;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * TLS, by BoringSSL, for a node's two ports and for its connections to other nodes.
 *
 * @param peers checks that a node's certificate names the host in its URL
 */
public record Tls(SslContext http, SslContext flight, SslContext peers) {
  /** What TLS adds to the memory of an idle connection. */
  public static final int CONNECTION_BYTES = 8 << 10;

  /** Loads PEM files. Without {@code trusted}, peers must be trusted by the system. */
  public static Tls load(Path certificates, Path key, @Nullable Path trusted) throws IOException {
    SslContextBuilder peers =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .endpointIdentificationAlgorithm("HTTPS");
    if (trusted != null) {
      peers.trustManager(trusted.toFile());
    }
    return new Tls(
        server(certificates, key).build(),
        GrpcSslContexts.configure(server(certificates, key), SslProvider.OPENSSL).build(),
        peers.build());
  }

  private static SslContextBuilder server(Path certificates, Path key) {
    return SslContextBuilder.forServer(certificates.toFile(), key.toFile())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3", "TLSv1.2");
  }
}
