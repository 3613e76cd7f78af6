package dev.firth.cli;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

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
}
