package dev.firth.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.local.Ports;
import dev.firth.store.Store;
import dev.firth.store.s3.S3Settings;
import dev.firth.store.s3.S3Store;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Sets up stores and their clients. */
final class Stores {
  static final String SECRET = "test-secret";

  private Stores() {}

  static AwsCredentialsProvider keys(String accessKey, String secret) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secret));
  }

  static S3Store client(URI endpoint, String location, String accessKey) {
    return new S3Store(
        new S3Settings(URI.create(location), endpoint, "us-east-1", keys(accessKey, SECRET)));
  }

  static S3Store client(StandIn store) {
    return client(store.endpoint(), "s3://firth", "tester");
  }

  static S3Client sdk(URI endpoint) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(keys("tester", SECRET))
        .build();
  }

  static List<URI> freeEndpoints(int count) throws IOException {
    int first = Ports.reserve(count);
    return IntStream.range(first, first + count)
        .mapToObj(port -> URI.create("http://127.0.0.1:" + port))
        .toList();
  }

  static StandIn startPeer(Path directory, List<URI> peers, int index) throws IOException {
    return StandIn.start(StandInSettings.local(directory, SECRET).asPeer(peers, index));
  }

  static List<StandIn> startGroup(Path directory, List<URI> peers) throws IOException {
    List<StandIn> group = new ArrayList<>();
    for (int index = 0; index < peers.size(); index++) {
      group.add(startPeer(directory.resolve("p" + index), peers, index));
    }
    group.forEach(process -> process.ready().join());
    return group;
  }

  static ByteBuf body(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(UTF_8));
  }

  static Optional<String> text(Store store, String key) {
    return store.get(key).join().map(blob -> new String(blob.bytes(), UTF_8));
  }

  static byte[] noise(long seed, int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static void eventually(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).as("tries until the condition holds").isLessThan(1500);
      Thread.sleep(20);
    }
  }
}
