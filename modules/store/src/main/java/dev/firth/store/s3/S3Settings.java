package dev.firth.store.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * Where a cluster's objects are.
 *
 * @param location {@code s3://bucket/prefix}
 * @param endpoint the store's URL, or null for Amazon S3
 */
public record S3Settings(
    URI location,
    @Nullable URI endpoint,
    String region,
    AwsCredentialsProvider credentials,
    Encryption encryption) {
  public S3Settings(
      URI location, @Nullable URI endpoint, String region, AwsCredentialsProvider credentials) {
    this(location, endpoint, region, credentials, Encryption.NONE);
  }

  public S3Settings {
    if (!"s3".equals(location.getScheme()) || location.getAuthority() == null) {
      throw new IllegalArgumentException("The store must be s3://BUCKET/PREFIX, not " + location);
    }
    if (endpoint != null && !isOrigin(endpoint)) {
      throw new IllegalArgumentException(
          "The store's endpoint must be http://HOST:PORT or https://HOST:PORT, with no path");
    }
  }

  public String bucket() {
    return location.getAuthority();
  }

  /** Empty, or ending in a slash. */
  public String prefix() {
    String path = location.getPath().replaceAll("^/+|/+$", "");
    return path.isEmpty() ? "" : path + "/";
  }

  URI origin() {
    if (endpoint != null) {
      return endpoint;
    }
    String domain = region.startsWith("cn-") ? ".amazonaws.com.cn" : ".amazonaws.com";
    return URI.create("https://" + (virtualHost() ? bucket() + "." : "") + "s3." + region + domain);
  }

  /** What comes before a key's slash in a request's path. */
  String bucketPath() {
    return virtualHost() ? "" : "/" + bucket();
  }

  /** Amazon's wildcard certificate does not cover a bucket name that has dots. */
  private boolean virtualHost() {
    return endpoint == null && !bucket().contains(".");
  }

  private static boolean isOrigin(URI uri) {
    return ("http".equals(uri.getScheme()) || "https".equals(uri.getScheme()))
        && uri.getHost() != null
        && uri.getUserInfo() == null
        && uri.getPath().matches("/?");
  }
}
