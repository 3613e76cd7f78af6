package dev.firth.cli;

import dev.firth.store.s3.S3Settings;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** How a command reaches the object store. Credentials come from the standard AWS chain. */
final class StoreOptions {
  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The store's address, if it is not Amazon S3.")
  @Nullable URI endpoint;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The store's region (AWS_REGION, or else us-east-1).")
  String region = System.getenv().getOrDefault("AWS_REGION", "us-east-1");

  S3Settings settings(URI location) {
    return new S3Settings(
        location,
        endpoint,
        region,
        DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build());
  }
}
