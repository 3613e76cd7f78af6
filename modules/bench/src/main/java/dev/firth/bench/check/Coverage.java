package dev.firth.bench.check;

import dev.firth.bench.model.Hashes;

/**
 * Which rows some files hold of each of a table's <em>sequences</em>: its buckets, whose rows are
 * numbered by offset, and then its imports.
 *
 * <p>Row n adds {@code mix(n + 1) - mix(n)} to its sequence's fingerprint, so rows 0 to n - 1, once
 * each, add up to {@code mix(n) - mix(0)}. Any other n rows do so with a chance of 2^-64. Coverage
 * thus adds up from files to manifests to versions, whatever compaction did to the rows' order.
 */
public record Coverage(long[] rows, long[] fingerprints) {
  static Coverage empty(int sequences) {
    return new Coverage(new long[sequences], new long[sequences]);
  }

  void addRow(int sequence, long number) {
    rows[sequence]++;
    fingerprints[sequence] += Hashes.mix(number + 1) - Hashes.mix(number);
  }

  void add(Coverage other) {
    for (int i = 0; i < rows.length; i++) {
      rows[i] += other.rows[i];
      fingerprints[i] += other.fingerprints[i];
    }
  }

  /** Whether a sequence's rows are those from 0 up to some number, each exactly once. */
  boolean isPrefix(int sequence) {
    return fingerprints[sequence] == Hashes.mix(rows[sequence]) - Hashes.mix(0);
  }
}
