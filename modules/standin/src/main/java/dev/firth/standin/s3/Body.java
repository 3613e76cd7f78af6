package dev.firth.standin.s3;

import static java.util.Objects.requireNonNull;

import dev.firth.standin.bucket.ContentHash;
import dev.firth.standin.bucket.S3Error;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a request's body as it arrives, and checks it against all that the request says of it.
 */
final class Body {
  static final String PAYLOAD_HASH = "x-amz-content-sha256";

  /** These cost more than the two CRCs, so each is computed only for a request that states it. */
  private static final Map<String, Supplier<MessageDigest>> OTHER_CHECKSUMS =
      Map.of(
          "x-amz-checksum-sha1", () -> Hashes.digest("SHA-1"),
          "x-amz-checksum-sha256", () -> Hashes.digest("SHA-256"),
          "x-amz-checksum-crc64nvme", Crc64Nvme::new);

  private final Request request;
  private final String payloadHash;
  private final long length;
  private final ContentHash hash = new ContentHash();
  private final @Nullable AwsChunks chunks;
  private final @Nullable MessageDigest sha256;
  private final @Nullable MessageDigest md5;
  private final Map<String, MessageDigest> stated = new HashMap<>();

  Body(Request request, Signature signature, long maxBytes) {
    this.request = request;
    payloadHash = requireNonNull(request.header(PAYLOAD_HASH));
    boolean streaming = payloadHash.startsWith("STREAMING-");
    boolean unsigned = payloadHash.contains("UNSIGNED-PAYLOAD");
    chunks = streaming ? new AwsChunks(unsigned ? null : signature) : null;
    sha256 = streaming || unsigned ? null : Hashes.digest("SHA-256");
    md5 = request.header("content-md5") == null ? null : Hashes.digest("MD5");
    OTHER_CHECKSUMS.forEach(
        (name, digest) -> {
          if (request.header(name) != null
              || name.equalsIgnoreCase(request.header("x-amz-trailer"))) {
            stated.put(name, digest.get());
          }
        });
    if (!streaming && HttpUtil.isTransferEncodingChunked(request.http())) {
      throw new S3Error(411, "MissingContentLength", "The request needs a Content-Length.");
    }
    String lengthHeader = streaming ? "x-amz-decoded-content-length" : "content-length";
    length = Request.number(lengthHeader, request.http().headers().get(lengthHeader, "0"));
    if (length > maxBytes) {
      throw new S3Error(400, "EntityTooLarge", "The body is over " + maxBytes + " bytes.");
    }
  }

  long length() {
    return length;
  }

  String etag() {
    return hash.etag(1);
  }

  void decode(ByteBuffer input, Consumer<ByteBuffer> output) {
    if (chunks == null) {
      accept(input, output);
    } else {
      chunks.decode(input, data -> accept(data, output));
    }
  }

  /**
   * @param ownChecksums whether checksum headers describe this body, and not an object's parts
   */
  void finish(boolean ownChecksums) {
    Map<String, String> trailers = chunks == null ? Map.of() : chunks.finish();
    if (hash.size() != length) {
      throw wrongLength();
    }
    if (sha256 != null && !HexFormat.of().formatHex(sha256.digest()).equals(payloadHash)) {
      throw new S3Error(400, "XAmzContentSHA256Mismatch", "The body is not what was signed.");
    }
    if (md5 != null) {
      check("content-md5", md5.digest(), trailers);
    }
    if (ownChecksums) {
      check("x-amz-checksum-crc32c", bytes(hash.crc32c()), trailers);
      check("x-amz-checksum-crc32", bytes(hash.crc32()), trailers);
      stated.forEach((name, digest) -> check(name, digest.digest(), trailers));
    }
  }

  private void accept(ByteBuffer data, Consumer<ByteBuffer> output) {
    hash.update(data);
    if (hash.size() > length) {
      throw wrongLength();
    }
    if (sha256 != null) {
      sha256.update(data.duplicate());
    }
    if (md5 != null) {
      md5.update(data.duplicate());
    }
    for (MessageDigest digest : stated.values()) {
      digest.update(data.duplicate());
    }
    output.accept(data);
  }

  private void check(String name, byte[] actual, Map<String, String> trailers) {
    String claimed = trailers.containsKey(name) ? trailers.get(name) : request.header(name);
    if (claimed != null && !claimed.equals(Base64.getEncoder().encodeToString(actual))) {
      throw new S3Error(400, "BadDigest", "The body does not match its " + name + ".");
    }
  }

  private static byte[] bytes(int crc) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(crc).array();
  }

  private static S3Error wrongLength() {
    return new S3Error(400, "IncompleteBody", "The body's length is not the one declared.");
  }
}
