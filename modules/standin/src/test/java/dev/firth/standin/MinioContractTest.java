package dev.firth.standin;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.firth.store.Store;
import dev.firth.store.s3.S3Store;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

class MinioContractTest extends StoreContract {
  private Process minio;
  private S3Store client;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    Optional<Path> program = findMinio();
    String absent = "MinIO was not tested: put minio on the PATH, or name it in FIRTH_MINIO";
    if (program.isEmpty()) {
      System.err.println(absent);
    }
    assumeTrue(program.isPresent(), absent);
    URI endpoint = Stores.freeEndpoints(1).getFirst();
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
