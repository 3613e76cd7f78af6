package dev.firth.bench.imports;

import static java.util.stream.Collectors.groupingBy;

import dev.firth.bench.Meeting;
import dev.firth.bench.Parallel;
import dev.firth.bench.RunClock;
import dev.firth.bench.Slice;
import dev.firth.bench.check.Breach;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.ImportModel;
import dev.firth.bench.model.Shape;
import dev.firth.client.BulkImport;
import dev.firth.client.FirthClient;
import dev.firth.client.PartReport;
import dev.firth.wire.FirthException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** One process's share of the import workers. */
public final class Workers {
  private static final double REHEARSAL_BYTES = 16e6;

  private final Supplier<FirthClient> newClient;
  private final PartFiles partFiles;
  private final Violations violations;

  /** Workers take turns at the CPU, which they share with the stream's generators. */
  private final Semaphore encoding = new Semaphore(1);

  private final Semaphore filesInMemory = new Semaphore(8);

  private record Written(BulkImport.Attempt attempt, List<String> files) {}

  public Workers(Supplier<FirthClient> newClient, PartFiles partFiles, Violations violations) {
    this.newClient = newClient;
    this.partFiles = partFiles;
    this.violations = violations;
  }

  /** Runs the workers of a slice of an import's parts, each when the planner says so. */
  public void run(ImportModel load, Slice parts, Meeting meeting, RunClock clock)
      throws InterruptedException {
    rehearse(load);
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

  /** Loads and compiles the encoder during the warm-up, and not beside the full load. */
  private void rehearse(ImportModel load) throws InterruptedException {
    Shape shape = load.table().shape();
    long rows = Math.min(load.rows(), (long) (REHEARSAL_BYTES / shape.meanRowBytes()));
    if (rows > 0) {
      encode(load, shape.schema(), 0, rows).release();
    }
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
              attempts, a -> calls.report(a.attempt, PartReport.of(a.files).withoutPageCheck()));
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

    long first = load.firstRow(attempt.part());
    long rows = load.firstRow(attempt.part() + 1) - first;
    int files = (int) Math.min(wanted, rows);
    List<String> paths = new ArrayList<>();
    for (int file = 0; file < files; file++) {
      paths.add(attempt.location() + "/" + file + ".parquet");
      filesInMemory.acquire();
      try {
        long from = first + rows * file / files;
        partFiles.upload(
            paths.getLast(), encode(load, schema, from, first + rows * (file + 1) / files));
      } finally {
        filesInMemory.release();
      }
    }
    return new Written(attempt, paths);
  }

  private ByteBuf encode(ImportModel load, Schema schema, long first, long end)
      throws InterruptedException {
    encoding.acquire();
    try {
      return PartFiles.encode(load, schema, first, end);
    } finally {
      encoding.release();
    }
  }
}
