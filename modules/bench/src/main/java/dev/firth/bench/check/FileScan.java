package dev.firth.bench.check;

import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.ImportModel;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.Shape;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.model.WriteLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.parquet.Parquet;
import org.jspecify.annotations.Nullable;

/** Reads one data file with Iceberg's reader, and compares each value with what was written. */
final class FileScan {
  private final TableModel table;
  private final List<ImportModel> imports;
  private final List<ColumnModel> columns;
  private final Schema schema;
  private final DataFileRef file;
  private final Violations violations;
  private final WriteLayout layout;
  private final long writes;
  private final byte[] scratch;
  private final Coverage coverage;
  private final LongArrayList[] placements;
  private long rows;
  private long userBytes;

  FileScan(
      Scenario scenario, TableModel table, Schema schema, DataFileRef file, Violations violations) {
    this.table = table;
    this.imports = scenario.importsInto(table);
    this.columns = table.shape().columns();
    this.schema = schema;
    this.file = file;
    this.violations = violations;
    layout = new WriteLayout(table);
    writes = table.writes();
    scratch = ColumnModel.scratch(columns);
    placements = new LongArrayList[table.group().buckets()];
    Arrays.setAll(placements, bucket -> new LongArrayList());
    coverage = Coverage.empty(placements.length + imports.size());
  }

  FileFindings run(FileIO io) {
    int bucketAt = schema.columns().indexOf(schema.findField("_bucket"));
    int offsetAt = schema.columns().indexOf(schema.findField("_offset"));
    boolean fetched = true;
    Download download = new Download(io, file);
    try (CloseableIterable<StructLike> reader =
        Parquet.read(download.open())
            .project(schema)
            .createReaderFunc(fileSchema -> InternalReader.create(schema, fileSchema))
            .reuseContainers()
            .build()) {
      for (StructLike row : reader) {
        check(
            row,
            bucketAt < 0 ? null : row.get(bucketAt, Integer.class),
            offsetAt < 0 ? null : row.get(offsetAt, Long.class));
        rows++;
      }
      if (rows != file.rows()) {
        report(Breach.UNREADABLE_VERSION, "the file ends, but its manifest says " + file.rows());
      }
    } catch (IOException | RuntimeException e) {
      if (download.failure() instanceof Download.Failure failure) {
        report(failure.breach(), failure.problem());
        fetched = failure.breach() != Breach.UNVERIFIED;
      }
      if (fetched) {
        report(Breach.UNREADABLE_VERSION, e.toString());
      }
    }
    List<PackedLongs> found =
        Arrays.stream(placements).map(placed -> PackedLongs.of(placed.toLongArray(), 1)).toList();
    return new FileFindings(table.index(), file.path(), coverage, found, userBytes, fetched);
  }

  private void check(StructLike row, @Nullable Integer bucket, @Nullable Long offset) {
    long ts = row.get(1, Long.class);
    int robot = bucket == null || offset == null ? imported(ts) : streamed(ts, bucket, offset);
    if (robot < 0) {
      report(Breach.UNEXPECTED, "nobody wrote ts " + ts + ", here at " + bucket + "/" + offset);
      return;
    }
    if (!table.shape().fleet().name(robot).equals(row.get(0, Object.class))) {
      report(Breach.ALTERED, "robot_id differs from what was written");
    }
    long hash = table.rowHash(ts);
    for (int i = 0; i < columns.size(); i++) {
      Object written = columns.get(i).value(hash, scratch);
      if (!Objects.equals(written, row.get(Shape.FIRST_COLUMN + i, Object.class))) {
        report(Breach.ALTERED, columns.get(i).name() + " differs from what was written");
      }
    }
    userBytes += table.shape().userBytes(hash);
  }

  /** Notes an imported row, and returns its robot, or -1 if no import has it. */
  private int imported(long ts) {
    for (int i = 0; i < imports.size(); i++) {
      long row = imports.get(i).rowOf(ts);
      if (row >= 0) {
        coverage.addRow(placements.length + i, row);
        return imports.get(i).robot(row);
      }
    }
    return -1;
  }

  /** Notes a streamed row, and returns its robot, or -1 if no write has it. */
  private int streamed(long ts, int bucket, long offset) {
    long write = table.writeOf(ts);
    if (write < 0 || write >= writes || ts - table.ts(write, 0) >= layout.of(write).rows()) {
      return -1;
    }
    int row = (int) (ts - table.ts(write, 0));
    long first = offset - layout.placeInShare(row);
    if (bucket != layout.bucket(row)) {
      report(Breach.ALTERED, "_bucket is " + bucket + ", not " + layout.bucket(row));
    } else if (first < 0 || offset >= Placement.LIMIT) {
      report(Breach.REORDERED, "row " + row + " of write " + write + " has offset " + offset);
    } else {
      coverage.addRow(bucket, offset);
      LongArrayList placed = placements[bucket];
      if (placed.isEmpty() || placed.topLong() != Placement.of(first, write)) {
        placed.add(Placement.of(first, write));
      }
    }
    return layout.robot(row);
  }

  private void report(Breach breach, String problem) {
    violations.add(breach, table, "row " + rows + " of " + file.path() + ": " + problem);
  }
}
