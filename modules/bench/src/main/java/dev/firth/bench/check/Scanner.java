package dev.firth.bench.check;

import dev.firth.bench.Parallel;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.io.FileIO;

/** Reads many data files at once, within a share of the heap. */
public final class Scanner {
  /** The reader holds a row group both packed and unpacked, and Iceberg's are up to this size. */
  private static final int ROW_GROUP_MB = 128;

  /**
   * The most that may be on its way from the store, which is 500 MB/s at its usual latency.
   * Hundreds of large downloads at once overflow a network's queues, and then each stalls until it
   * times out.
   */
  private static final int IN_FLIGHT_BYTES = 96 << 20;

  /** About the most that TCP keeps in flight on one connection. */
  private static final int WINDOW_BYTES = 4 << 20;

  private final Semaphore inFlight = new Semaphore(IN_FLIGHT_BYTES, true);
  private final Scenario scenario;
  private final FileIO io;
  private final Violations violations;
  private final HeapShare heap = new HeapShare();

  public Scanner(Scenario scenario, FileIO io, Violations violations) {
    this.scenario = scenario;
    this.io = io;
    this.violations = violations;
  }

  public List<FileFindings> scan(List<ScanTask> tasks) {
    return Parallel.map(tasks, this::scan).stream().flatMap(List::stream).toList();
  }

  private List<FileFindings> scan(ScanTask task) {
    TableModel table = scenario.tables().get(task.table());
    Schema schema = SchemaParser.fromJson(task.schema());
    return Parallel.map(
        task.files(),
        file -> {
          long needMb = 8 + 2 * Math.min(file.bytes() >> 20, ROW_GROUP_MB);
          int window = (int) Math.min(file.bytes(), WINDOW_BYTES);
          inFlight.acquire(window);
          try {
            return heap.with(
                needMb << 20,
                () -> new FileScan(scenario, table, schema, file, violations).run(io));
          } finally {
            inFlight.release(window);
          }
        });
  }
}
