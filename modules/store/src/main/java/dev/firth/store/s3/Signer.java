package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.SortedMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Signature Version 4. The SDK's signer signs a chunked body's length as it would send it, which
 * leaves no room for {@link Padding}.
 */
final class Signer {
  static final String PAYLOAD = "x-amz-content-sha256";

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * What one thread's requests share within one second. Finding the algorithms and spelling the
   * time cost more than a signature does.
   */
  private static final class Second {
    final long epochSecond;
    final String secret;
    final String time;
    final String scope;
    final MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
    final Mac hmac = Mac.getInstance("HmacSHA256");

    Second(Instant now, String secret, String region) throws GeneralSecurityException {
      this.epochSecond = now.getEpochSecond();
      this.secret = secret;
      time = TIME.format(now);
      scope = time.substring(0, 8) + "/" + region + "/s3/aws4_request";
      setKey(("AWS4" + secret).getBytes(UTF_8));
      for (String part : scope.split("/", -1)) {
        setKey(hmac.doFinal(part.getBytes(UTF_8)));
      }
    }

    private void setKey(byte[] key) throws GeneralSecurityException {
      hmac.init(new SecretKeySpec(key, hmac.getAlgorithm()));
    }
  }

  private final String region;

  @SuppressWarnings("ThreadLocalUsage") // Each signer has a region of its own.
  private final ThreadLocal<@Nullable Second> latest = new ThreadLocal<>();

  Signer(String region) {
    this.region = region;
  }

  /**
   * Adds the time, any session token and the signature to the headers. Their names are in lower
   * case, and the path and query are escaped and in canonical order.
   */
  void sign(
      String method,
      String path,
      String query,
      SortedMap<String, String> headers,
      AwsCredentials credentials,
      Instant now) {
    Second second = second(now, credentials.secretAccessKey());
    headers.put("x-amz-date", second.time);
    if (credentials instanceof AwsSessionCredentials session) {
      headers.put("x-amz-security-token", session.sessionToken());
    }
    String names = String.join(";", headers.keySet());
    StringBuilder lines = new StringBuilder(256);
    headers.forEach((name, value) -> lines.append(name).append(':').append(value).append('\n'));
    String canonical = String.join("\n", method, path, query, lines, names, headers.get(PAYLOAD));
    String digest = hex(second.sha256.digest(canonical.getBytes(UTF_8)));
    String text = String.join("\n", "AWS4-HMAC-SHA256", second.time, second.scope, digest);
    headers.put(
        "authorization",
        "AWS4-HMAC-SHA256 Credential="
            + (credentials.accessKeyId() + "/" + second.scope)
            + (", SignedHeaders=" + names)
            + (", Signature=" + hex(second.hmac.doFinal(text.getBytes(UTF_8)))));
  }

  private Second second(Instant now, String secret) {
    Second second = latest.get();
    if (second == null
        || second.epochSecond != now.getEpochSecond()
        || !second.secret.equals(secret)) {
      try {
        second = new Second(now, secret, region);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("This JVM cannot sign requests", e);
      }
      latest.set(second);
    }
    return second;
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
