package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.store.s3.Encryption;
import dev.firth.store.s3.S3Settings;
import java.net.URI;
import java.util.List;
import java.util.Map;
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

  /**
   * Without {@code --endpoint}, takes the one that AWS's own tools would. Otherwise keys that are
   * meant for another store would go to Amazon's.
   */
  void followEnvironment(Map<String, String> environment) {
    for (String name : List.of("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")) {
      String url = environment.getOrDefault(name, "");
      if (endpoint == null && !url.isEmpty()) {
        endpoint = URI.create(url);
      }
    }
  }

  /** Takes the store from a catalog's defaults. A node on Amazon S3 gives only its region. */
  void followCatalog(JsonNode defaults) {
    if (!defaults.has("s3.region")) {
      throw new IllegalArgumentException(
          "The node does not say where its store is. Give --endpoint");
    }
    region = defaults.get("s3.region").asText();
    if (defaults.has("s3.endpoint")) {
      endpoint = URI.create(defaults.get("s3.endpoint").asText());
    }
  }

  S3Settings settings(URI location) {
    return settings(location, Encryption.NONE);
  }

  S3Settings settings(URI location, Encryption encryption) {
    return new S3Settings(
        location,
        endpoint,
        region,
        DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build(),
        encryption);
  }
}
