package dev.firth.standin.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.standin.bucket.S3Error;
import java.security.MessageDigest;
import java.util.HexFormat;

/** A request's signature, and the chain of chunk signatures that it may start. */
final class Signature {
  private static final String EMPTY_SHA256 = Hashes.sha256("");

  private final String accessKey;
  private final byte[] signingKey;
  private final String timeAndScope;
  private String previous = "";

  Signature(String accessKey, byte[] signingKey, String time, String scope) {
    this.accessKey = accessKey;
    this.signingKey = signingKey;
    this.timeAndScope = time + "\n" + scope + "\n";
  }

  String accessKey() {
    return accessKey;
  }

  void checkRequest(String canonicalRequest, String claimed) {
    check("AWS4-HMAC-SHA256\n" + timeAndScope + Hashes.sha256(canonicalRequest), claimed);
  }

  void checkChunk(byte[] sha256, String claimed) {
    String hashes = previous + "\n" + EMPTY_SHA256 + "\n" + HexFormat.of().formatHex(sha256);
    check("AWS4-HMAC-SHA256-PAYLOAD\n" + timeAndScope + hashes, claimed);
  }

  private void check(String text, String claimed) {
    String expected = HexFormat.of().formatHex(Hashes.hmac(signingKey, text));
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), claimed.getBytes(UTF_8))) {
      throw new S3Error(403, "SignatureDoesNotMatch", "The signature is wrong. Check the secret.");
    }
    previous = expected;
  }
}
