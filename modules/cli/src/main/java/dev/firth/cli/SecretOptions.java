package dev.firth.cli;

import dev.firth.server.auth.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The keys that sign tokens. A secret has no flag of its own, since others can read a command line.
 */
final class SecretOptions {
  @Option(
      names = "--token-secret-file",
      paramLabel = "FILE",
      description = "Holds the cluster's secret of 32 bytes or more. Or set FIRTH_TOKEN_SECRET.")
  @Nullable Path file;

  @Option(
      names = "--token-keys",
      paramLabel = "DIR",
      description = "Holds keys as ID.secret, ID.pem or a JWK Set in *.json. Nodes reload it.")
  @Nullable Path folder;

  /** Null if no key is set. */
  @Nullable Tokens tokens() throws IOException {
    String secret = file == null ? System.getenv("FIRTH_TOKEN_SECRET") : Files.readString(file);
    return secret == null && folder == null ? null : new Tokens(secret, folder);
  }
}
