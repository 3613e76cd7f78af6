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

  /** The key of one secret for one day. */
  private record Key(String secret, String scope, SecretKeySpec derived) {
    @Override
    public String toString() {
      return scope;
    }
  }

  private final String region;
  private volatile @Nullable Key latest;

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
    String time = TIME.format(now);
    String scope = time.substring(0, 8) + "/" + region + "/s3/aws4_request";
    headers.put("x-amz-date", time);
    if (credentials instanceof AwsSessionCredentials session) {
      headers.put("x-amz-security-token", session.sessionToken());
    }
    String names = String.join(";", headers.keySet());
    StringBuilder lines = new StringBuilder(256);
    headers.forEach((name, value) -> lines.append(name).append(':').append(value).append('\n'));
    String canonical = String.join("\n", method, path, query, lines, names, headers.get(PAYLOAD));
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(canonical.getBytes(UTF_8));
      String text = String.join("\n", "AWS4-HMAC-SHA256", time, scope, hex(digest));
      String signature = hex(hmac(key(credentials.secretAccessKey(), scope), text));
      headers.put(
          "authorization",
          "AWS4-HMAC-SHA256 Credential="
              + (credentials.accessKeyId() + "/" + scope)
              + (", SignedHeaders=" + names)
              + (", Signature=" + signature));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM cannot sign requests", e);
    }
  }

  private SecretKeySpec key(String secret, String scope) throws GeneralSecurityException {
    Key key = latest;
    if (key == null || !key.scope().equals(scope) || !key.secret().equals(secret)) {
      SecretKeySpec derived = spec(("AWS4" + secret).getBytes(UTF_8));
      for (String part : scope.split("/", -1)) {
        derived = spec(hmac(derived, part));
      }
      key = new Key(secret, scope, derived);
      latest = key;
    }
    return key.derived();
  }

  private static byte[] hmac(SecretKeySpec key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(key.getAlgorithm());
    mac.init(key);
    return mac.doFinal(text.getBytes(UTF_8));
  }

  private static SecretKeySpec spec(byte[] bytes) {
    return new SecretKeySpec(bytes, "HmacSHA256");
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
