package dev.firth.bench.check;

import dev.firth.bench.model.ImportModel;
import dev.firth.bench.model.TableModel;
import java.util.List;

/** A table's versions in order, each with the rows that its files really hold. */
final class VersionChain {
  private final TableModel table;
  private final List<Version> versions;
  private final List<Coverage> coverages;
  private final Violations violations;

  VersionChain(
      TableModel table, List<Version> versions, List<Coverage> coverages, Violations violations) {
    this.table = table;
    this.versions = versions;
    this.coverages = coverages;
    this.violations = violations;
  }

  /** Every version must hold whole shares from offset 0 on, and no fewer than the one before. */
  void checkBucket(int bucket, BucketLedger ledger) {
    for (int v = 0; v < versions.size(); v++) {
      long rows = rows(v, bucket);
      String holds = name(v) + " holds " + rows + " rows of bucket " + bucket;
      if (!coverages.get(v).isPrefix(bucket)) {
        violations.add(Breach.PARTIAL_VERSION, table, holds + ", with offsets missing or repeated");
      } else if (!ledger.isBoundary(rows)) {
        violations.add(Breach.PARTIAL_VERSION, table, holds + ", and so half of a write");
      }
      if (v > 0 && rows < rows(v - 1, bucket)) {
        violations.add(Breach.BACKWARD_VERSION, table, holds + ", fewer than " + name(v - 1));
      }
    }
  }

  /**
   * Every version must hold all of an import or none: all from the version that its commit
   * reported, which is negative if it never committed.
   */
  void checkImport(int sequence, ImportModel load, long committedVersion) {
    for (int v = 0; v < versions.size(); v++) {
      long rows = rows(v, sequence);
      boolean due = committedVersion >= 0 && versions.get(v).sequence() >= committedVersion;
      String holds =
          name(v) + " holds " + rows + " of the " + load.rows() + " rows of " + load.id();
      if (rows != 0 && (rows != load.rows() || !coverages.get(v).isPrefix(sequence))) {
        violations.add(Breach.SPLIT_IMPORT, table, holds + ", with rows missing or repeated");
      } else if (committedVersion >= 0 && due != (rows != 0)) {
        violations.add(Breach.SPLIT_IMPORT, table, holds + ", committed as " + committedVersion);
      }
    }
    if (committedVersion >= 0
        && (versions.isEmpty() || versions.getLast().sequence() < committedVersion)) {
      violations.add(Breach.FAILED_IMPORT, table, "no reader saw the version of " + load.id());
    }
  }

  /** Whether the last version reaches this offset. */
  boolean holds(int bucket, long offset) {
    return offset >= 0 && !versions.isEmpty() && offset < rows(versions.size() - 1, bucket);
  }

  /** When a reader first had an offset that the last version holds. */
  long firstSeen(int bucket, long offset) {
    int low = 0;
    int high = versions.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows(middle, bucket) > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return versions.get(low).seen();
  }

  int size() {
    return versions.size();
  }

  Version get(int version) {
    return versions.get(version);
  }

  long rows(int version, int sequence) {
    return coverages.get(version).rows()[sequence];
  }

  String name(int version) {
    return "version " + versions.get(version).sequence();
  }
}
