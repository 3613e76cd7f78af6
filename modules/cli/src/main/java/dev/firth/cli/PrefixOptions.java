package dev.firth.cli;

import dev.firth.store.s3.Encryption;
import dev.firth.store.s3.S3Settings;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A cluster's prefix on the store, for commands that write there themselves. */
final class PrefixOptions {
  @Option(
      names = "--store",
      required = true,
      paramLabel = "s3://BUCKET/PREFIX",
      description = "Where the cluster keeps everything.")
  URI location = URI.create("");

  @Mixin StoreOptions store = new StoreOptions();

  @Option(
      names = "--sse",
      paramLabel = "ALGORITHM",
      description = "Ask for server-side encryption: AES256, aws:kms or aws:kms:dsse.")
  @Nullable String sse;

  @Option(names = "--sse-kms-key-id", paramLabel = "KEY", description = "The KMS key for --sse.")
  @Nullable String sseKmsKeyId;

  Encryption encryption() {
    return new Encryption(sse, sseKmsKeyId);
  }

  S3Settings settings() {
    return store.settings(location, encryption());
  }
}
