package dev.firth.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A put is checked against whichever checksum its client chose. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(60)
class StatedChecksumsTest {
  private StandIn store;
  private S3Client s3;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    store = Stores.startGroup(directory, Stores.freeEndpoints(1)).getFirst();
    s3 = Stores.sdk(store.endpoint());
  }

  @AfterAll
  void stop() throws IOException {
    s3.close();
    store.close();
  }

  /** These are each algorithm's published value for the nine digits. */
  @ParameterizedTest
  @CsvSource({
    "crc32, cbf43926",
    "crc32c, e3069283",
    "crc64nvme, ae8b14860a799888",
    "sha1, f7c3bc1d808e04732adf679965ccc34ca7ae3441",
    "sha256, 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225"
  })
  void aBodyThatDiffersFromItsChecksumIsNotStored(String algorithm, String hex) {
    String checksum = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex));
    put(algorithm, checksum, "123456789");
    assertThatThrownBy(() -> put(algorithm, checksum, "123456780"))
        .isInstanceOfSatisfying(
            S3Exception.class,
            refusal -> assertThat(refusal.awsErrorDetails().errorCode()).isEqualTo("BadDigest"));
    assertThat(s3.getObjectAsBytes(get -> get.bucket("firth").key(algorithm)).asUtf8String())
        .isEqualTo("123456789");
  }

  @ParameterizedTest
  @EnumSource(names = {"SHA1", "SHA256"})
  void aRightChecksumAfterTheBodyIsAccepted(ChecksumAlgorithm algorithm) {
    byte[] bytes = Stores.noise(1, 300_000);
    s3.putObject(
        put -> put.bucket("firth").key("trailed").checksumAlgorithm(algorithm),
        RequestBody.fromBytes(bytes));
    assertThat(s3.getObjectAsBytes(get -> get.bucket("firth").key("trailed")).asByteArray())
        .isEqualTo(bytes);
  }

  private void put(String algorithm, String checksum, String body) {
    s3.putObject(
        put ->
            put.bucket("firth")
                .key(algorithm)
                .overrideConfiguration(
                    call -> call.putHeader("x-amz-checksum-" + algorithm, checksum)),
        RequestBody.fromString(body));
  }
}
