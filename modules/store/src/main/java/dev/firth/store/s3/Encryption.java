package dev.firth.store.s3;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The server-side encryption that new objects ask for.
 *
 * @param algorithm as S3 names it, or null to leave it to the bucket
 * @param kmsKeyId null for the account's default key
 */
public record Encryption(@Nullable String algorithm, @Nullable String kmsKeyId) {
  /** Iceberg's name for each of S3's. */
  private static final Map<String, String> ICEBERG_TYPES =
      Map.of("AES256", "s3", "aws:kms", "kms", "aws:kms:dsse", "dsse-kms");

  private static final String HEADER = "x-amz-server-side-encryption";
  private static final String TYPE_PROPERTY = "s3.sse.type";
  private static final String KEY_PROPERTY = "s3.sse.key";

  public static final Encryption NONE = new Encryption(null, null);

  public Encryption {
    if (algorithm != null && !ICEBERG_TYPES.containsKey(algorithm)) {
      throw new IllegalArgumentException(
          "--sse is AES256, aws:kms or aws:kms:dsse, not " + algorithm);
    }
    if (kmsKeyId != null && (algorithm == null || !algorithm.startsWith("aws:kms"))) {
      throw new IllegalArgumentException("--sse-kms-key-id needs --sse aws:kms or aws:kms:dsse");
    }
    if (kmsKeyId != null && !kmsKeyId.matches("[!-~]+")) {
      throw new IllegalArgumentException("--sse-kms-key-id is a key's ID, alias or ARN");
    }
  }

  /** The inverse of {@link #properties}. */
  public static Encryption ofProperties(Map<String, String> properties) {
    return ICEBERG_TYPES.entrySet().stream()
        .filter(type -> type.getValue().equals(properties.get(TYPE_PROPERTY)))
        .map(type -> new Encryption(type.getKey(), properties.get(KEY_PROPERTY)))
        .findAny()
        .orElse(NONE);
  }

  /** What makes Iceberg's {@code S3FileIO} ask for the same. */
  public Map<String, String> properties() {
    Map<String, String> properties = new TreeMap<>();
    if (algorithm != null) {
      properties.put(TYPE_PROPERTY, ICEBERG_TYPES.get(algorithm));
    }
    if (kmsKeyId != null) {
      properties.put(KEY_PROPERTY, kmsKeyId);
    }
    return properties;
  }

  /** For a request that creates an object. S3 refuses these headers on any other. */
  S3Request askedOn(S3Request request) {
    if (algorithm != null) {
      request.header(HEADER, algorithm);
    }
    if (kmsKeyId != null) {
      request.header(HEADER + "-aws-kms-key-id", kmsKeyId);
    }
    return request;
  }
}
