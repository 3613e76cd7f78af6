package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.firth.store.Listed;
import dev.firth.store.PutResult;
import dev.firth.store.StoreException;
import dev.firth.store.VersionPage;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Responses that S3 may give and the stand-in does not. */
@Timeout(60)
class S3StoreTest {
  private record Canned(int status, String body) {}

  private final Queue<Canned> script = new ConcurrentLinkedQueue<>();
  private final List<String> queries = new CopyOnWriteArrayList<>();
  private final List<Headers> headers = new CopyOnWriteArrayList<>();
  private final List<Integer> ports = new CopyOnWriteArrayList<>();
  private final AtomicBoolean credentialsFail = new AtomicBoolean();
  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private final Map<String, List<String>> identity = new ConcurrentHashMap<>();
  private final AtomicInteger headStatus = new AtomicInteger(404);
  private HttpServer server;
  private S3Store store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().putAll(identity);
            if (exchange.getRequestMethod().equals("HEAD")) {
              exchange.sendResponseHeaders(headStatus.get(), -1);
              return;
            }
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            headers.add(exchange.getRequestHeaders());
            ports.add(exchange.getRemoteAddress().getPort());
            queries.add(exchange.getRequestURI().getQuery());
            Canned next = script.remove();
            exchange.getResponseHeaders().set("ETag", "\"e\"");
            exchange.sendResponseHeaders(next.status(), 0);
            exchange.getResponseBody().write(next.body().getBytes(UTF_8));
          }
        });
    server.start();
    store = open();
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  void namesTheRegionOfABucketThatIsElsewhere() {
    identity.put("x-amz-bucket-region", List.of("eu-west-1"));
    script.add(new Canned(301, "<Error><Code>PermanentRedirect</Code></Error>"));

    assertThatThrownBy(() -> store.get("key").join()).hasMessageEndingWith("region is eu-west-1");
  }

  @ParameterizedTest
  @CsvSource({
    "200, '', Won",
    "412, PreconditionFailed, Lost",
    "404, NoSuchKey, Lost",
    "409, ConditionalRequestConflict, Unknown",
    "429, TooManyRequests, Unknown",
    "400, RequestTimeout, Unknown",
    "400, ExpiredToken, Unknown",
    "400, TokenRefreshRequired, Unknown",
    "400, ThrottlingException, Unknown",
    "500, InternalError, Unknown",
    "503, SlowDown, Unknown",
    "404, NoSuchBucket, Refused",
    "403, AccessDenied, Refused",
    "301, PermanentRedirect, Refused",
    "501, NotImplemented, Refused"
  })
  void sendsASwapOnceAndNamesItsOutcome(int status, String code, String outcome) {
    script.add(new Canned(status, "<Error><Code>" + code + "</Code></Error>"));
    assertThat(
            store
                .putIf("key", "\"old\"", Unpooled.wrappedBuffer(new byte[10]))
                .handle((result, _) -> result == null ? "Refused" : result.toString())
                .join())
        .startsWith(outcome);
    assertThat(queries).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "Server, MinIO, true",
    "x-amz-id-2, 7b58f57bdf897c52ec496c1d36eaac6d76d54cc7f250ce303b93747f8534d53b, true",
    "Server, AmazonS3, false",
    "x-amz-id-2, bm90IGEgaG9zdCdzIHJlYWwgSUQsIGJ1dCBpbiB0aGUgc2FtZSBmb3JtIGFzIG9uZQ==, false"
  })
  void padsEvenItsFirstPutForMinioAlone(String header, String value, boolean padded) {
    identity.put(header, List.of(value));
    script.add(new Canned(200, ""));
    store.putIf("key", "\"old\"", Unpooled.copiedBuffer("123456789", UTF_8)).join();
    String chunked = "9\r\n123456789\r\n0\r\nx-amz-checksum-crc32c:4waSgw==\r\n\r\n";
    assertThat(bodies).containsExactly(padded ? chunked + "\0".repeat(8192) : "123456789");
  }

  @Test
  void aSecondTryTakesANewConnectionAndTellsWhenItsBodyHasBeenSent() {
    openConnections();
    Set<Integer> open = Set.copyOf(ports);
    AtomicInteger bodiesSent = new AtomicInteger();
    script.add(new Canned(200, ""));

    store.forTry(true, bodiesSent::incrementAndGet).put("key", Unpooled.copyInt(1)).join();

    assertThat(ports.getLast()).isNotIn(open);
    assertThat(bodiesSent).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"AmazonS3, true", "MinIO, false"})
  void keepsTheConnectionOfALostSwapUnlessTheStoreHangsUp(String server, boolean kept) {
    identity.put("Server", List.of(server));
    openConnections();
    script.add(new Canned(412, ""));
    store.putIf("key", "\"old\"", Unpooled.copyInt(1)).join();
    int port = ports.getLast();
    ports.clear();

    openConnections();

    assertThat(ports.contains(port)).isEqualTo(kept);
  }

  /** Leaves an idle connection with each of the client's threads. */
  private void openConnections() {
    for (int i = 0; i < 4; i++) {
      script.add(new Canned(200, ""));
      store.get("key").join();
    }
  }

  @Test
  void putsNothingWhileOnlyAProxyAnswers() {
    headStatus.set(502);
    assertThat(store.putIf("key", "\"old\"", Unpooled.wrappedBuffer(new byte[10])).join())
        .isInstanceOf(PutResult.Unknown.class);
    assertThat(bodies).isEmpty();
  }

  @Test
  void aProxysNotFoundIsNoAbsence() {
    script.add(new Canned(404, "<html>No backend</html>"));
    assertThatThrownBy(() -> store.get("key").join()).hasMessageContaining("404");
  }

  @Test
  void cutsARangeThatTheStoreIgnored() {
    script.add(new Canned(200, "0123456789"));
    assertThat(store.getRange("key", -4, 2).join().orElseThrow().bytes())
        .asString(UTF_8)
        .isEqualTo("67");
  }

  @Test
  void fillsAPageThatTheStoreCutShort() {
    String page =
        """
        <ListBucketResult><IsTruncated>%s</IsTruncated>
        <NextContinuationToken>next</NextContinuationToken><Contents><Key>p/%s</Key>
        <Size>1</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>
        </ListBucketResult>\
        """;
    script.add(new Canned(200, page.formatted(true, "a")));
    script.add(new Canned(200, page.formatted(false, "b")));
    assertThat(store.list("", "").join()).extracting(Listed::key).containsExactly("a", "b");
    assertThat(queries.getLast()).contains("continuation-token=next", "max-keys=999");
  }

  @Test
  void findsAnErrorInsideASuccess() {
    script.add(
        new Canned(
            200,
            "<DeleteResult><Error><Key>p/a</Key><Code>AccessDenied</Code></Error></DeleteResult>"));
    assertThatThrownBy(() -> store.delete(List.of("a")).join())
        .hasMessageContaining("AccessDenied");
  }

  @Test
  void asksAgainForCredentialsThatFailed() {
    credentialsFail.set(true);
    try (S3Store fresh = open()) {
      assertThatThrownBy(() -> fresh.get("key").join()).hasMessageContaining("no credentials");
      credentialsFail.set(false);
      script.add(new Canned(200, "found"));
      assertThat(fresh.get("key").join()).isPresent();
    }
  }

  @Test
  void aDeleteThatIsThrottledInPartNamesTheKeysThatAreLeft() {
    script.add(
        new Canned(
            200,
            "<DeleteResult><Error><Key>p/b</Key><Code>SlowDown</Code></Error></DeleteResult>"));

    assertThatThrownBy(store.delete(List.of("a", "b", "c"))::join)
        .cause()
        .isInstanceOfSatisfying(
            StoreException.class,
            e ->
                assertThat(e)
                    .matches(StoreException::throttled)
                    .returns(List.of("b"), StoreException::keysLeft));
  }

  @Test
  void sendsBareEtagsOnceItIsToldTo() {
    script.addAll(List.of(new Canned(200, ""), new Canned(200, "")));

    store.putIf("key", "\"e\"", Unpooled.EMPTY_BUFFER).join();
    store.unquoteEtags();
    store.putIf("key", "\"e\"", Unpooled.EMPTY_BUFFER).join();

    assertThat(headers).map(sent -> sent.getFirst("If-Match")).containsExactly("\"e\"", "e");
  }

  @Test
  void asksForEncryptionWhereAnObjectIsCreatedAndRepeatsAPartThatFails() {
    Canned part = new Canned(200, "<CopyPartResult><ETag>e</ETag></CopyPartResult>");
    script.addAll(
        List.of(
            new Canned(200, ""),
            new Canned(200, "<CopyObjectResult/>"),
            new Canned(
                200,
                "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"),
            new Canned(503, "<Error><Code>SlowDown</Code></Error>"),
            part,
            part,
            new Canned(200, "<CompleteMultipartUploadResult/>"),
            new Canned(200, "")));
    S3Settings plain =
        settings("s3://lake", URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    Encryption kms = Encryption.ofProperties(new Encryption("aws:kms", "alias/k").properties());

    try (S3Store encrypting =
        new S3Store(
            new S3Settings(plain.location(), plain.endpoint(), "r", plain.credentials(), kms))) {
      encrypting.putIf("key", null, Unpooled.EMPTY_BUFFER).join();
      assertThat(encrypting.copy("key", "e", 10, "whole", 10).join()).isTrue();
      assertThat(encrypting.copy("key", "e", 10, "parts", 5).join()).isTrue();
      encrypting.get("key").join();
    }

    String name = "x-amz-server-side-encryption";
    assertThat(headers.subList(0, 3))
        .allMatch(sent -> "aws:kms".equals(sent.getFirst(name)))
        .allMatch(sent -> "alias/k".equals(sent.getFirst(name + "-aws-kms-key-id")));
    assertThat(headers.subList(3, 8)).noneMatch(sent -> sent.containsKey(name));
  }

  @Test
  void addressesAmazonByHostUnlessTheBucketHasDots() {
    S3Settings plain = settings("s3://lake/a/b/", null);
    assertThat(plain.origin() + plain.bucketPath() + "/" + plain.prefix())
        .isEqualTo("https://lake.s3.eu-west-1.amazonaws.com/a/b/");
    S3Settings dotted = settings("s3://my.lake", null);
    assertThat(dotted.origin() + dotted.bucketPath() + "/" + dotted.prefix())
        .isEqualTo("https://s3.eu-west-1.amazonaws.com/my.lake/");
    assertThatThrownBy(() -> settings("lake/a", null)).hasMessageContaining("s3://BUCKET");
  }

  @Test
  void judgesVersioningByAnObjectIfTheBucketsSettingIsDenied() {
    Canned denied = new Canned(403, "<Error><Code>AccessDenied</Code></Error>");
    script.addAll(List.of(denied, denied, denied));
    headStatus.set(200);

    assertThat(store.isVersioned("key").join()).isFalse();
    identity.put("x-amz-version-id", List.of("v1"));
    assertThat(store.isVersioned("key").join()).isTrue();
    assertThat(store.listVersions(null).join().firstReplacedMs()).isNegative();
  }

  @Test
  void datesAnOldVersionByItsSuccessorOnThePageBefore() {
    String entry =
        "<%s><IsLatest>%s</IsLatest><LastModified>1970-01-01T00:00:0%dZ</LastModified></%1$s>";
    String more =
        "<IsTruncated>true</IsTruncated><NextKeyMarker>p/b</NextKeyMarker><NextVersionIdMarker>v2</NextVersionIdMarker>";
    String page = "<ListVersionsResult>%s</ListVersionsResult>";
    script.add(
        new Canned(
            200,
            page.formatted(
                entry.formatted("Version", true, 1)
                    + entry.formatted("DeleteMarker", true, 7)
                    + more)));
    script.add(new Canned(200, page.formatted(entry.formatted("Version", false, 2))));

    VersionPage first = store.listVersions(null).join();

    assertThat(first.firstReplacedMs()).isEqualTo(Long.MAX_VALUE);
    assertThat(store.listVersions(first.next()).join())
        .isEqualTo(new VersionPage(7_000, Map.of(), null));
    assertThat(queries.getLast()).contains("key-marker=p/b", "version-id-marker=v2");
  }

  /** While versioning is suspended, each put or delete renews the time of that entry. */
  @Test
  void datesAnOldVersionByItsOwnTimeIfItsSuccessorHasNoId() {
    String entry =
        "<%s><Key>p/a</Key><VersionId>%s</VersionId><IsLatest>%s</IsLatest><LastModified>1970-01-01T00:00:0%dZ</LastModified></%1$s>";
    for (String successor : List.of("Version", "DeleteMarker")) {
      String entries =
          entry.formatted(successor, "null", true, 9) + entry.formatted("Version", "v1", false, 2);
      script.add(new Canned(200, "<ListVersionsResult>" + entries + "</ListVersionsResult>"));

      VersionPage page = store.listVersions(null).join();

      assertThat(page.hasAnyFrom(5_000, "a"::equals)).isTrue();
      assertThat(page.hasAnyFrom(5_000, "b"::equals)).isFalse();
      assertThat(page.hasAnyFrom(1_000, "a"::equals)).isFalse();
    }
  }

  private S3Store open() {
    return new S3Store(
        settings("s3://lake/p", URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
  }

  private S3Settings settings(String location, URI endpoint) {
    return new S3Settings(
        URI.create(location),
        endpoint,
        "eu-west-1",
        () -> {
          if (credentialsFail.get()) {
            throw new IllegalStateException("no credentials");
          }
          return AwsBasicCredentials.create("access", "secret");
        });
  }
}
