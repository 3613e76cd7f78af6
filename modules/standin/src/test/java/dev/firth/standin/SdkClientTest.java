package dev.firth.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Amazon's own client, against one process of three, so that most requests are passed on. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(60)
class SdkClientTest {
  private static final int PART_BYTES = 5 << 20;

  private List<StandIn> processes;
  private S3Client s3;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    processes = Stores.startGroup(directory, Stores.freeEndpoints(3));
    s3 = Stores.sdk(processes.getFirst().endpoint());
  }

  @AfterAll
  void stop() throws IOException {
    s3.close();
    for (StandIn process : processes) {
      process.close();
    }
  }

  @Test
  void putsSignedChunksAndKeepsMetadata() {
    for (int size : List.of(0, 1, 300_000, 9_000_000, 9_000_001, 9_000_002)) {
      String key = "sized/" + size;
      byte[] bytes = Stores.noise(size, size);
      s3.putObject(
          put -> put.bucket("firth").key(key).contentType("a/b").metadata(Map.of("k", "v  w")),
          RequestBody.fromBytes(bytes));
      assertThat(read(key, null)).isEqualTo(ByteBuffer.wrap(bytes));
      var head = s3.headObject(get -> get.bucket("firth").key(key));
      assertThat(head.contentLength()).isEqualTo(size);
      assertThat(head.contentType()).isEqualTo("a/b");
      assertThat(head.metadata()).isEqualTo(Map.of("k", "v  w"));
    }
  }

  @Test
  void joinsPartsAndChecksTheConditionAtCompletion() {
    byte[] bytes = Stores.noise(2, 2 * PART_BYTES + 17);
    Runnable first = uploadParts("joined", bytes, PART_BYTES);
    Runnable second = uploadParts("joined", new byte[3], PART_BYTES);
    assertRefused("NoSuchKey", () -> read("joined", null));
    first.run();
    assertRefused("PreconditionFailed", second::run);
    assertRefused("NoSuchUpload", first::run);
    assertThat(read("joined", null)).isEqualTo(ByteBuffer.wrap(bytes));
    assertThat(read("joined", "bytes=-20"))
        .isEqualTo(ByteBuffer.wrap(bytes, bytes.length - 20, 20));
    assertThat(read("joined", "bytes=5000000-5999999"))
        .isEqualTo(ByteBuffer.wrap(bytes, 5_000_000, 1_000_000));
    assertRefused("EntityTooSmall", uploadParts("small", new byte[10], 5)::run);
  }

  @Test
  void listsFoldersAcrossPages() {
    for (String name :
        List.of("a", "b/1", "b/2", "b/3/x", "b0", "c/1", "c/2", "d", "\uFFFD", "😀")) {
      s3.putObject(put -> put.bucket("firth").key("tree/" + name), RequestBody.empty());
    }
    var pages =
        s3.listObjectsV2Paginator(
            list -> list.bucket("firth").prefix("tree/").delimiter("/").maxKeys(2));
    assertThat(pages.contents().stream().map(S3Object::key))
        .containsExactly("tree/a", "tree/b0", "tree/d", "tree/\uFFFD", "tree/😀");
    assertThat(pages.commonPrefixes().stream().map(CommonPrefix::prefix))
        .containsExactly("tree/b/", "tree/c/");
    assertThat(
            s3.listObjects(list -> list.bucket("firth").prefix("tree/c").marker("tree/c/1"))
                .contents())
        .extracting(S3Object::key)
        .containsExactly("tree/c/2");
  }

  @Test
  void refusesWhatItCannotDoAndHarmsNothing() {
    s3.putObject(put -> put.bucket("firth").key("kept"), RequestBody.fromString("kept"));
    RequestBody other = RequestBody.fromString("other");
    assertRefused(
        "BadDigest",
        () ->
            s3.putObject(put -> put.bucket("firth").key("kept").checksumCRC32C("AAAAAA=="), other));
    assertRefused(
        "NoSuchKey", () -> s3.putObject(put -> put.bucket("firth").key("no").ifMatch("x"), other));
    assertRefused("NoSuchBucket", () -> s3.putObject(put -> put.bucket("other").key("k"), other));
    assertRefused(
        "KeyTooLongError",
        () -> s3.putObject(put -> put.bucket("firth").key("k".repeat(1025)), other));
    assertRefused(
        "NotImplemented", () -> s3.deleteObjectTagging(tags -> tags.bucket("firth").key("kept")));
    assertRefused(
        "NoSuchKey",
        () ->
            s3.copyObject(
                copy ->
                    copy.sourceBucket("firth")
                        .sourceKey("no")
                        .destinationBucket("firth")
                        .destinationKey("kept")));
    assertRefused("InvalidRange", () -> read("kept", "bytes=4-"));
    assertThat(read("kept", null)).isEqualTo(UTF_8.encode("kept"));
  }

  /** Returns the step that completes the upload, if the key is absent. */
  private Runnable uploadParts(String key, byte[] bytes, int partBytes) {
    String id = s3.createMultipartUpload(create -> create.bucket("firth").key(key)).uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += partBytes) {
      int number = parts.size() + 1;
      byte[] part = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + partBytes));
      String etag =
          s3.uploadPart(
                  put -> put.bucket("firth").key(key).uploadId(id).partNumber(number),
                  RequestBody.fromBytes(part))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(etag).build());
    }
    return () ->
        s3.completeMultipartUpload(
            complete ->
                complete
                    .bucket("firth")
                    .key(key)
                    .uploadId(id)
                    .ifNoneMatch("*")
                    .multipartUpload(upload -> upload.parts(parts)));
  }

  private ByteBuffer read(String key, String range) {
    return s3.getObjectAsBytes(get -> get.bucket("firth").key(key).range(range)).asByteBuffer();
  }

  private static void assertRefused(String code, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(code));
  }
}
