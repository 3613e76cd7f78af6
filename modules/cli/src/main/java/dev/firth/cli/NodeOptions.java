package dev.firth.cli;

import dev.firth.client.ClientSettings;
import dev.firth.client.Trust;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a running cluster. */
final class NodeOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "Any node, or several with commas between (${DEFAULT-VALUE}).")
  String url = "http://127.0.0.1:8471";

  @Option(names = "--token", paramLabel = "JWT", description = "A token from 'firth token'.")
  @Nullable String token;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description = "Certificates to trust, in place of the system's.")
  @Nullable Path tlsCa;

  ClientSettings settings() throws IOException {
    return ClientSettings.of(url.split("\\s*,\\s*", -1))
        .withToken(token)
        .withTls(tlsCa == null ? null : Trust.certificatesIn(tlsCa));
  }
}
