package dev.firth.store.s3;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * A request being built. The signer never sees the body, which would cost a SHA-256 of every byte;
 * the signature covers the body's CRC32C instead.
 */
public final class S3Request {
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

  private final SdkHttpRequest.Builder builder;
  private ByteBuffer[] body = {};

  /** The path is not yet escaped. */
  public S3Request(SdkHttpMethod method, String path) {
    builder =
        SdkHttpRequest.builder()
            .method(method)
            .encodedPath(SdkHttpUtils.urlEncodeIgnoreSlashes(path));
  }

  public S3Request query(String name, String value) {
    builder.putRawQueryParameter(name, value);
    return this;
  }

  public S3Request header(String name, String value) {
    builder.putHeader(name, value);
    return this;
  }

  public S3Request body(ByteBuffer... pieces) {
    body = pieces.clone();
    return this;
  }

  ByteBuffer[] body() {
    return body;
  }

  HttpRequest sign(URI origin, String region, AwsCredentials credentials) {
    builder.protocol(origin.getScheme()).host(origin.getHost());
    builder.port(origin.getPort() < 0 ? null : origin.getPort());
    if (builder.method() == SdkHttpMethod.PUT) {
      builder.putHeader("x-amz-checksum-crc32c", checksum());
    }
    SdkHttpRequest signed =
        SIGNER
            .sign(
                SignRequest.builder(credentials)
                    .request(builder.build())
                    .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false)
                    .build())
            .request();
    String target =
        signed.encodedPath() + signed.encodedQueryParameters().map(q -> "?" + q).orElse("");
    HttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(signed.method().name()), target);
    signed.forEachHeader(request.headers()::set);
    if (builder.method() == SdkHttpMethod.PUT || builder.method() == SdkHttpMethod.POST) {
      request.headers().set(HttpHeaderNames.CONTENT_LENGTH, length());
    }
    return request;
  }

  private long length() {
    long length = 0;
    for (ByteBuffer piece : body) {
      length += piece.remaining();
    }
    return length;
  }

  private String checksum() {
    CRC32C crc = new CRC32C();
    for (ByteBuffer piece : body) {
      crc.update(piece.duplicate());
    }
    return Base64.getEncoder()
        .encodeToString(ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
  }
}
