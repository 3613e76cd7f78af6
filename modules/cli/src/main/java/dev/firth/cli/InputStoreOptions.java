package dev.firth.cli;

import static java.util.Objects.requireNonNullElse;

import dev.firth.store.s3.S3Settings;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;

/** How a command reaches {@code s3://} inputs that are not where the cluster's store is. */
final class InputStoreOptions {
  @Option(
      names = "--input-endpoint",
      paramLabel = "URL",
      description = "The address of the store that has the inputs (the cluster's).")
  @Nullable URI endpoint;

  @Option(
      names = "--input-region",
      paramLabel = "NAME",
      description = "The inputs' region (the cluster's).")
  @Nullable String region;

  @Option(
      names = "--input-profile",
      paramLabel = "NAME",
      description =
          "The AWS profile whose keys read the inputs (the keys for the cluster's store).")
  @Nullable String profile;

  /** Changes the settings that the inputs' bucket would have in the cluster's store. */
  S3Settings overriding(S3Settings usual) {
    return new S3Settings(
        usual.location(),
        endpoint == null ? usual.endpoint() : endpoint,
        requireNonNullElse(region, usual.region()),
        profile == null ? usual.credentials() : ProfileCredentialsProvider.create(profile));
  }
}
