package dev.firth.standin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.firth.store.Store;
import dev.firth.store.s3.S3Store;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

class MinioContractTest extends StoreContract {
  private Process minio;
  private URI endpoint;
  private S3Store client;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    Optional<Path> program = findMinio();
    String absent = "MinIO was not tested: put minio on the PATH, or name it in FIRTH_MINIO";
    if (program.isEmpty()) {
      System.err.println(absent);
    }
    assumeTrue(program.isPresent(), absent);
    endpoint = Stores.freeEndpoints(1).getFirst();
    ProcessBuilder builder =
        new ProcessBuilder(
                program.orElseThrow().toString(),
                "server",
                "--address=" + endpoint.getAuthority(),
                "--certs-dir=" + directory.resolve("certs"),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", "tester",
                "MINIO_ROOT_PASSWORD", Stores.SECRET,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off"));
    minio = builder.start();
    try (S3Client sdk = Stores.sdk(endpoint)) {
      Stores.eventually(() -> !minio.isAlive() || createBucket(sdk));
    }
    client = Stores.client(endpoint, "s3://firth/some/prefix", "tester");
  }

  @AfterAll
  void stop() throws InterruptedException {
    if (minio != null) {
      minio.destroyForcibly().waitFor();
    }
    if (client != null) {
      client.close();
    }
  }

  @Override
  Store store() {
    return client;
  }

  /** A MinIO cluster destroys the old object when it cancels a put, so it must cancel none. */
  @Test
  void finishesAPutWhoseSenderHasGone() throws Exception {
    try (ServerSocket relay = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        S3Store dying =
            Stores.client(
                URI.create("http://127.0.0.1:" + relay.getLocalPort()),
                "s3://firth/some/prefix",
                "tester")) {
      for (int round = 0; round < 10; round++) {
        String text = "round " + round;
        var put = dying.put("abandoned", Stores.body(text));
        while (!relayOneRequest(relay)) {
          assertThat(round).as("only the first put asks what the store is").isZero();
        }
        assertThat(put).failsWithin(Duration.ofMinutes(1));
        Stores.eventually(() -> Stores.text(client, "abandoned").equals(Optional.of(text)));
      }
    }
  }

  /** Passes a request on. After a put it hangs up at once, and returns true. */
  private boolean relayOneRequest(ServerSocket relay) throws IOException {
    try (Socket from = relay.accept();
        Socket to = new Socket(endpoint.getHost(), endpoint.getPort())) {
      String head = readHead(from);
      to.getOutputStream().write((head + "\r\n").getBytes(US_ASCII));
      Matcher length = Pattern.compile("\ncontent-length: (\\d+)").matcher(head);
      if (length.find()) {
        int bytes = Integer.parseInt(length.group(1));
        to.getOutputStream().write(from.getInputStream().readNBytes(bytes));
        return true;
      }
      from.getOutputStream().write((readHead(to) + "Connection: close\r\n\r\n").getBytes(US_ASCII));
      return false;
    }
  }

  /** The lines of a message's head, without the empty one that ends it. */
  private static String readHead(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) in.readByte());
    }
    return head.substring(0, head.length() - 2);
  }

  private static boolean createBucket(S3Client sdk) {
    try {
      sdk.createBucket(request -> request.bucket("firth"));
      return true;
    } catch (SdkException starting) {
      return false;
    }
  }

  private static Optional<Path> findMinio() {
    return Optional.ofNullable(System.getenv("FIRTH_MINIO"))
        .map(Path::of)
        .or(
            () ->
                Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                    .map(folder -> Path.of(folder, "minio"))
                    .filter(Files::isExecutable)
                    .findFirst());
  }
}
