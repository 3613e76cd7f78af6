package dev.firth.ids;

import dev.firth.runtime.Json;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Prints what IDs cost to keep and to take over; see docs/performance.md. One thread does all the
 * work, merges included. The store is in memory, and its 50 to 200 ms pass in simulated time.
 */
final class IdsBenchmark {
  private static final long BUDGET = 256 << 20;
  private static final int PER_CHECKPOINT = 250_000;

  private record Write(int bucket, String id) {}

  private IdsBenchmark() {}

  public static void main(String[] args) {
    SplittableRandom random = new SplittableRandom(1);
    long[] counters = new long[40_000];
    switch (args[0]) {
      case "numbered" ->
          run(1, 100_000_000, _ -> new Write(0, next(counters, random.nextInt(40_000), 1)));
      case "sparse" ->
          run(1, 100_000_000, _ -> new Write(0, next(counters, random.nextInt(40_000), 300)));
      case "uuid" ->
          run(
              1,
              10_000_000,
              _ -> new Write(0, new UUID(random.nextLong(), random.nextLong()).toString()));
      case "fleet" ->
          run(
              12 * 21 + 288,
              20_000_000,
              _ -> {
                int robot = random.nextInt(13_000);
                boolean busy = random.nextInt(10) > 0;
                int bucket =
                    busy ? random.nextInt(12) * 21 + robot % 21 : 252 + random.nextInt(288);
                return new Write(bucket, next(counters, robot, 1));
              });
      default -> throw new IllegalArgumentException("Choose numbered, sparse, uuid or fleet");
    }
  }

  private static String next(long[] counters, int robot, int step) {
    counters[robot] += step;
    return "robot-" + robot + ":" + counters[robot];
  }

  private static void run(int buckets, int total, IntFunction<Write> writes) {
    Rig rig = new Rig(1, buckets, BUDGET);
    Write first = writes.apply(0);
    rig.write(first.bucket(), first.id());
    long writeNs = 0;
    long keepNs = 0;
    long peakBytes = 0;
    int waits = 0;
    Write[] batch = new Write[PER_CHECKPOINT];
    for (int done = 0; done < total; done += batch.length) {
      Arrays.setAll(batch, writes);
      int readsBefore = rig.store.reads;
      long start = System.nanoTime();
      for (Write write : batch) {
        rig.write(write.bucket(), write.id());
      }
      long written = System.nanoTime();
      waits += rig.store.reads - readsBefore;
      rig.checkpoint();
      writeNs += written - start;
      keepNs += System.nanoTime() - written;
      peakBytes = Math.max(peakBytes, rig.ids.usedBytes());
    }
    System.out.printf(
        "find+add %d ns, checkpoints+merges %d ns, %d reads for %d new IDs, peak %d MB%n",
        writeNs / total, keepNs / total, waits, total, peakBytes >> 20);
    rig.loop.advance(60_000);
    takeOver(rig, rig.checkpoint(), first);
  }

  private static void takeOver(Rig rig, List<IdSnapshot> snapshots, Write first) {
    rig.store.reads = 0;
    long startMs = rig.loop.nowMs();
    long start = System.nanoTime();
    rig.takeOver(snapshots);
    System.out.printf(
        "open: %d requests, %d ms of store, %d ms of CPU, %d MB; snapshots %d bytes; first ID %s%n",
        rig.store.reads,
        rig.loop.nowMs() - startMs,
        (System.nanoTime() - start) / 1_000_000,
        rig.ids.usedBytes() >> 20,
        Json.write(snapshots).length,
        rig.find(first.bucket(), first.id()));
  }
}
