package dev.firth.bench.imports;

import static java.util.stream.Collectors.groupingBy;

import dev.firth.bench.Meeting;
import dev.firth.bench.Parallel;
import dev.firth.bench.RunClock;
import dev.firth.bench.Slice;
import dev.firth.bench.check.Breach;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.ImportModel;
import dev.firth.client.BulkImport;
import dev.firth.client.FirthClient;
import dev.firth.client.PartReport;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** One process's share of the import workers. */
public final class Workers {
  private final Supplier<FirthClient> newClient;
  private final PartFiles partFiles;
  private final Violations violations;

  /** Workers take turns at the CPU, which they share with the stream's generators. */
  private final Semaphore encoding = new Semaphore(1);

  private final Semaphore filesInMemory = new Semaphore(8);

  /** Off the heap, so that they take no room from writes that wait. */
  private final Map<PartFile, ByteBuf> ahead = new ConcurrentHashMap<>();

  private final AtomicLong roomAhead = new AtomicLong(Runtime.getRuntime().maxMemory() / 3);

  /** The rows of an import from {@code first} up to {@code end}. */
  private record PartFile(int load, long first, long end) {}

  private record Written(BulkImport.Attempt attempt, List<String> files) {}

  public Workers(Supplier<FirthClient> newClient, PartFiles partFiles, Violations violations) {
    this.newClient = newClient;
    this.partFiles = partFiles;
    this.violations = violations;
  }

  /** Runs the workers of a slice of an import's parts, each when the planner says so. */
  public void run(ImportModel load, Slice parts, Meeting meeting, RunClock clock)
      throws InterruptedException {
    encodeAhead(load, parts, clock);
    clock.sleepUntil(RunClock.micros(load.spec().atS()));
    Parallel.forEach(
        IntStream.range(0, load.spec().workers())
            .filter(parts::has)
            .boxed()
            .collect(groupingBy(part -> Planner.signalFor(load, part)))
            .entrySet(),
        wave -> {
          String schema = meeting.await(wave.getKey(), Planner.Go.class).schema();
          if (!schema.isEmpty()) {
            Schema own = withoutStreamColumns(SchemaParser.fromJson(schema));
            Parallel.forEach(wave.getValue(), part -> work(load, own, part));
          }
        });
  }

  /**
   * Encodes files during the warm-up, as many as there is room for. Real workers have machines of
   * their own. Here, their encoding and its garbage would take the nodes' cores at full load.
   */
  private void encodeAhead(ImportModel load, Slice parts, RunClock clock)
      throws InterruptedException {
    for (int part = parts.index(); part < load.spec().workers(); part += parts.count()) {
      for (PartFile file : filesOf(load, part, load.spec().filesPerWorker())) {
        if (clock.now() >= 0 || roomAhead.get() <= 0) {
          return;
        }
        ByteBuf bytes = encode(load, load.table().shape().schema(), file);
        roomAhead.addAndGet(-bytes.readableBytes());
        ahead.put(file, Unpooled.directBuffer(bytes.readableBytes()).writeBytes(bytes));
        bytes.release();
      }
    }
  }

  private static List<PartFile> filesOf(ImportModel load, int part, int wanted) {
    long first = load.firstRow(part);
    long rows = load.firstRow(part + 1) - first;
    int files = (int) Math.min(wanted, rows);
    return IntStream.range(0, files)
        .mapToObj(
            i ->
                new PartFile(
                    load.index(), first + rows * i / files, first + rows * (i + 1) / files))
        .toList();
  }

  private static Schema withoutStreamColumns(Schema schema) {
    return new Schema(
        schema.columns().stream().filter(c -> !c.name().matches("_bucket|_offset")).toList());
  }

  private void work(ImportModel load, Schema schema, int part) {
    BulkImport calls = newClient.get().bulkImport(load.id());
    int files = load.spec().filesPerWorker();
    try {
      // A retry cuts its files at other rows, so that a mix of the two attempts cannot pass.
      List<Written> attempts =
          Parallel.map(
              load.retried(part) ? List.of(files, files + 1) : List.of(files),
              count -> write(load, schema, calls.attempt(part), count));
      List<Boolean> accepted =
          Parallel.map(
              attempts,
              a -> calls.report(a.attempt, PartReport.of(a.files).withoutPageCheck().uncounted()));
      if (Collections.frequency(accepted, true) != 1) {
        violations.add(
            Breach.SPLIT_IMPORT, load.table(), "part " + part + " was accepted " + accepted);
      }
    } catch (FirthException e) {
      violations.add(Breach.FAILED_IMPORT, load.table(), "part " + part + ": " + e.getMessage());
    }
  }

  private Written write(ImportModel load, Schema schema, BulkImport.Attempt attempt, int wanted)
      throws IOException, InterruptedException {
    List<String> paths = new ArrayList<>();
    for (PartFile file : filesOf(load, attempt.part(), wanted)) {
      paths.add(attempt.location() + "/" + paths.size() + ".parquet");
      filesInMemory.acquire();
      try {
        ByteBuf ready =
            schema.sameSchema(load.table().shape().schema()) ? ahead.remove(file) : null;
        partFiles.upload(paths.getLast(), ready != null ? ready : encode(load, schema, file));
      } finally {
        filesInMemory.release();
      }
    }
    return new Written(attempt, paths);
  }

  private ByteBuf encode(ImportModel load, Schema schema, PartFile file)
      throws InterruptedException {
    encoding.acquire();
    try {
      return PartFiles.encode(load, schema, file.first(), file.end());
    } finally {
      encoding.release();
    }
  }
}
