package dev.firth.standin;

import dev.firth.runtime.Futures;
import dev.firth.store.Listed;
import dev.firth.store.Store;
import dev.firth.store.s3.S3Store;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Measures the CPU that a client and a running store spend on puts and gets.
 *
 * <p>Arguments: endpoint, the store's process IDs (comma-separated), then any number of runs, each
 * {@code CLIENT:VERB:BYTES:PER_SECOND:SECONDS}. A client is {@code direct} (bodies composed of 64
 * KiB slices), {@code heap} or {@code sdk}; a verb is {@code put} or {@code get}. As with a log,
 * objects are deleted about a second after they were put. The store's secret is {@code
 * test-secret}.
 */
final class StoreLoad {
  private static final int SLICE_BYTES = 64 << 10;
  private static final int MAX_IN_FLIGHT = 1000;

  /** Bodies rotate through this much memory, so that they do not come from a cache. */
  private static final int SOURCE_BYTES = 512 << 20;

  private final ByteBuf source = Unpooled.directBuffer(SOURCE_BYTES);
  private final String folder = "load/" + UUID.randomUUID() + "/";
  private final List<ProcessHandle> servers;
  private final S3Store store;
  private final S3Client sdk;

  private StoreLoad(URI endpoint, List<ProcessHandle> servers) {
    this.servers = servers;
    store = Stores.client(endpoint, "s3://firth", "tester");
    sdk = Stores.sdk(endpoint);
    source.writeBytes(Stores.noise(1, SOURCE_BYTES));
  }

  static void main(String[] args) throws InterruptedException {
    List<ProcessHandle> servers =
        Stream.of(args[1].split(",", -1))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    StoreLoad load = new StoreLoad(URI.create(args[0]), servers);
    for (String run : Arrays.copyOfRange(args, 2, args.length)) {
      load.measure(run);
    }
  }

  private void measure(String run) throws InterruptedException {
    String[] fields = run.split(":", -1);
    int bytes = Integer.parseInt(fields[2]);
    int perSecond = Integer.parseInt(fields[3]);
    long count = perSecond * Long.parseLong(fields[4]);
    LongFunction<CompletableFuture<?>> request = request(fields[0] + " " + fields[1], bytes);
    double client = -cpuSeconds(List.of(ProcessHandle.current()));
    double server = -cpuSeconds(servers);
    double seconds = drive(request, count, perSecond, fields[1].equals("put"));
    client += cpuSeconds(List.of(ProcessHandle.current()));
    server += cpuSeconds(servers);
    double gigabytes = count * (bytes / 1e9);
    System.out.printf(
        "%-28s %6.0f/s %5.2f GB/s | client %6.3f s/GB %6.0f us | store %6.3f s/GB %6.0f us%n",
        run,
        count / seconds,
        gigabytes / seconds,
        client / gigabytes,
        client * 1e6 / count,
        server / gigabytes,
        server * 1e6 / count);
    store.delete(store.list(folder, "").join().stream().map(Listed::key).toList()).join();
  }

  private double drive(
      LongFunction<CompletableFuture<?>> request, long count, int perSecond, boolean deletes)
      throws InterruptedException {
    Semaphore slots = new Semaphore(MAX_IN_FLIGHT);
    Queue<String> written = new ConcurrentLinkedQueue<>();
    long startNanos = System.nanoTime();
    for (long n = 0; n < count; n++) {
      LockSupport.parkNanos(startNanos + n * 1_000_000_000L / perSecond - System.nanoTime());
      slots.acquire();
      String key = folder + n;
      Futures.logFailure(
          request.apply(n).thenRun(() -> written.add(key)).whenComplete((_, _) -> slots.release()),
          key);
      if (deletes && n % Math.min(perSecond, 500) == 0) {
        List<String> old =
            Stream.generate(written::poll).limit(Store.PAGE).takeWhile(Objects::nonNull).toList();
        Futures.logFailure(store.delete(old), "A delete");
      }
    }
    slots.acquire(MAX_IN_FLIGHT);
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private LongFunction<CompletableFuture<?>> request(String kind, int bytes) {
    byte[] heap = Stores.noise(2, bytes);
    String read = folder + "read";
    store.put(read, Unpooled.wrappedBuffer(heap)).join();
    return switch (kind) {
      case "direct put" -> n -> store.put(folder + n, composed(n, bytes));
      case "heap put" -> n -> store.put(folder + n, Unpooled.wrappedBuffer(heap));
      case "heap get" -> _ -> store.get(read);
      case "sdk put" ->
          n ->
              blocking(
                  () ->
                      sdk.putObject(
                          put -> put.bucket("firth").key(folder + n),
                          RequestBody.fromInputStream(new ByteArrayInputStream(heap), bytes)));
      case "sdk get" ->
          _ -> blocking(() -> sdk.getObjectAsBytes(get -> get.bucket("firth").key(read)));
      default -> throw new IllegalArgumentException("There is no " + kind);
    };
  }

  private ByteBuf composed(long n, int bytes) {
    int start = (int) (n % (SOURCE_BYTES / bytes)) * bytes;
    CompositeByteBuf body = Unpooled.compositeBuffer(Integer.MAX_VALUE);
    for (int at = 0; at < bytes; at += SLICE_BYTES) {
      body.addComponent(true, source.slice(start + at, Math.min(SLICE_BYTES, bytes - at)));
    }
    return body;
  }

  private static CompletableFuture<?> blocking(Callable<?> call) {
    return Futures.callOn(Thread::startVirtualThread, call);
  }

  private static double cpuSeconds(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
        .sum();
  }
}
