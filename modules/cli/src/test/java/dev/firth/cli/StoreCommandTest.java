package dev.firth.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.firth.local.FirthProcess;
import dev.firth.local.Ports;
import dev.firth.store.Blob;
import dev.firth.store.PutResult;
import dev.firth.store.s3.S3Settings;
import dev.firth.store.s3.S3Store;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Kills the stand-in's processes while they are being written to. */
@Timeout(180)
class StoreCommandTest {
  private static final String SECRET = "test-secret";
  private static final int WRITERS = 16;

  @TempDir Path directory;
  private final List<URI> peers = new ArrayList<>();
  private final Map<Integer, FirthProcess> processes = new HashMap<>();
  private final AtomicInteger acknowledged = new AtomicInteger();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private volatile PutResult lastSetback;

  @BeforeEach
  void start() throws Exception {
    int port = Ports.reserve(2);
    peers.add(URI.create("http://127.0.0.1:" + port));
    peers.add(URI.create("http://127.0.0.1:" + (port + 1)));
    // As if made by a release with another default, which the restarts must not impose.
    launch(0, "p0", "--together=1/");
    launch(1, "p1", "--together=1/");
  }

  @AfterEach
  void stop() {
    processes.values().forEach(FirthProcess::kill);
  }

  @Test
  void keepsAllThatItAcknowledgedAndWillNotServeWithoutIt() throws Exception {
    var keys = StaticCredentialsProvider.create(AwsBasicCredentials.create("tester", SECRET));
    S3Settings settings = new S3Settings(URI.create("s3://firth"), peers.getFirst(), "r", keys);
    try (S3Store store = new S3Store(settings);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> writers =
          IntStream.range(0, WRITERS).mapToObj(w -> threads.submit(() -> write(store, w))).toList();
      try {
        for (List<Integer> victims : List.of(List.of(0), List.of(1), List.of(0, 1))) {
          awaitProgress(writers);
          victims.forEach(index -> processes.get(index).kill());
          for (int index : victims) {
            launch(index, "p" + index);
          }
        }
        awaitProgress(writers);
      } catch (Exception | AssertionError failure) {
        threads.shutdownNow();
        throw new AssertionError("The last put that did not win was " + lastSetback, failure);
      } finally {
        stopping.set(true);
      }
      for (int writer = 0; writer < WRITERS; writer++) {
        check(store, writer, writers.get(writer).get());
      }
    }
    processes.get(1).kill();
    FirthProcess emptied = launch(1, "empty", "--together=1/");
    assertThat(emptied.waitFor()).isEqualTo(1);
    assertThat(emptied.log()).content().contains("Refusing to serve");
  }

  /** Each step adds an object, and swaps a head whose earlier files the store is reusing. */
  private int write(S3Store store, int writer) throws InterruptedException {
    String etag = null;
    int step = 0;
    while (!stopping.get()) {
      put(store, writer + "/" + step, null, bytes(writer, step));
      etag = put(store, writer + "/head", etag, bytes(writer, step));
      step++;
      acknowledged.incrementAndGet();
    }
    return step;
  }

  /** With one writer to a key, a put can lose only to its own earlier attempt. */
  private String put(S3Store store, String key, String etag, byte[] bytes)
      throws InterruptedException {
    while (true) {
      PutResult result = store.putIf(key, etag, Unpooled.wrappedBuffer(bytes)).join();
      if (result instanceof PutResult.Won(String next)) {
        return next;
      }
      lastSetback = result;
      if (result instanceof PutResult.Lost) {
        Optional<Blob> current = store.get(key).exceptionally(_ -> null).join();
        if (current != null) {
          assertThat(current.orElseThrow().bytes()).as(key).isEqualTo(bytes);
          return current.orElseThrow().etag();
        }
      }
      Thread.sleep(20);
    }
  }

  private static void check(S3Store store, int writer, int steps) {
    assertThat(store.get(writer + "/head").join().orElseThrow().bytes())
        .isEqualTo(bytes(writer, steps - 1));
    for (int step = 0; step < steps; step++) {
      assertThat(store.get(writer + "/" + step).join().orElseThrow().bytes())
          .isEqualTo(bytes(writer, step));
    }
  }

  private static byte[] bytes(int writer, int step) {
    SplittableRandom random = new SplittableRandom(writer * 1_000_000L + step);
    byte[] bytes = new byte[16 + random.nextInt(200_000)];
    random.nextBytes(bytes);
    return bytes;
  }

  private void awaitProgress(List<Future<Integer>> writers) throws Exception {
    int goal = acknowledged.get() + 150;
    while (acknowledged.get() < goal) {
      for (Future<Integer> writer : writers) {
        if (writer.isDone()) {
          writer.get();
        }
      }
      for (FirthProcess process : processes.values()) {
        if (!process.isAlive()) {
          fail("A process exited with %d. %s", process.waitFor(), process.quoteLog());
        }
      }
      Thread.sleep(10);
    }
  }

  private FirthProcess launch(int index, String folder, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "store",
                "--dir=" + directory.resolve(folder),
                "--port=" + peers.get(index).getPort(),
                "--latency=0-5",
                "--peers=" + peers.getFirst() + "," + peers.getLast(),
                "--index=" + index));
    arguments.addAll(List.of(options));
    FirthProcess process =
        FirthProcess.start(
            arguments,
            List.of(),
            Map.of("FIRTH_STORE_SECRET", SECRET),
            directory.resolve(folder + ".log"));
    processes.put(index, process);
    return process;
  }
}
