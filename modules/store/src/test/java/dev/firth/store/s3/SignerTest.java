package dev.firth.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpRequest;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

class SignerTest {
  private final Signer signer = new Signer("eu-west-1");

  @ParameterizedTest
  @CsvSource({
    "https://lake.example, /plain, a/b",
    "https://lake.example:443, /a b+c/./é*~%2F//x, é &=+*~",
    "http://127.0.0.1:8470, /lake/, ''",
    "http://[::1]:80, /lake/key=1, ?"
  })
  void signsAsAmazonsOwnSignerDoes(URI origin, String path, String value) {
    // Requests follow each other within a second, and then across a change of the day or the keys.
    for (AwsCredentials keys :
        List.of(
            AwsBasicCredentials.create("access", "secret"),
            AwsSessionCredentials.create("other", "rotated", "token/+="))) {
      for (String time :
          List.of(
              "2027-01-01T23:59:59Z",
              "2027-01-01T23:59:59.5Z",
              "2027-01-02T00:00:00Z",
              "2027-01-01T23:59:59Z")) {
        Instant now = Instant.parse(time);
        HttpRequest ours =
            new S3Request(SdkHttpMethod.GET, path)
                .query("prefix", value)
                .query("list-type", "2")
                .header("If-None-Match", "\"e\"")
                .sign(origin, signer, keys, now);
        SdkHttpRequest theirs =
            signedBySdk(
                SdkHttpRequest.builder()
                    .method(SdkHttpMethod.GET)
                    .uri(origin)
                    .encodedPath(SdkHttpUtils.urlEncodeIgnoreSlashes(path))
                    .putRawQueryParameter("list-type", "2")
                    .putRawQueryParameter("prefix", value)
                    .putHeader("If-None-Match", "\"e\"")
                    .build(),
                keys,
                now);
        assertThat(ours.uri())
            .isEqualTo(theirs.encodedPath() + "?" + theirs.encodedQueryParameters().orElseThrow());
        assertThat(ours.headers()).hasSize(theirs.numHeaders());
        theirs.forEachHeader(
            (name, values) -> assertThat(ours.headers().getAll(name)).isEqualTo(values));
      }
    }
  }

  private static SdkHttpRequest signedBySdk(
      SdkHttpRequest request, AwsCredentials keys, Instant now) {
    return AwsV4HttpSigner.create()
        .sign(
            SignRequest.builder(keys)
                .request(request)
                .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC))
                .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false)
                .build())
        .request();
  }
}
